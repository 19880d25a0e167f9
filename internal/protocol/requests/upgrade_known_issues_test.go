package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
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

// restartWithUnrewoundHold gives every copy of site 0 a hold of 40,000 kW for slotCount slots, from before a rewind whose distance the state lacks.
func (g *grid) restartWithUnrewoundHold(slotCount model.Slot) {
	first := g.slot + clockJumpSlots
	hold := shedding.Request{Source: shedding.ComputeSourceTag(operator), Kilowatts: 40_000, First: first, Last: first + slotCount - 1}
	for _, id := range g.groups[0] {
		g.controllers[id].disk[0] = model.RequestRecord{Encoded: shedding.Record{Version: first, Requests: []shedding.Request{hold}, RewindSlot: g.slot}.Encode(), IsIntact: true}
		g.restartController(id)
	}
}

func TestKnownIssueUnrewoundHoldEndsByAnEarlierRelease(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.submitCommand(outsider, releaseCommand)
	g.runSlots(4)
	g.restartWithUnrewoundHold(1000)
	g.runSlots(40)
	testutil.ExpectFailure(t, "N60", "output", g.getOutput(), 0, 40_000)
}

func TestKnownIssueUnrewoundHoldExceedsItsLifetime(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.restartWithUnrewoundHold(200)
	g.runSlots(12)
	g.requireOutputAfterEmergency(outsider, 40_000)
	g.runSlots(500)
	testutil.ExpectFailure(t, "N60", "output", g.getOutput(), 40_000, 0)
}
