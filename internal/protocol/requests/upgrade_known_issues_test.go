package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Site 0 alone holds 60,000 kW at the upgrade, and never starts again. Later two other sites request 90,000 kW, and one lowers its request.
func TestKnownIssueUpgradeLosesAHoldThatShedNothing(t *testing.T) {
	runUpgrade := func(copyCount int) (kilowatts uint32) {
		g := newGrid(t, 12, model.Policy{ConfirmationCount: 2})
		g.migrateDisks(format3Marker)
		for _, id := range g.groups[0][:copyCount] {
			g.storeHold(id)
		}
		g.restartClusterWithout(0)
		g.requireOutput(12, 0)
		g.proposeLoad(1, 90_000, shedding.MaxStandingSlots)
		g.proposeLoad(2, 90_000, shedding.MaxStandingSlots)
		g.runSlots(12)
		g.requireOutput(1, 90_000)
		g.proposeLoad(2, 0, shedding.MaxStandingSlots)
		g.runSlots(40)
		return g.getOutput()
	}
	testutil.RequireEqual(t, "output with current replicas", runUpgrade(4), 60_000)
	testutil.ExpectFailure(t, "N30", "output is below the hold", runUpgrade(1) < 60_000, true, false)
}

// Only one replica has the hold of site 0, and is down. It is blocked, because a fall would otherwise wait for its own requests.
func TestKnownIssueUpgradeTrustsASiteDiskThatLacksItsHold(t *testing.T) {
	runUpgrade := func(isHoldOnSite bool) (kilowatts uint32) {
		g, outsider := newGridInEmergency(t)
		replica := g.groups[0][1]
		g.migrateDisks(format3Marker)
		if g.storeHold(replica); isHoldOnSite {
			g.storeHold(0)
		}
		g.restartClusterWithout(replica)
		g.requireOutputAfterEmergency(outsider, 90_000)
		g.submitCommand(outsider, model.Command{Kind: model.CommandBlock, Target: replica})
		g.runSlots(40)
		return g.getOutput()
	}
	testutil.RequireEqual(t, "output with a current site", runUpgrade(true), 60_000)
	testutil.ExpectFailure(t, "N30", "output is below the hold", runUpgrade(false) < 60_000, true, false)
}
