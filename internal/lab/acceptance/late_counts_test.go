package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Hosts that pause briefly make acknowledgements, certificates and verdicts miss their deadlines.
func TestShortPausesCostNoCountsOfSteadySlots(t *testing.T) {
	t.Parallel()
	const controllerCount, slotCount, followingSlotCount = 7, 600, 6
	for _, pauseMs := range []int{20, 60, 150} {
		t.Run(fmt.Sprint("pause_ms=", pauseMs), func(t *testing.T) {
			t.Parallel()
			result := runSimulationWithEvents(t, parseScenario(t, `controllers: %d
max_faults: 1
zones: 3
slots: %d
link: {delay_ms: 100, loss_percent: 0}
proposals: {pattern: stages, per_slot: 1, stage_count: 2, mean_hold_slots: 100000, min_kw: 1000}
faults: [{at_slot: 8, offset_ms: random, action: pause, target: {random: 3}, every_slots: 2, duration_ms: %d}]`,
				controllerCount, slotCount, pauseMs), sim.Options{})
			hasCounts := make([][controllerCount]bool, 2*slotCount)
			for _, traced := range result.events {
				if index := traced.Event.Slot - result.FirstSlot; traced.Event.Kind == model.EventCounts && index >= 0 {
					hasCounts[index][traced.Controller] = true
				}
			}
			var uncounted []string
			for index := 8; index < slotCount-2*followingSlotCount; index++ {
				var ids []int
				for id, isCounted := range hasCounts[index] {
					if !isCounted {
						ids = append(ids, id)
					}
				}
				isOnSchedule := true
				for _, slot := range result.slots[index : index+followingSlotCount] {
					isOnSchedule = isOnSchedule && slot.Rounds == 2
				}
				if isOnSchedule && len(ids) > 0 {
					uncounted = append(uncounted, fmt.Sprint(index, "/", (result.FirstSlot+model.Slot(index))%4, ids))
				}
			}
			if len(uncounted) > 0 {
				t.Errorf("slot index/phase and controllers without counts=%v, expected none", uncounted)
			}
		})
	}
}
