package acceptance_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Behind a delay of 400 ms, a site's clock interval passes a certificate's expiry before the slot is due.
func TestRepairedVerdictsPrecedeTheirExpiryBehindALongDelay(t *testing.T) {
	t.Parallel()
	const seedCount = 21
	source, err := scenario.Load("testdata/campaign/losses-behind-a-satellite-delay.yaml")
	testutil.RequireNoError(t, err)
	for source.Seed = 1; source.Seed <= seedCount; source.Seed++ {
		runSimulation(t, source, sim.Options{}).checkMismatch(250 * time.Millisecond)
	}
}
