package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// A site whose clock is wrong is fenced, but keeps the committee's time for its writes.
func TestSiteWithAClockOffsetConfirmsARiseAndAFall(t *testing.T) {
	const acceptorID, observerID, otherID model.NodeID = 0, 1, 8
	for _, id := range []model.NodeID{acceptorID, otherID} {
		for _, offset := range []time.Duration{100 * time.Millisecond, -3 * time.Second, time.Hour, -time.Hour} {
			t.Run(fmt.Sprintf("controller=%d,offset=%v", id, offset), func(t *testing.T) {
				c := startZoneCluster(t, 9, 1)
				c.stopMembers(id)
				c.members[id].clockStep = offset
				c.startMembers(id)
				c.runFor(8 * time.Second)
				testutil.RequireEqual(t, "is live", c.getStatus(id).Live, false)
				for index, kilowatts := range []uint32{500, 100} {
					_, err := c.setProposal(id, model.ProposalRequest{Kilowatts: kilowatts, SlotCount: 40, HoldsUntilLowered: true})
					testutil.RequireNoError(t, err)
					c.runFor(3 * time.Second)
					progress := c.members[id].engine.GetWriteProgress(model.Source{})
					testutil.RequireEqual(t, "confirmed write", progress.ConfirmedID, uint64(index+1))
					testutil.RequireEqual(t, "output kW", c.getStatus(observerID).Output.Kilowatts, kilowatts)
				}
			})
		}
	}
}
