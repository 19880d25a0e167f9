package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const lossySite = 2

func parseLossySiteScenario(t *testing.T, lossPercent int) *scenario.Scenario {
	return parseScenario(t, `controllers: 3
max_faults: 1
slots: 400
link: {delay_ms: 1, jitter_ms: 0, loss_percent: 0}
proposals: {pattern: standing, slot_count: 8}
faults: [{at_slot: 8, action: loss_burst, target: {ids: [%d]}, direction: in, loss_percent: %d}]`, lossySite, lossPercent)
}

// Each of three sites certifies every slot, even while it is unlisted.
func TestLossyCertifierDoesNotDegradeTheQuorum(t *testing.T) {
	t.Parallel()
	const seedCount = 5
	for _, lossPercent := range []int{70, 85, 95} {
		t.Run(fmt.Sprint("loss_percent=", lossPercent), func(t *testing.T) {
			t.Parallel()
			source := parseLossySiteScenario(t, lossPercent)
			for source.Seed = 1; source.Seed <= seedCount; source.Seed++ {
				result := runSimulationWithEvents(t, source, sim.Options{})
				testutil.RequireEqual(t, "stride_refused_slots", result.StrideRefusedSlots, 0)
				result.checkNoFence(lossySite)
			}
		})
	}
}

func TestKnownIssueLossyCertifierFencesAHealthySite(t *testing.T) {
	t.Parallel()
	// About one seed in 100 fails, and the search ends there.
	const firstSeed, lastSeed = 61, 700
	source, isFenced := parseLossySiteScenario(t, 95), false
	for source.Seed = firstSeed; source.Seed <= lastSeed && !isFenced; source.Seed++ {
		for _, traced := range runSimulationWithEvents(t, source, sim.Options{}).events {
			isFenced = isFenced || traced.Event.Kind == model.EventFenced && traced.Controller != lossySite
		}
	}
	testutil.ExpectFailure(t, "AV4", "a healthy site is fenced", isFenced, true, false)
}
