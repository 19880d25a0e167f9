package consensus_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// listAmbiguousPromises returns two promises that show value in ballots 1, 3 and 4, and nothing about ballot 2.
func listAmbiguousPromises(value model.Value) []consensus.Run {
	return []consensus.Run{
		{Count: 1, Accepted: 1, Value: value, IsAdopted: true},
		{Count: 1, Accepted: 4, Value: value, IsAdopted: true, Evidence: model.VoteEvidence{EarlierBallots: 1 << 3}},
	}
}

// The ambiguous promises have one outcome only because this search allows one old disk.
func TestExploreStoredVotesClosesAllButTheAmbiguousPromises(t *testing.T) {
	t.Parallel()
	config := storedVoteConfig{acceptorCount: 3, absentCount: 1, lastReadableBallot: 4, hasAdoption: true, hasRecovery: true}
	for _, promises := range listUnprovenGroups(t, config) {
		if !slices.Equal(promises, listAmbiguousPromises(promises[0].Value)) {
			t.Errorf("promises=%+v leave the slot pending, expected a chosen value", promises)
		}
	}
}

// scriptedRound is a round with a prepare phase. Its coordinator proposes value unless the promises force another.
type scriptedRound struct {
	promisers, voters []model.NodeID
	value             model.Value
}

// runScriptedRounds lets acceptor 2 vote for prepared in ballot 1, and runs rounds from round 1 on. It returns
// the votes by acceptor and ballot, and the value that the last round chooses.
func runScriptedRounds(t *testing.T, prepared model.Value, rounds []scriptedRound) ([3][6]model.Vote, model.Value) {
	var votes [3][6]model.Vote
	var acceptors [3]*consensus.Acceptor
	for id := range acceptors {
		acceptors[id] = consensus.NewAcceptor(consensus.CoordinatorsPerRound, nil)
	}
	votes[2][1], _ = acceptors[2].Accept(exploredSlot, consensus.PreparedBallot, prepared)
	learner := consensus.NewCoordinator(2)
	for index, script := range rounds {
		round, coordinator := index+1, consensus.NewCoordinator(2)
		ballot := consensus.GetGatheredBallot(round)
		for _, id := range script.promisers {
			vote, hasPromised := acceptors[id].Promise(exploredSlot, round)
			if !hasPromised {
				// A vote of the previous round is also the promise.
				vote = votes[id][slices.IndexFunc(votes[id][:], func(v model.Vote) bool { return v.Promised == ballot })]
			}
			coordinator.HandleReport(id, consensus.Report{Round: round, Binding: true, Accepted: vote.Accepted, Value: vote.Value})
		}
		value, _, isReady := coordinator.Propose(round, func() (model.Value, bool) { return script.value, true })
		for _, id := range script.voters {
			vote, hasVoted := acceptors[id].Accept(exploredSlot, ballot, value)
			testutil.RequireEqual(t, "isReady && hasVoted", isReady && hasVoted, true)
			votes[id][ballot] = vote
			learner.HandleReport(id, consensus.Report{Accepted: ballot, Value: value})
		}
	}
	chosen, _, isChosen := learner.GetChosen()
	testutil.RequireEqual(t, "isChosen", isChosen, true)
	return votes, chosen
}

// In both runs, acceptor 2 stays absent, acceptor 0 returns without a vote, and acceptor 1 with that of ballot 3.
func TestAmbiguousPromisesFollowTwoDifferentDecisions(t *testing.T) {
	other, copied := exploredValues[0], exploredValues[1]
	for expected, lastPromisers := range map[model.Value][]model.NodeID{copied: {1, 2}, other: {0, 2}} {
		votes, chosen := runScriptedRounds(t, copied, []scriptedRound{
			{promisers: []model.NodeID{0, 1}, voters: []model.NodeID{0}, value: other},
			{promisers: []model.NodeID{1, 2}, voters: []model.NodeID{1}},
			{promisers: []model.NodeID{1, 2}, voters: []model.NodeID{1}},
			{promisers: lastPromisers, voters: []model.NodeID{0, 2}},
		})
		testutil.RequireEqual(t, "chosen", chosen, expected)
		var promises []consensus.Run
		for _, disk := range []struct{ stored, adopted model.Vote }{{adopted: votes[2][1]}, {votes[1][3], votes[1][4]}} {
			acceptor := consensus.NewAcceptor(consensus.CoordinatorsPerRound, []model.Vote{disk.stored})
			acceptor.Adopt(consensus.Predecessor{Slot: exploredSlot, Ballot: disk.adopted.Accepted, Value: disk.adopted.Value}, false)
			runs, _ := acceptor.PrepareRange(exploredSlot, 1, recoveryBallot1)
			promises = append(promises, runs...)
		}
		if !slices.Equal(promises, listAmbiguousPromises(copied)) {
			t.Errorf("chosen=%+v: promises=%+v, expected %+v", chosen, promises, listAmbiguousPromises(copied))
		}
	}
}
