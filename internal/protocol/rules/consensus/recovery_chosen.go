package consensus

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Without a recovery quorum, a leader can still prove from the stored votes that a setpoint is chosen. A lost disk
// removes votes but adds none, so each proof holds whatever the integrity of the repliers. There are three:
//
//  1. One replier holds a copy of the decision.
//  2. A majority has voted in one recovery ballot while intact. That is a quorum of the accept phase.
//  3. A majority has voted within consecutive round ballots that all have the setpoint. The promises of any higher
//     ballot include one of those votes, and no ballot between has another setpoint. An adopted copy proves that some
//     acceptor has synced a vote in its ballot. That unknown voter counts if it cannot be an identified one.
//
// A majority that has voted in one round ballot before promising the slots that its stride implies also proves those to be refused.

// maxEvidenceBallot is the highest ballot that fits in model.VoteEvidence.EarlierBallots.
const maxEvidenceBallot = 63

// inheritEvidence returns the evidence of a vote for value that replaces previous.
func inheritEvidence(previous model.Vote, value model.Value) (evidence model.VoteEvidence) {
	if previous.Accepted == 0 || previous.Value.Proposal != value.Proposal {
		return evidence
	}
	evidence.EarlierBallots = previous.Evidence.EarlierBallots
	if !previous.IsAdopted && previous.Accepted <= maxEvidenceBallot {
		evidence.EarlierBallots |= 1 << previous.Accepted
	}
	return evidence
}

type slotProposal struct {
	slot     model.Slot
	proposal model.Proposal
}

// proposalTally counts the reported votes for one setpoint of one slot.
type proposalTally struct {
	// voters has a key for each ballot that is known to have the setpoint. It holds the reply indexes of the votes that count.
	voters map[model.Ballot][]int
	// evidenceEnds holds the result of getEvidenceEnd for each reply index.
	evidenceEnds []model.Ballot
	// implyingCounts counts, for each ballot, the votes that precede their implied slots.
	implyingCounts map[model.Ballot]int
}

// getEvidenceEnd returns the highest ballot up to which vote lists all of its acceptor's votes, within any sequence of
// consecutive ballots with one setpoint in which it lists one. An old disk can hide votes only in higher ballots.
// The result is 0 for a vote with model.UnlistedBallots.
func getEvidenceEnd(vote model.Vote) model.Ballot {
	switch {
	case vote.Evidence.EarlierBallots&model.UnlistedBallots != 0:
		return 0
	case vote.Evidence.WasIntact:
		// No round vote follows a vote in a recovery ballot.
		return maxEvidenceBallot
	case !vote.IsAdopted && IsRoundBallot(vote.Accepted):
		return min(vote.Accepted, maxEvidenceBallot)
	default:
		return model.Ballot(bits.Len64(vote.Evidence.EarlierBallots >> 1))
	}
}

func (t *proposalTally) addVote(vote model.Vote) {
	replyIndex := len(t.evidenceEnds)
	for earlier := vote.Evidence.EarlierBallots &^ model.UnlistedBallots; earlier != 0; earlier &= earlier - 1 {
		ballot := model.Ballot(bits.TrailingZeros64(earlier))
		t.voters[ballot] = append(t.voters[ballot], replyIndex)
	}
	voters := t.voters[vote.Accepted]
	// A copy ignores promises, so it shows only the setpoint of its ballot.
	if !vote.IsAdopted && (IsRoundBallot(vote.Accepted) || vote.Evidence.WasIntact) {
		voters = append(voters, replyIndex)
	}
	t.voters[vote.Accepted] = voters
	t.evidenceEnds = append(t.evidenceEnds, getEvidenceEnd(vote))
}

// countUnknownVoters returns how many acceptors other than voters must have voted in copiedBallots. Those are the
// ballots of one sequence that only copies show, in ascending order.
func (t *proposalTally) countUnknownVoters(voters map[int]bool, copiedBallots []model.Ballot) int {
	if len(copiedBallots) == 0 {
		return 0
	}
	count, requiredEnd := 1, copiedBallots[0]
	// Round 1 has two ballots, and an acceptor votes once per round. Its later votes in the sequence list that vote.
	if firstRoundCount, _ := slices.BinarySearch(copiedBallots, GetGatheredBallot(2)); firstRoundCount > 0 {
		count, requiredEnd = firstRoundCount, PreparedBallot
	}
	for voter := range voters {
		if t.evidenceEnds[voter] < requiredEnd {
			return 0
		}
	}
	return count
}

// hasMajority reports whether one recovery ballot, or one sequence of consecutive round ballots, has majority voters.
func (t *proposalTally) hasMajority(majority int) bool {
	const maxUnknownVoters = 2
	if len(t.evidenceEnds)+maxUnknownVoters < majority {
		return false
	}
	voters := map[int]bool{}
	var copiedBallots []model.Ballot
	for _, ballot := range slices.Sorted(maps.Keys(t.voters)) {
		if _, hasPrevious := t.voters[ballot-1]; !hasPrevious || !IsRoundBallot(ballot) {
			clear(voters)
			copiedBallots = nil
		}
		if len(t.voters[ballot]) == 0 && ballot <= maxEvidenceBallot {
			copiedBallots = append(copiedBallots, ballot)
		}
		for _, voter := range t.voters[ballot] {
			voters[voter] = true
		}
		if len(voters)+t.countUnknownVoters(voters, copiedBallots) >= majority {
			return true
		}
	}
	return false
}

// chosenTracker finds the setpoints that the promises of one attempt prove to be chosen.
type chosenTracker struct {
	majority int
	tallies  map[slotProposal]*proposalTally
	chosen   map[model.Slot]model.Vote
}

func newChosenTracker(majority int) chosenTracker {
	return chosenTracker{majority: majority, tallies: map[slotProposal]*proposalTally{}, chosen: map[model.Slot]model.Vote{}}
}

// countVote records a reported vote. The caller passes at most one per acceptor and slot.
func (t *chosenTracker) countVote(vote model.Vote) {
	if vote.Accepted == 0 {
		return
	}
	key := slotProposal{vote.Slot, vote.Value.Proposal}
	tally := t.tallies[key]
	if tally == nil {
		tally = &proposalTally{voters: map[model.Ballot][]int{}, implyingCounts: map[model.Ballot]int{}}
		t.tallies[key] = tally
	}
	if tally.addVote(vote); vote.Accepted == DecidedBallot || tally.hasMajority(t.majority) {
		t.chosen[vote.Slot] = vote
	}
	if vote.IsAdopted || vote.Evidence.ImpliedCount == 0 {
		return
	}
	if tally.implyingCounts[vote.Accepted]++; tally.implyingCounts[vote.Accepted] >= t.majority {
		for implied := vote.Slot + 1; implied <= vote.Slot+model.Slot(vote.Evidence.ImpliedCount); implied++ {
			t.chosen[implied] = model.Vote{Slot: implied}
		}
	}
}

// ListChosen returns, newest first, one vote for each slot whose setpoint is proven to be chosen.
// Those slots close even while too few acceptors are up to close the others.
func (t *chosenTracker) ListChosen() []model.Vote {
	return slices.SortedFunc(maps.Values(t.chosen), func(a, b model.Vote) int { return cmp.Compare(b.Slot, a.Slot) })
}
