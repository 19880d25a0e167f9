package requests_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Rounding gives the bound of 50 scattered holders to all sites, so no offer lowers it while the cluster is disarmed.
// One holder restarts 40 decided slots after its request has ended.
func TestKnownIssueEndedRequestsOfManySitesAreShedAfterARestart(t *testing.T) {
	t.Parallel()
	const siteCount, holderCount = 400, 50
	g := newGrid(t, siteCount, model.Policy{})
	g.writeRegister(0, 0)
	g.runSlots(5)
	g.isDisarmed = true
	g.runSlots(10)
	for _, kilowatts := range []uint32{800, 0} {
		for index := range model.NodeID(holderCount) {
			g.writeRegister(1+3*index, kilowatts)
		}
		g.runSlots(40)
	}
	g.restartController(1 + 3*(holderCount-1))
	g.runSlots(5)
	g.isDisarmed = false
	testutil.ExpectFailure(t, "N501", "highest output kW", slices.Max(g.listAppliedOutputs(0, 30)), 800, 0)
}
