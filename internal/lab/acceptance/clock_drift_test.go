package acceptance_test

import (
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestDriftOnNarrowLinksSplitsNoValidOutput(t *testing.T) {
	t.Parallel()
	const seedCount = 10
	for _, driftSign := range []float64{1, -1} {
		for seedOffset := range int64(seedCount) {
			source, err := scenario.Load("testdata/drift-within-a-dependents-bound.yaml")
			testutil.RequireNoError(t, err)
			source.Seed += seedOffset
			source.Faults[0].DriftPPM *= driftSign
			summary, err := sim.Run(t.Context(), source, sim.Options{})
			// A late return after the correcting step is known issue S15. The run that showed N523 must have none.
			isOriginalRun := seedOffset == 0 && driftSign > 0
			if err != nil && (isOriginalRun || !strings.Contains(err.Error(), "no recovery")) {
				t.Fatalf("driftSign=%v: %v", driftSign, err)
			}
			if summary.ViolationCount > 0 {
				t.Errorf("seed=%d driftSign=%v: %v, expected no violation", source.Seed, driftSign, summary.Violations)
			}
		}
	}
}
