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

// No record of site 0 reaches its replicas, which are listed. It registers the write only after their timeouts.
func TestKnownIssueUnregisteredHoldIsLostWithItsSite(t *testing.T) {
	isHoldLost := func(runningSlotCount int, losesOffers bool) bool {
		g, outsider := newGridInEmergency(t)
		g.isLost = func() bool { return g.slotOffset > 0 }
		g.isDisarmed, g.controllers[0].losesOffers = losesOffers, losesOffers
		g.writeRegister(0, 80_000)
		g.runSlots(runningSlotCount)
		g.setCutOff(true, 0)
		g.isDisarmed, g.isLost = false, func() bool { return false }
		g.proposeLoad(outsider, 0, 1000)
		g.runSlots(40)
		return g.getOutput() < 80_000
	}
	testutil.RequireEqual(t, "a registered hold is lost", isHoldLost(12, false), false)
	testutil.ExpectFailure(t, "H1", "the hold is lost before the timeouts", isHoldLost(4, false), true, false)
	testutil.ExpectFailure(t, "H1", "the hold is lost without an offer or a census", isHoldLost(12, true), true, false)
}

// The state does not name the source of the lost hold.
func TestKnownIssueUnconfirmedHoldIsLostWithItsDisk(t *testing.T) {
	g := newGridWithLostWrite(t, 1)
	g.proposeLoad(0, 0, 1000)
	g.runSlots(40)
	testutil.ExpectFailure(t, "H1", "output is below the hold", g.getOutput() < 80_000, true, false)
}

func TestKnownIssueStaleReplicaRevivesAHoldBesideAnEmptyDisk(t *testing.T) {
	g, stale := newGridWithStaleReplica(t, 1)
	g.setCutOff(true, g.groups[0][:2]...)
	g.restartWithEmptyDisk(g.groups[0][2])
	g.restartController(stale)
	g.requireOutput(20, 0)
	g.runEmergency(1)
	testutil.ExpectFailure(t, "N117", "output", g.getOutput(), 80_000, 0)
}
