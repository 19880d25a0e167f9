// Package acceptance_test asserts the documented behaviour under faults, in the
// simulator. Every run also passes the history checker and the simulator's audits.
package acceptance_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// Clusters on the reference link. mediumCluster has relays below the top level.
const (
	smallCluster  = "controllers: 21\nmax_faults: 4\nzones: 3\n"
	mediumCluster = "controllers: 100\nmax_faults: 6\nzones: 5\n"
	withoutLoss   = "link: {loss_percent: 0}\n"

	// Two controllers of mediumCluster.
	acceptorID model.NodeID = 21
	learnerID  model.NodeID = 55
)

// Documented limits.
const (
	restartToDecisionLimit = time.Second
	restartToLiveLimit     = 2 * time.Second
	repairToServiceLimit   = 2 * time.Second
)

// runResult is a finished run without violations.
type runResult struct {
	*report.Summary
	t      *testing.T
	source *scenario.Scenario
	slots  []slotRow
	// events holds the events of the measured slots and later, if they were recorded.
	events []sim.TracedEvent
	// statuses is nil unless it was recorded.
	statuses statusLog
}

func parseScenario(t *testing.T, format string, arguments ...any) *scenario.Scenario {
	t.Helper()
	source, err := scenario.Parse(fmt.Appendf(nil, format, arguments...), t.Name())
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func loadScenario(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	source, err := scenario.Load(filepath.Join("..", "..", "..", "scenarios", name+".yaml"))
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func getTopology(source *scenario.Scenario) *overlay.Topology {
	return overlay.NewTopology(source.GetCluster())
}

func runSimulation(t *testing.T, source *scenario.Scenario, options sim.Options) *runResult {
	t.Helper()
	result := runBeyondAssumptions(t, source, options)
	if result.ViolationCount > 0 {
		t.Fatalf("violation_count=%d, first: %+v", result.ViolationCount, result.Violations[0])
	}
	return result
}

// runBeyondAssumptions leaves the violations to the caller.
func runBeyondAssumptions(t *testing.T, source *scenario.Scenario, options sim.Options) *runResult {
	t.Helper()
	result := &runResult{t: t, source: source}
	options.OutputDirectory = t.TempDir()
	t.Cleanup(func() {
		if text, err := source.Encode(); t.Failed() && err == nil {
			t.Logf("scenario for `gridpact sim`:\n%s", text)
		}
	})
	var err error
	if result.Summary, err = sim.Run(t.Context(), source, options); err != nil {
		t.Fatal(err)
	}
	result.slots = readSlots(t, options.OutputDirectory, source.Depth)
	return result
}

func runSimulationWithEvents(t *testing.T, source *scenario.Scenario, options sim.Options) *runResult {
	t.Helper()
	var events []sim.TracedEvent
	options.OnEvent = func(traced sim.TracedEvent) {
		if !traced.Time.IsWarmUp {
			events = append(events, traced)
		}
	}
	result := runSimulation(t, source, options)
	result.events = events
	return result
}

// getElapsed returns the time since the start of measured slot 0.
func getElapsed(at sim.Time) time.Duration { return model.Slot(at.SlotIndex).GetStart() + at.Offset }

// checkSlots reports the first slot in [first, end) for which isExpected is false.
func (r *runResult) checkSlots(first, end int, expected string, isExpected func(*slotRow) bool) {
	r.t.Helper()
	for index := first; index < end; index++ {
		if slot := &r.slots[index]; !isExpected(slot) {
			r.t.Errorf("expected %s in slots %d to %d: %+v", expected, first, end-1, *slot)
			return
		}
	}
}

func (r *runResult) checkOnTime(first, end int) {
	r.t.Helper()
	r.checkSlots(first, end, "a decision within 150 ms", func(slot *slotRow) bool { return slot.OnTime })
}

func (r *runResult) checkMarked(first, end int) {
	r.t.Helper()
	r.checkSlots(first, end, "marks to the full depth", func(slot *slotRow) bool { return slot.KnownDepth == r.source.Depth })
}

func (r *runResult) checkNoOpenSlot() {
	r.t.Helper()
	r.checkSlots(0, len(r.slots), "a decision or a refusal", func(slot *slotRow) bool { return slot.State != report.StatePending })
}

func (r *runResult) checkWithinBudget() {
	r.t.Helper()
	r.checkSlots(0, len(r.slots), "every link within its budget", func(slot *slotRow) bool { return !slot.IsOverBudget })
}

func (r *runResult) checkLatency(name string, actual report.Milliseconds, limit time.Duration) {
	r.t.Helper()
	if actual <= 0 || actual > report.Milliseconds(limit.Milliseconds()) {
		r.t.Errorf("%s=%v, expected above 0 and at most %v", name, actual, limit)
	}
}

// checkEventWithin requires an event of kind at controller id in [since, since+limit],
// for a slot that had not ended at since.
func (r *runResult) checkEventWithin(name string, kind model.EventKind, id model.NodeID, since, limit time.Duration) {
	r.t.Helper()
	for index := range r.events {
		traced := &r.events[index]
		latency := getElapsed(traced.Time) - since
		isCurrent := traced.Event.Slot >= max(r.FirstSlot+model.GetSlot(since), traced.Time.Slot-1)
		if traced.Controller == id && traced.Event.Kind == kind && latency >= 0 && isCurrent {
			if latency > limit {
				r.t.Errorf("controller=%d: %s after %v, expected within %v", id, name, latency, limit)
			}
			return
		}
	}
	r.t.Errorf("controller=%d: never %s, expected within %v", id, name, limit)
}

// checkRestartRecovery requires a current decision within 1 s of a restart, and liveness within 2 s.
func (r *runResult) checkRestartRecovery(id model.NodeID, restartedAt time.Duration) {
	r.t.Helper()
	r.checkEventWithin("a current decision", model.EventDecided, id, restartedAt, restartToDecisionLimit)
	r.checkEventWithin("live", model.EventLive, id, restartedAt, restartToLiveLimit)
}

// checkNoDisarming requires that every output but those of exemptIDs stays armed.
func (r *runResult) checkNoDisarming(exemptIDs ...model.NodeID) {
	r.t.Helper()
	for _, traced := range r.events {
		if traced.Event.Kind == model.EventOutputChanged && !traced.Event.Output.Armed && !slices.Contains(exemptIDs, traced.Controller) {
			r.t.Errorf("%v: controller=%d is disarmed", traced.Time, traced.Controller)
			return
		}
	}
}
