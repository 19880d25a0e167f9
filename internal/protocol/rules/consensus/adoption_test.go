package consensus_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func newOpenVote(ballot model.Ballot, kilowatts uint32) consensus.Predecessor {
	return consensus.Predecessor{Slot: 10, Ballot: ballot, Value: model.Value{Output: model.OutputState{Present: true, Kilowatts: kilowatts}}}
}

func TestAdoptionBallotIsOnlyCopiedAfterALaterPromiseHasReportedAnotherValue(t *testing.T) {
	for kilowatts, expectedIsCopy := range map[uint32]bool{700: false, 900: true} {
		acceptor := consensus.NewAcceptor(consensus.CoordinatorsPerRound, nil)
		acceptor.Adopt(newOpenVote(consensus.PreparedBallot, 700), true)
		acceptor.Promise(50, 3)
		proposed := newOpenVote(consensus.GetAdoptionBallot(50, 2), kilowatts)
		acceptor.Adopt(proposed, true)
		testutil.RequireEqual(t, "holding", acceptor.DescribeHolding(proposed), consensus.Holding{IsCopy: expectedIsCopy, IsFinal: true})
	}
}

func TestVoterIsFinalOnlyOnceItRefusesTheRounds(t *testing.T) {
	acceptor, vote := consensus.NewAcceptor(consensus.CoordinatorsPerRound, nil), newOpenVote(consensus.PreparedBallot, 700)
	acceptor.Accept(vote.Slot, vote.Ballot, vote.Value)
	testutil.RequireEqual(t, "holding", acceptor.DescribeHolding(vote), consensus.Holding{})
	acceptor.Adopt(vote, true)
	testutil.RequireEqual(t, "holding", acceptor.DescribeHolding(vote), consensus.Holding{IsFinal: true})
	_, hasVoted := acceptor.Accept(vote.Slot, consensus.GetGatheredBallot(9), model.Value{})
	testutil.RequireEqual(t, "hasVoted", hasVoted, false)
}

func TestAdoptionBallotNeedsARecoveryQuorumOfFinalHoldersInOneRound(t *testing.T) {
	voter, finalCopy, restartedCopy := consensus.Holding{}, consensus.Holding{IsCopy: true, IsFinal: true}, consensus.Holding{IsCopy: true, IsFinal: true, Integrity: consensus.IntegrityRestarted}
	for _, test := range []struct {
		holdings []consensus.Holding
		rounds   []int
		expected consensus.AdoptionStage
	}{
		{[]consensus.Holding{voter, finalCopy}, []int{2, 2}, consensus.AdoptionNeedsCopies},
		{[]consensus.Holding{finalCopy, finalCopy}, []int{1, 2}, consensus.AdoptionHasCopies},
		{[]consensus.Holding{finalCopy, restartedCopy}, []int{2, 2}, consensus.AdoptionHasCopies},
		{[]consensus.Holding{finalCopy, finalCopy}, []int{2, 2}, consensus.AdoptionIsPrepared},
		{[]consensus.Holding{restartedCopy, restartedCopy, restartedCopy}, []int{2, 2, 2}, consensus.AdoptionIsPrepared},
		{[]consensus.Holding{voter, voter}, []int{1, 2}, consensus.AdoptionIsChosen},
	} {
		quorums := consensus.NewQuorums(3, 1)
		coordinator := consensus.NewCoordinator(quorums.Majority)
		for index, holding := range test.holdings {
			coordinator.HandleReport(model.NodeID(index), consensus.Report{Round: test.rounds[index], Binding: true, Predecessor: newOpenVote(consensus.PreparedBallot, 700), Holding: holding})
		}
		if actual := coordinator.GetAdoptionStage(quorums, 2); actual != test.expected {
			t.Errorf("%+v: stage=%d", test, actual)
		}
	}
}
