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
