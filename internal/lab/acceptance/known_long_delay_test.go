package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueOutputsDifferBehindALongDelay(t *testing.T) {
	t.Parallel()
	const seedCount, slotMilliseconds = 21, 250
	source, err := scenario.Load("testdata/campaign/losses-behind-a-satellite-delay.yaml")
	testutil.RequireNoError(t, err)
	hasDiffered := false
	for source.Seed = 1; source.Seed <= seedCount && !hasDiffered; source.Seed++ {
		summary, err := sim.Run(t.Context(), source, sim.Options{})
		testutil.RequireNoError(t, err)
		hasDiffered = summary.OutputMismatchMs.Longest > slotMilliseconds
	}
	testutil.ExpectFailure(t, "N522", "outputs differed for over a slot", hasDiffered, true, false)
}
