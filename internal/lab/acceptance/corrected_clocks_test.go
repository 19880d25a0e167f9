package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The scenario can exceed the round bound until the new frames are measured, which TestKnownIssueScenariosFail shows.
func TestCorrectedClocksAreVerifiedWithoutAMajorityOfOtherAcceptors(t *testing.T) {
	t.Parallel()
	const verifiedSlot = 80
	source, err := scenario.Load("testdata/known/corrected-clocks-without-a-majority.yaml")
	testutil.RequireNoError(t, err)
	for source.Seed = 1; source.Seed <= 3; source.Seed++ {
		statusCount, unverifiedCount := 0, 0
		summary, err := sim.Run(t.Context(), source, sim.Options{OnStatus: func(at sim.Time, status model.Status) {
			if at.IsWarmUp || at.SlotIndex < verifiedSlot {
				return
			}
			if statusCount++; !status.ClockVerified {
				unverifiedCount++
			}
		}})
		if summary == nil || statusCount == 0 || unverifiedCount > 0 {
			t.Fatalf("seed=%d: %d of %d statuses from slot %d have an unverified clock, expected none: %v", source.Seed, unverifiedCount, statusCount, verifiedSlot, err)
		}
		for _, violation := range summary.Violations {
			if violation.Promise != check.PromiseRounds {
				t.Errorf("seed=%d: %v", source.Seed, violation)
			}
		}
	}
}
