package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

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

// The release has followed the hold under the wrong clock, while the site was down. The disks and the state equal those of TestUnrewoundHoldEndsOnlyByAReleaseAfterTheRewind.
func TestKnownIssueUnrewoundHoldOutlastsAMissedRelease(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.submitCommand(outsider, releaseCommand)
	g.runSlots(4)
	g.storeUnrewoundHold(1000, g.groups[0]...)
	g.restartControllers(g.groups[0]...)
	g.runEmergency(1)
	testutil.ExpectFailure(t, "N60", "output", g.getOutput(), 40_000, 0)
}

// The replicas have the same copies and the same state if bdbd3e2 made the first rewind, and the release followed that.
func TestKnownIssueMigratedHoldDependsOnItsSiteAfterTwoRewinds(t *testing.T) {
	testutil.ExpectFailure(t, "N235", "output", runGroupThroughTwoRewinds(t, true, true), 0, 80_000)
}

// The state omits the holders, and has lost the release.
func TestKnownIssueRewindBeyondSlotOneRevivesAHoldAmongManyHolders(t *testing.T) {
	testutil.ExpectFailure(t, "N261", "output", runRewindBeyondSlotOne(t, true, true), 80_000, 30_000)
}
