package sim

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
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
	current, previous map[voteKey]model.Value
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
		a.current = map[voteKey]model.Value{}
	}
	a.current[key] = vote.Value
	return earlier, !isKnown || earlier == vote.Value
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
