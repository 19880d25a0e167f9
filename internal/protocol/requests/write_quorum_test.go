package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestListedReplicasThatDoNotAnswerAreNoReachableWriteQuorum(t *testing.T) {
	for _, losesRecords := range []bool{false, true} {
		g, _ := newGridWithOutsider(t)
		g.isLost = func() bool { return losesRecords && g.slotOffset > 0 }
		g.writeRegister(0, 80_000)
		g.runSlots(12)
		testutil.RequireEqual(t, "unlisted controllers", len(g.members.Unlisted), 0)
		testutil.RequireEqual(t, "has a reachable write quorum", g.controllers[0].CanStoreWrites(true), !losesRecords)
	}
}
