package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Sites that restart between a change's certificate and its action time do not apply it, and a stall delays the
// next certificate. About four seeds in five show this, so the test stops at the first one that does.
func TestKnownIssueStallProlongsOutputMismatch(t *testing.T) {
	t.Parallel()
	const seedCount, maxMismatchMs = 20, 5000
	hasLongMismatch := false
	for seed := int64(1); seed <= seedCount && !hasLongMismatch; seed++ {
		source, err := scenario.Load("testdata/campaign/narrow-quorum-behind-one-trunk.yaml")
		testutil.RequireNoError(t, err)
		source.Seed = seed
		longestMismatch := runSimulation(t, source, sim.Options{}).OutputMismatchMs.Longest
		t.Logf("seed=%d: output_mismatch_ms.longest=%v", seed, longestMismatch)
		hasLongMismatch = longestMismatch > maxMismatchMs
	}
	testutil.ExpectFailure(t, "N571", "healthy outputs differ for over 5 s", hasLongMismatch, true, false)
}
