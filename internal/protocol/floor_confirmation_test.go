package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// T5: with one lost disk, only the absent acceptors may hold the horizon under which the previous process has coordinated.
func TestControllerOutsideACommitteeWithoutSlackCoordinatesOnlyAfterMoreThanAMajorityHasAnswered(t *testing.T) {
	for maxFaults := 1; maxFaults <= 3; maxFaults++ {
		size := 2*maxFaults + 2
		c := startZoneCluster(t, size, maxFaults)
		committee := c.members[0].topology.Committee
		dependent := slices.DeleteFunc(listIDs(0, size), func(id model.NodeID) bool { return slices.Contains(committee, id) })[0]
		c.stopMembers(committee[:maxFaults]...)
		c.runFor(4 * time.Second)
		c.stopMembers(dependent)
		c.startMembers(dependent)
		proposeCount := 0
		c.loseMessages(func(from, _ model.NodeID, message wire.Message) bool {
			if _, isPropose := message.(*wire.Propose); isPropose && from == dependent {
				proposeCount++
			}
			return false
		})
		c.runFor(5 * time.Second)
		_, err := c.setProposal(dependent, model.ProposalRequest{Kilowatts: shedKilowatts, SlotCount: 1})
		testutil.RequireNoError(t, err)
		c.runFor(4 * time.Second)
		if c.waitForOutputs(shedKilowatts); proposeCount > 0 {
			t.Fatalf("maxFaults=%d: proposeCount=%d after the answers of a bare majority, expected 0", maxFaults, proposeCount)
		}
		c.startMembers(committee[0])
		if c.runFor(8 * time.Second); proposeCount == 0 {
			t.Errorf("maxFaults=%d: proposeCount=0 after one more acceptor has started, expected more", maxFaults)
		}
	}
}
