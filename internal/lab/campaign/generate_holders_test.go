package campaign

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

func TestGroupRunLeavesTimeForAChangeThatWaitsForAbsentMembers(t *testing.T) {
	runCount := 0
	for seed := range int64(200) {
		generated := generateHolderScenario(seed, DefaultMaxControllers)
		for _, fault := range generated.Faults {
			if len(generated.Changes) == 0 || fault.Action != scenario.ActionKill || fault.DurationMs == nil || *fault.DurationMs != float64((faultSlots-1-fault.AtSlot)*slotMs) {
				continue
			}
			if runCount++; generated.Slots != SlotsPerRun+slotsPerChange {
				t.Errorf("seed=%d: slots=%d, expected %d", seed, generated.Slots, SlotsPerRun+slotsPerChange)
			}
		}
	}
	if runCount == 0 {
		t.Error("no run has a change and an absence until the end of the faults, expected some")
	}
}
