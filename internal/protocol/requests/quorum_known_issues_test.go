package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueTwoCurrentReplicasAllowNoFallAfterARestartOfTheCluster(t *testing.T) {
	g, outsider := newGridWithFewHolders(t)
	g.writeRegister(outsider, 90_000)
	g.writeRegister(0, 30_000)
	g.requireOutput(16, 90_000)
	g.restartCluster()
	g.setCutOff(true, g.groups[0][:2]...)
	g.requireOutput(8, 90_000)
	g.writeRegister(outsider, 0)
	g.runSlots(40)
	testutil.ExpectFailure(t, "N26", "output", g.getOutput(), 90_000, 30_000)
}

func TestKnownIssueFaultsJustAfterTheFirstStartPreventAFall(t *testing.T) {
	testutil.ExpectFailure(t, "N26", "output", runFaultsAfterTheFirstStart(newGridWithOutsider(t)), 90_000, 0)
}

func TestKnownIssueOmittedWriteThatOnlyItsSiteHasIsLost(t *testing.T) {
	g := newGridWithOmittedWrites(t, 1)
	g.runSlots(40)
	testutil.ExpectFailure(t, "H1", "output is below the hold", g.getOutput() < 80_000, true, false)
}
