package migration

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// Acceptor 0 has a converted vote, acceptor 1 an adopted copy or a vote of a lower ballot, and acceptor 2 is absent.
// A copy can be that of an earlier vote of acceptor 0, unless both ballots belong to round 1.
func TestConvertedVoteAndItsOwnCopyAreNoMajority(t *testing.T) {
	const slot = 1000
	value := model.Value{Proposal: model.Proposal{Present: true, Kilowatts: 700}}
	for _, test := range []struct {
		ballot           model.Ballot
		isCopy, isChosen bool
	}{{2, true, true}, {3, true, false}, {4, true, false}, {4, false, true}} {
		leader := consensus.NewRecoveryLeader(consensus.NewQuorums(3, 1), 3, consensus.DecidedBallot-1, slot, 1)
		for id, stored := range []model.Vote{
			{Slot: slot, Promised: test.ballot, Accepted: test.ballot, Value: value},
			{Slot: slot, Promised: test.ballot, Accepted: test.ballot - 1, Value: value, IsAdopted: test.isCopy},
		} {
			votes := []model.Vote{valueConverter{}.convertStoredVote(stored)}
			runs, _ := consensus.NewAcceptor(consensus.CoordinatorsPerRound, votes).PrepareRange(slot, 1, leader.Ballot)
			leader.HandlePromise(model.NodeID(id), consensus.Reply{Restarted: true}, slot, runs)
		}
		if chosen := leader.ListChosen(); len(chosen) > 0 != test.isChosen {
			t.Errorf("%+v: chosen=%+v", test, chosen)
		}
	}
}
