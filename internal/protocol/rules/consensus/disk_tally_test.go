package consensus_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

func TestAnswersCoverEveryMajorityAtTheDocumentedCounts(t *testing.T) {
	for _, test := range []struct {
		size, maxFaults, currentCount, unconfirmedCount, lostCount int
		expected                                                   bool
	}{
		{3, 1, 2, 0, 0, true}, {3, 1, 1, 1, 0, false}, {3, 1, 1, 0, 1, false}, {3, 1, 0, 2, 1, true}, {3, 1, 1, 0, 2, false},
		{31, 15, 15, 1, 0, false}, {31, 15, 0, 17, 0, true}, {31, 15, 0, 16, 14, false}, {31, 15, 0, 16, 15, true},
		{1000, 30, 0, 36, 0, false}, {1000, 30, 0, 37, 0, true}, {1000, 30, 0, 36, 1, true}, {1000, 30, 0, 34, 30, false}, {1000, 30, 33, 0, 34, false},
	} {
		var tally consensus.DiskTally
		for state, count := range map[model.DiskState]int{model.DiskCurrent: test.currentCount, model.DiskUnconfirmed: test.unconfirmedCount, model.DiskLost: test.lostCount} {
			for range count {
				tally.AddAnswer(model.DiskStatus{State: state})
			}
		}
		if actual := tally.CoversEveryMajority(consensus.NewQuorums(test.size, test.maxFaults)); actual != test.expected {
			t.Errorf("%+v: actual=%t", test, actual)
		}
	}
}

func TestAdoptedVoteIsRecoveredButCountsTowardNoChosenValue(t *testing.T) {
	const slot = 100
	vote := consensus.Predecessor{Slot: slot, Ballot: consensus.PreparedBallot, Value: model.Value{Proposal: model.Proposal{Kilowatts: 700, Present: true}}}
	ballot := consensus.GetRecoveryBallot(slot+50, 0)
	leader := consensus.NewRecoveryLeader(consensus.NewQuorums(3, 1), 3, ballot, slot, 1)
	for id := range model.NodeID(2) {
		acceptor := consensus.NewAcceptor(3, nil)
		acceptor.Adopt(vote, false)
		_, hasPromised := acceptor.Promise(slot, 5)
		if _, hasAccepted := acceptor.Accept(slot, consensus.GetGatheredBallot(5), model.Value{}); hasPromised || hasAccepted {
			t.Errorf("hasPromised=%t hasAccepted=%t after the adoption, expected no part in the rounds", hasPromised, hasAccepted)
		}
		runs, _ := acceptor.PrepareRange(slot, 1, ballot)
		leader.HandlePromise(id, consensus.Reply{}, slot, runs)
	}
	if len(leader.ListChosen()) != 0 || len(leader.Runs) != 1 || leader.Runs[0].Value != vote.Value {
		t.Errorf("chosen=%+v runs=%+v, expected an accept phase for the adopted value", leader.ListChosen(), leader.Runs)
	}
}
