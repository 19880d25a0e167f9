package requests_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Rounding gives the holders' bound to all sites, or to more than one offer can lower.
func TestEndedRequestsOfManySitesShedNothingAfterARestart(t *testing.T) {
	t.Parallel()
	runOutageWithHolders(t, 400, 50, 3)
	runOutageWithHolders(t, 200, 120, 1)
	runOutageWithHolders(t, 384, 190, 2)
	runOutageWithHolders(t, 1000, 490, 2)
}

// runOutageWithHolders restarts the last holder 40 decided slots after all requests have ended.
func runOutageWithHolders(t *testing.T, siteCount int, holderCount, idStep model.NodeID) {
	t.Helper()
	g := newGrid(t, siteCount, model.Policy{})
	g.writeRegister(0, 0)
	g.runSlots(5)
	g.isDisarmed = true
	g.runSlots(10)
	for _, kilowatts := range []uint32{800, 0} {
		for index := range holderCount {
			g.writeRegister(1+idStep*index, kilowatts)
		}
		g.runSlots(40)
	}
	g.restartController(1 + idStep*(holderCount-1))
	g.runSlots(5)
	g.isDisarmed = false
	testutil.RequireEqual(t, "highest output kW", slices.Max(g.listAppliedOutputs(0, 30)), 0)
}
