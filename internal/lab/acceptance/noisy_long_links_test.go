package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The links cannot decide within 150 ms, but have ample rates. Each process stalls in two of five slots.
const noisyLongLinks = mediumCluster + `max_excluded: 30
slots: 120
seed: %d
link: {delay_ms: 30}
proposals: {pattern: emergency, per_slot: 10, trend: rising, gap_slots: 8, active_slots: 200, repeat_slots: 4, slot_count: 20, hold_until_lowered: true, min_kw: 50000, max_kw: 900000}
simulator: {host_stalls: {percent: 40, max_ms: 300}}`

func TestHostStallsOnLongLinksAddOnlySpareTime(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, noisyLongLinks, seed)
			limit, decidedCount := getScheduledActionTime(source)+model.SlotDuration/2, 0
			result := runSimulationWithEvents(t, source, sim.Options{})
			for _, traced := range result.events {
				if event := traced.Event; event.Kind == model.EventDecided && event.DueAt != 0 {
					decidedCount++
					if actionTime := event.DueAt - event.Slot.GetStart(); actionTime > limit {
						t.Fatalf("slot=%d: action time=%v, expected at most %v", event.Slot, actionTime, limit)
					}
				}
			}
			if decidedCount < source.Slots || result.StrideRefusedSlots > 0 {
				t.Errorf("decidedCount=%d stride_refused_slots=%d, expected at least %d and 0", decidedCount, result.StrideRefusedSlots, source.Slots)
			}
		})
	}
}

func TestStallsWithLateTimestampsAreNotRecordedAsSlowLinks(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, noisyLongLinks, 1)
	source.Simulator.LateTimestampPercent = 100
	// A host can record a stall before it has had three, and retracts that within 5 s.
	const firstCheckedSlot = 32
	weakSlotCount := 0
	runSimulation(t, source, sim.Options{OnStatus: func(at sim.Time, status model.Status) {
		if status.ID == 0 && !at.IsWarmUp && at.SlotIndex >= firstCheckedSlot && len(status.Weak) > 0 {
			weakSlotCount++
		}
	}})
	if weakSlotCount > 0 {
		t.Errorf("a slow link is recorded in %d slots, expected none", weakSlotCount)
	}
}
