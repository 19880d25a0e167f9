package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Only site 0 and one replica store the write. The two other replicas return without a restart.
func TestKnownIssueUnconfirmedHoldIsLostAlthoughTwoDisksHaveIt(t *testing.T) {
	g, outsider := newGridWithOutsider(t)
	current, stale := g.groups[0][:2], g.groups[0][2:]
	g.setCutOff(true, stale...)
	g.runSlots(4)
	g.writeRegister(outsider, 90_000)
	g.writeRegister(0, 80_000)
	g.runSlots(12)
	g.setCutOff(true, current...)
	g.setCutOff(false, stale...)
	g.writeRegister(outsider, 0)
	g.runSlots(40)
	testutil.ExpectFailure(t, "H1", "output is below the hold", g.getOutput() < 80_000, true, false)
}

func TestKnownIssueTwoCurrentReplicasAllowNoFallAfterARestartOfTheCluster(t *testing.T) {
	g, outsider := newGridWithOutsider(t)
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

// The replicas of site 0 restart before they have verified their first copies, so their disks still count as empty.
func TestKnownIssueFaultsJustAfterTheFirstStartPreventAFall(t *testing.T) {
	g, outsider := newGridWithOutsider(t)
	for id := range model.NodeID(len(g.controllers)) {
		g.restartWithEmptyDisk(id)
	}
	g.isLost = func() bool { return true }
	g.runSlots(4)
	g.writeRegister(outsider, 90_000)
	g.requireOutput(4, 90_000)
	g.setCutOff(true, 0)
	g.restartControllers(g.groups[0][1:]...)
	g.isLost = func() bool { return false }
	g.writeRegister(outsider, 0)
	g.runSlots(40)
	testutil.ExpectFailure(t, "N26", "output", g.getOutput(), 90_000, 0)
}
