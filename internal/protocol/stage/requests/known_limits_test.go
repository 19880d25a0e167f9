package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueLoweringDuringMassWritesIsLost(t *testing.T) {
	testutil.ExpectFailure(t, "OU4", "output kW", runLoweringAmongHolders(t, 30, 101, 102), 800, 102)
}

// Each site has one master, which its settings admit beside others.
func TestKnownIssueSeventeenthMasterCannotEndItsHoldAfterARestart(t *testing.T) {
	const siteCount = 17
	g := newGrid(t, siteCount, model.Policy{})
	master := model.Source{Interface: model.InterfaceModbus, Name: "192.0.2.1", IsAmbiguous: true}
	for _, kilowatts := range []uint32{500, 0} {
		g.restartCluster()
		for id := range model.NodeID(siteCount) {
			g.requireNoError(g.setRequest(id, model.ProposalRequest{Source: master, Kilowatts: kilowatts, SlotCount: 8, HoldsUntilLowered: true}))
			g.runSlots(4)
		}
	}
	g.runSlots(20)
	testutil.ExpectFailure(t, "OU4", "output kW", g.getOutput(), 500, 0)
}

// The rise is decided after the last certificate has become due, and its hold ends in the outage. No site has applied it.
func TestKnownIssueEndedRiseIsShedIfASiteIsAbsentOrHasRestarted(t *testing.T) {
	for name, injectFault := range map[string]func(*grid){
		"absent":    func(g *grid) { g.controllers[2].isDown = true },
		"restarted": func(g *grid) { g.restartWithStoredOutput(2) },
	} {
		t.Run(name, func(t *testing.T) {
			testutil.ExpectFailure(t, "OU6", "output kW", runEndedRise(t, injectFault), 800, 0)
		})
	}
}

// As in TestRoundedExpiryConfirmsNoDeferredRise, but site 0 gets the certificates that the coordinators lack, and so expects no suspension.
func TestKnownIssueRoundedExpiryConfirmsARiseInAnUnexpectedSuspension(t *testing.T) {
	const siteCount, holdSlotCount = 14, 40
	g := newGrid(t, siteCount, model.Policy{ConfirmationCount: 5})
	g.isDisarmed = true
	g.proposeSpreadLoads(holdSlotCount)
	g.runSlots(5)
	g.controllers[0].ObserveCertificate(requests.Certificate{Anchor: g.base.Slot})
	g.proposeLoad(siteCount-1, 800, 1000)
	g.runSlots(1)
	g.controllers[0].isDown = true
	g.runSlots(2 * holdSlotCount)
	testutil.ExpectFailure(t, "N900", "highest output kW", g.getHighestOutputAfterOutage(), 800, 100)
}
