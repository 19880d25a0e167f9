package acceptance_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// statusLog holds, for each controller, its status in each measured slot in which it ran.
type statusLog map[model.NodeID]map[int]model.Status

func (l statusLog) addStatus(at sim.Time, status model.Status) {
	if at.IsWarmUp {
		return
	}
	if l[status.ID] == nil {
		l[status.ID] = map[int]model.Status{}
	}
	l[status.ID][at.SlotIndex] = status
}

// runSimulationWithStatuses records the statuses and the events.
func runSimulationWithStatuses(t *testing.T, source *scenario.Scenario, options sim.Options) *runResult {
	t.Helper()
	statuses := statusLog{}
	options.OnStatus = statuses.addStatus
	result := runSimulationWithEvents(t, source, options)
	result.statuses = statuses
	return result
}

// checkStatuses reports the first status in the slots [first, end) for which isExpected is false. Some controller must run in each.
func (r *runResult) checkStatuses(first, end int, expected string, isExpected func(*model.Status) bool) {
	r.t.Helper()
	for index := first; index < end; index++ {
		runningCount := 0
		for id := range model.NodeID(r.Controllers) {
			status, isRunning := r.statuses[id][index]
			if !isRunning {
				continue
			}
			if runningCount++; !isExpected(&status) {
				r.t.Errorf("slot %d: expected %s in slots %d to %d: %+v", index, expected, first, end-1, status)
				return
			}
		}
		if runningCount == 0 {
			r.t.Fatalf("slot %d has no status", index)
		}
	}
}

// checkNoFence requires that no controller but those in exemptIDs is fenced. The events must have been recorded.
func (r *runResult) checkNoFence(exemptIDs ...model.NodeID) {
	r.t.Helper()
	for _, traced := range r.events {
		if traced.Event.Kind == model.EventFenced && !slices.Contains(exemptIDs, traced.Controller) {
			r.t.Errorf("%v: controller=%d is fenced: %s", traced.Time, traced.Controller, traced.Event.Reason)
			return
		}
	}
}
