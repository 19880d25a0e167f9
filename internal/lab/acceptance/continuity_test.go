package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// runWithOutputCheck fails the test at the first output of a measured slot for which isExpected is false.
func runWithOutputCheck(t *testing.T, text, expected string, isExpected func(model.Actuation) bool) {
	t.Helper()
	runSimulation(t, parseScenario(t, "%s", text), sim.Options{OnEvent: func(traced sim.TracedEvent) {
		if traced.Event.Kind == model.EventOutputChanged && !traced.Time.IsWarmUp && !isExpected(traced.Event.Output) && !t.Failed() {
			t.Errorf("%v: controller=%d has output=%+v, expected %s", traced.Time, traced.Controller, traced.Event.Output, expected)
		}
	}})
}

func checkAlwaysArmed(t *testing.T, text string) {
	t.Helper()
	runWithOutputCheck(t, text, "an armed one", func(output model.Actuation) bool { return output.Armed })
}

func TestOutageOf100msAtAnyOffsetCostsNoLease(t *testing.T) {
	t.Parallel()
	checkAlwaysArmed(t, `controllers: 20
max_faults: 4
slots: 240
faults: [{at_slot: 4, offset_ms: random, action: isolate, direction: out, target: {random: 1}, duration_ms: 100, every_slots: 4}]`)
}

func TestRepairsDoNotFillANarrowLink(t *testing.T) {
	t.Parallel()
	for _, link := range []string{"overhead_bytes: 0", "overhead_bytes: 120", "overhead_bytes: 56, delay_ms: 30, jitter_ms: 25, loss_percent: 1"} {
		t.Run(link, func(t *testing.T) {
			t.Parallel()
			checkAlwaysArmed(t, fmt.Sprintf(`controllers: 32
max_faults: 14
slots: 200
link: {delay_ms: 1}
link_overrides: [{target: {every: 5, offset: 1}, rate_kbit_s: 64, %s}]
policy: {confirmation_count: 3}
proposals: {pattern: all, slot_count: 40}`, link))
		})
	}
}

func TestOvertakenDecisionDoesNotInvalidateAnOutputOnLongLinks(t *testing.T) {
	t.Parallel()
	runWithOutputCheck(t, `controllers: 12
max_faults: 3
slots: 200
link: {delay_ms: 100, loss_percent: 2}
proposals: {pattern: stages, per_slot: 3, stage_count: 2, mean_hold_slots: 100000}`, "a valid one", func(output model.Actuation) bool { return output.Valid })
}

func TestBurstsOfLossOnAFewLongLinksRarelyDelayTheAction(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, parseScenario(t, `controllers: 20
max_faults: 4
slots: 800
link: {loss_percent: 1, burst_ms: 20}
link_overrides: [{target: {every: 4, offset: 0}, declared: true, delay_ms: 50}]
proposals: {pattern: all}`), sim.Options{})
	if result.ValidFraction < 0.99 {
		t.Errorf("valid_fraction=%.4f, expected at least 0.99", result.ValidFraction)
	}
}
