package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueInheritedHoldIsLostBeforeItsReplicasSync(t *testing.T) {
	g := newUpgradedGrid(t, model.Policy{}, model.Proposal{}, 80_000, twoLegacyHolds)
	// No request table is synced in these slots.
	for range 8 {
		g.collectOffers()
		g.certifyAnchor(g.decideValue(0), g.listLearners())
		g.slot++
	}
	g.restartCluster()
	g.proposeLoad(79, 0, 100)
	g.runSlots(30)
	testutil.ExpectFailure(t, "H8", "output kW", g.getOutput(), 0, 80_000)
}
