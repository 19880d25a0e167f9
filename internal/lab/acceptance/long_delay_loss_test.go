package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Behind a delay of 400 ms, a site's clock interval passes a certificate's expiry before the slot is due,
// and catch-up can deliver a record before the broadcast has repaired its decision.
func TestLossBehindALongDelayLeavesOutputsEqualAndValid(t *testing.T) {
	t.Parallel()
	const seedCount, settledSlot = 21, 120
	source, err := scenario.Load("testdata/campaign/losses-behind-a-satellite-delay.yaml")
	testutil.RequireNoError(t, err)
	for source.Seed = 1; source.Seed <= seedCount; source.Seed++ {
		result := runSimulationWithStatuses(t, source, sim.Options{})
		result.checkMismatch(model.SlotDuration)
		result.checkStatuses(settledSlot, source.Slots, "a valid output", func(status *model.Status) bool { return status.Output.Valid })
	}
}

func TestKnownIssueChangeActsLateBehindALongDelay(t *testing.T) {
	t.Parallel()
	const seedCount, settledSlot = 12, 120
	source := parseScenario(t, `controllers: 200
max_faults: 6
slots: 480
proposals: {pattern: stages, per_slot: 2, stage_count: 4, mean_hold_slots: 10}
faults: [{at_slot: 10, action: link_change, target: {all: true}, link: {delay_ms: 400}}]`)
	wasInvalid := false
	for source.Seed = 2; source.Seed <= seedCount && !wasInvalid; source.Seed++ {
		runSimulation(t, source, sim.Options{OnStatus: func(at sim.Time, status model.Status) {
			wasInvalid = wasInvalid || !at.IsWarmUp && at.SlotIndex >= settledSlot && !status.Output.Valid
		}})
	}
	testutil.ExpectFailure(t, "N522", "an output is invalid after the discovery", wasInvalid, true, false)
}
