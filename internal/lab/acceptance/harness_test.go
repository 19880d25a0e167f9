// Package acceptance_test asserts the documented behaviour under faults, in the
// simulator. Every run also passes the history checker and the simulator's audits.
package acceptance_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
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

// outcome is a finished run without violations.
type outcome struct {
	*report.Summary
	t      *testing.T
	source *scenario.Scenario
	slots  []slotRow
	// events holds the events of the measured slots and later, if they were recorded.
	events []sim.TracedEvent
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

func simulate(t *testing.T, source *scenario.Scenario, options sim.Options) *outcome {
	t.Helper()
	result := &outcome{t: t, source: source}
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
	if result.ViolationCount > 0 {
		t.Fatalf("violation_count=%d, first: %+v", result.ViolationCount, result.Violations[0])
	}
	result.slots = readSlots(t, options.OutputDirectory, source.Depth)
	return result
}

func simulateWithEvents(t *testing.T, source *scenario.Scenario, options sim.Options) *outcome {
	t.Helper()
	var events []sim.TracedEvent
	options.OnEvent = func(traced sim.TracedEvent) {
		if !traced.Time.IsWarmUp {
			events = append(events, traced)
		}
	}
	result := simulate(t, source, options)
	result.events = events
	return result
}

// getElapsed returns the time since the start of measured slot 0.
func getElapsed(at sim.Time) time.Duration { return model.Slot(at.SlotIndex).GetStart() + at.Offset }

// checkSlots reports the first slot in [first, end) for which isExpected is false.
func (o *outcome) checkSlots(first, end int, expected string, isExpected func(*slotRow) bool) {
	o.t.Helper()
	for index := first; index < end; index++ {
		if slot := &o.slots[index]; !isExpected(slot) {
			o.t.Errorf("expected %s in slots %d to %d: %+v", expected, first, end-1, *slot)
			return
		}
	}
}

func (o *outcome) checkOnTime(first, end int) {
	o.t.Helper()
	o.checkSlots(first, end, "a decision within 150 ms", func(slot *slotRow) bool { return slot.OnTime })
}

func (o *outcome) checkMarked(first, end int) {
	o.t.Helper()
	o.checkSlots(first, end, "marks to the full depth", func(slot *slotRow) bool { return slot.KnownDepth == o.source.Depth })
}

func (o *outcome) checkNoOpenSlot() {
	o.t.Helper()
	o.checkSlots(0, len(o.slots), "a decision or a refusal", func(slot *slotRow) bool { return slot.State != report.StatePending })
}

func (o *outcome) checkWithinBudget() {
	o.t.Helper()
	budget := o.source.GetCluster().Link.BudgetPerSlot
	o.checkSlots(0, len(o.slots), "every link within its budget", func(slot *slotRow) bool { return slot.BusiestLinkDatagrams <= budget })
}

func (o *outcome) checkLatency(name string, actual report.Milliseconds, limit time.Duration) {
	o.t.Helper()
	if actual <= 0 || actual > report.Milliseconds(limit.Milliseconds()) {
		o.t.Errorf("%s=%v, expected above 0 and at most %v", name, actual, limit)
	}
}

// checkEventWithin requires an event of kind at controller id in [since, since+limit],
// for a slot that had not ended at since.
func (o *outcome) checkEventWithin(name string, kind model.EventKind, id model.NodeID, since, limit time.Duration) {
	o.t.Helper()
	for index := range o.events {
		traced := &o.events[index]
		latency := getElapsed(traced.Time) - since
		isCurrent := traced.Event.Slot >= max(o.FirstSlot+model.GetSlot(since), traced.Time.Slot-1)
		if traced.Controller == id && traced.Event.Kind == kind && latency >= 0 && isCurrent {
			if latency > limit {
				o.t.Errorf("controller=%d: %s after %v, expected within %v", id, name, latency, limit)
			}
			return
		}
	}
	o.t.Errorf("controller=%d: never %s, expected within %v", id, name, limit)
}

// checkReturn requires a current decision within 1 s of a restart, and liveness within 2 s.
func (o *outcome) checkReturn(id model.NodeID, restartedAt time.Duration) {
	o.t.Helper()
	o.checkEventWithin("a current decision", model.EventDecided, id, restartedAt, restartToDecisionLimit)
	o.checkEventWithin("live", model.EventLive, id, restartedAt, restartToLiveLimit)
}
