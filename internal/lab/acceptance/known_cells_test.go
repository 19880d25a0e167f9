package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// isShownByHubCrashes reports whether hasFailure holds for any of 12 seeds of core with LTE edge sites,
// in which hubCount hubs of a cell crash at once.
func isShownByHubCrashes(t *testing.T, core string, hubCount int, hasFailure func(*runResult) bool) bool {
	t.Helper()
	const seedCount = 12
	source := parseHubCrashes(t, core+lteEdge+changingWorkload, 8, hubCount)
	for source.Seed = 1; source.Seed <= seedCount; source.Seed++ {
		if hasFailure(runSimulationWithEvents(t, source, sim.Options{})) {
			return true
		}
	}
	return false
}

func TestKnownIssueOutputsDifferAfterAHubCrashInASmallCore(t *testing.T) {
	t.Parallel()
	const maxMismatchMs = 5
	isMismatched := isShownByHubCrashes(t, smallCore, 1, func(result *runResult) bool {
		return result.OutputMismatchMs.Longest >= maxMismatchMs
	})
	testutil.ExpectFailure(t, "HB1", "outputs differ for 5 ms or more", isMismatched, true, false)
}

func TestKnownIssueLossOfBothHubsFencesEdgeSites(t *testing.T) {
	t.Parallel()
	isFenced := isShownByHubCrashes(t, largeCore, 2, func(result *runResult) bool {
		return len(result.listEdgeFences()) > 0
	})
	testutil.ExpectFailure(t, "HB2", "an edge site is fenced", isFenced, true, false)
}
