package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestObserverReportsOnlyAProvenCompletionOfAPartialRelease(t *testing.T) {
	tests := map[string]struct {
		laterStates   []*State
		expectedSlots []model.Slot
	}{
		"own census in a missed slot":      {[]*State{{slot: 150, releaseSlot: 103, completedPendingSlot: 100}}, []model.Slot{103}},
		"full release while it is pending": {[]*State{{slot: 102, pendingSlot: 100}, {slot: 103, releaseSlot: 103}}, []model.Slot{103}},
		"census of its successor":          {[]*State{{slot: 101, pendingSlot: 101}, {slot: 105, releaseSlot: 104, completedPendingSlot: 101}}, []model.Slot{104}},
		"full release after missed slots":  {[]*State{{slot: 150, releaseSlot: 140}}, nil},
		"other census after missed slots":  {[]*State{{slot: 140, pendingSlot: 139}, {slot: 141, releaseSlot: 141, completedPendingSlot: 139}}, nil},
	}
	for name, test := range tests {
		var observer CommandObserver
		observer.ListApplied(&State{slot: 100, pendingSlot: 100, commandSlot: 100, lastCommand: command{kind: model.CommandReleaseAbsent}})
		var slots []model.Slot
		for _, state := range test.laterStates {
			for _, applied := range observer.ListApplied(state) {
				slots = append(slots, applied.AppliedSlot)
			}
		}
		testutil.RequireEqual(t, name, slots, test.expectedSlots)
	}
}
