package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// restartAfterPowerCut cuts the power of all controllers for 2 s, repairs the links and starts survivors.
func (c *cluster) restartAfterPowerCut(survivors ...model.NodeID) {
	for id := range c.members {
		c.members[id].engine = nil
		c.members[id].files.LosePower()
	}
	c.runFor(2 * time.Second)
	c.isLost = nil
	c.startMembers(survivors...)
}

// Five restarted acceptors of seven are no recovery quorum, so only their stored votes can close a slot.
func TestStoredVotesOfSeveralRoundsCloseASlotWithoutARecoveryQuorum(t *testing.T) {
	const firstRound = 40
	for name, votersByRound := range map[string][][]model.NodeID{
		"a later round replaces a vote":  {{0, 1, 2, 3}, nil, {3}},
		"an adoption replaces all votes": {{0, 1, 2, 3}, nil, {4}},
		"consecutive rounds":             {{0, 1, 5, 6}, {2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startZoneCluster(t, 7, 3)
			slot := c.cutAllLinks()
			for index, voters := range votersByRound {
				c.injectVotes(slot, firstRound+index, shedKilowatts, voters...)
			}
			c.restartAfterPowerCut(listIDs(0, 5)...)
			c.runFor(20 * time.Second)
			c.requireDecision(slot, listIDs(0, 5)...)
		})
	}
}

func TestRecoveredSlotsCloseAfterAPowerCutWithoutTheirLeader(t *testing.T) {
	c := startZoneCluster(t, 7, 3)
	slot := c.cutAllLinks() + 20
	c.runFor(30 * time.Second)
	c.loseMessages(func(_, _ model.NodeID, message wire.Message) bool {
		_, isBatch := message.(*wire.Batch)
		return isBatch
	})
	var survivors []model.NodeID
	for deadline := c.elapsed + time.Minute; len(survivors) != 6 && c.elapsed < deadline; {
		c.runFor(stepDuration)
		survivors = c.listUndecided(slot)
	}
	testutil.RequireEqual(t, "controllers without the decision", len(survivors), 6)
	c.restartAfterPowerCut(survivors...)
	c.runFor(30 * time.Second)
	testutil.RequireEqual(t, "controllers without the decision", len(c.listUndecided(slot)), 0)
}

func (c *cluster) listUndecided(slot model.Slot) (ids []model.NodeID) {
	for id := range model.NodeID(len(c.members)) {
		if c.members[id].engine != nil && !c.hasDecision(id, slot) {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestMinorityVotesThatFillAPromiseDoNotHideALaterChosenSlot(t *testing.T) {
	c := startZoneCluster(t, 7, 3)
	// Without proposals, the acceptors store horizons and decide nothing.
	c.loseMessages(func(_, _ model.NodeID, message wire.Message) bool {
		_, isProposal := message.(*wire.Propose)
		return isProposal
	})
	first := model.GetSlot(launchTime+c.elapsed) + 2
	slot := first + consensus.MaxRuns
	c.runFor(6 * time.Second)
	for id := range model.NodeID(4) {
		var votes []model.Vote
		for voted := first; voted <= slot; voted++ {
			kilowatts := shedKilowatts + uint32(slot-voted)
			if id < 3 || voted == slot {
				votes = append(votes, model.Vote{Slot: voted, Promised: 101, Accepted: 100, Value: c.newVoteValue(kilowatts)})
			}
		}
		testutil.RequireNoError(t, c.members[id].store.AppendVotes(0, votes))
	}
	c.restartAfterPowerCut(listIDs(0, 5)...)
	c.runFor(time.Minute)
	c.requireDecision(slot, listIDs(0, 5)...)
}
