package acceptance_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestExpiryOfTheLastRequestFencesNoSite(t *testing.T) {
	t.Parallel()
	result := runSimulationWithEvents(t, parseScenario(t, `controllers: 21
max_faults: 8
slots: 100
link: {rate_kbit_s: 1000, delay_ms: 10, jitter_ms: 2, loss_percent: 0, duplicate_percent: 0}
proposals: {pattern: emergency, per_slot: 5, slot_count: 2, hold_until_lowered: true, active_slots: 90, gap_slots: 7, trend: rising, stagger_slots: 32, repeat_slots: 4}
simulator: {clock_offset_ms: 0, fsync_ms: 4}`), sim.Options{})
	result.checkNoDisarming()
	isFenced := slices.ContainsFunc(result.events, func(traced sim.TracedEvent) bool { return traced.Event.Kind == model.EventFenced })
	testutil.RequireEqual(t, "a site is fenced without a fault", isFenced, false)
}
