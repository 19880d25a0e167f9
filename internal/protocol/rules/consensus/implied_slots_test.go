package consensus

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestLateVotePrecedesOnlySlotsWithoutAPromiseOrRead(t *testing.T) {
	acceptor := NewAcceptor(CoordinatorsPerRound, nil)
	acceptor.Promise(10, 1)
	testutil.RequireEqual(t, "vote precedes slot 9", acceptor.PrecedesSlotsUntil(8, 10), true)
	testutil.RequireEqual(t, "vote precedes slots 9 to 11", acceptor.PrecedesSlotsUntil(8, 12), false)
	acceptor.SupersedeBefore(10)
	testutil.RequireEqual(t, "vote precedes slot 9 after a read", acceptor.PrecedesSlotsUntil(8, 10), false)
}

func TestDecisionImpliesSlotsOnlyWithAQuorumOfPrecedingVotes(t *testing.T) {
	coordinator := NewCoordinator(2)
	for id, report := range []Report{{}, {IsLate: true}, {IsLate: true, PrecedesImplied: true}} {
		report.Accepted = PreparedBallot
		coordinator.HandleReport(model.NodeID(id), report)
		testutil.RequireEqual(t, "implies slots", coordinator.ImpliesSlots(), id == 2)
	}
}

func TestRecoveryRefusesImpliedSlotsOnlyWithAMajorityOfPrecedingVotesInOneBallot(t *testing.T) {
	const slot, end = 8, 12
	castVote := func(ballot model.Ballot, promisedSlot model.Slot) model.Vote {
		acceptor := NewAcceptor(CoordinatorsPerRound, nil)
		acceptor.Promise(promisedSlot, 1)
		acceptor.Accept(slot, ballot, model.Value{})
		return acceptor.RecordImpliedSlots(slot, end)
	}
	copied := castVote(PreparedBallot, end)
	copied.IsAdopted = true
	for name, test := range map[string]struct {
		second        model.Vote
		expectedCount int
	}{
		"preceding vote":       {castVote(PreparedBallot, end), end - slot},
		"vote after a promise": {castVote(PreparedBallot, end-1), 1},
		"other ballot":         {castVote(PreparedBallot+1, end), 1},
		"copy":                 {copied, 0},
	} {
		tracker := newChosenTracker(2)
		tracker.countVote(castVote(PreparedBallot, end))
		tracker.countVote(test.second)
		testutil.RequireEqual(t, name+": closed slots", len(tracker.ListChosen()), test.expectedCount)
	}
}
