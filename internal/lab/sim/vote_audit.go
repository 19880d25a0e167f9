package sim

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// voteMemorySlots is how long the audit remembers a vote, at least.
const voteMemorySlots = 1024

type voteKey struct {
	acceptor model.NodeID
	slot     model.Slot
	ballot   model.Ballot
}

// voteAudit remembers what each acceptor accepted, independently of its disk.
type voteAudit struct {
	current, previous map[voteKey]model.Vote
}

// add returns the earlier value and false if the vote contradicts an earlier one.
func (a *voteAudit) add(acceptor model.NodeID, vote model.Vote) (model.Value, bool) {
	if vote.Accepted == 0 {
		return model.Value{}, true
	}
	key := voteKey{acceptor, vote.Slot, vote.Accepted}
	earlier, isKnown := a.current[key]
	if !isKnown {
		earlier, isKnown = a.previous[key]
	}
	if a.current == nil {
		a.current = map[voteKey]model.Vote{}
	}
	vote.IsAdopted = vote.IsAdopted && (!isKnown || earlier.IsAdopted)
	a.current[key] = vote
	return earlier.Value, !isKnown || earlier.Value == vote.Value
}

// hasVotedInRound reports whether acceptor has cast a vote of its own for proposal, in the ballot of a round.
func (a *voteAudit) hasVotedInRound(acceptor model.NodeID, slot model.Slot, proposal model.Proposal) bool {
	for _, votes := range []map[voteKey]model.Vote{a.current, a.previous} {
		for key, vote := range votes {
			isOwnVote := key.acceptor == acceptor && key.slot == slot && !vote.IsAdopted
			if isOwnVote && consensus.IsRoundBallot(key.ballot) && vote.Value.Proposal == proposal {
				return true
			}
		}
	}
	return false
}

func (a *voteAudit) expireVotes(slot model.Slot) {
	if slot%voteMemorySlots == 0 {
		clear(a.previous)
		a.current, a.previous = a.previous, a.current
	}
}

func (s *shard) auditVotes(host *controller, votes []model.Vote) {
	for _, vote := range votes {
		if earlier, isConsistent := s.votes.add(host.id, vote); !isConsistent {
			s.failRun("acceptor=%d voted twice in slot=%d ballot=%d: %+v, then %+v", host.id, vote.Slot, vote.Accepted, earlier, vote.Value)
		}
	}
}
