package consensus

import (
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Acceptor holds the votes of one committee member. The caller checks
// Guard.Permits before Promise and HandleProposal, and syncs an accepted vote
// before it sends any report that contains it.
type Acceptor struct {
	firstRoundCoordinators int
	instances              map[model.Slot]*instance
	// retired is the highest slot whose vote was dropped. Rounds at or below it are refused.
	retired model.Slot
}

type instance struct {
	vote      model.Vote
	proposals []proposal
}

type proposal struct {
	coordinator model.NodeID
	ballot      model.Ballot
	value       model.Value
}

// NewAcceptor returns an acceptor that holds the votes recovered from its log.
func NewAcceptor(firstRoundCoordinators int, votes []model.Vote) *Acceptor {
	a := &Acceptor{firstRoundCoordinators: firstRoundCoordinators, instances: map[model.Slot]*instance{}}
	for _, vote := range votes {
		a.getInstance(vote.Slot).vote = vote
	}
	return a
}

func (a *Acceptor) getInstance(slot model.Slot) *instance {
	state := a.instances[slot]
	if state == nil {
		state = &instance{vote: model.Vote{Slot: slot}}
		a.instances[slot] = state
	}
	return state
}

// Promise refuses all earlier rounds from now on. It succeeds at most once per
// round, so the report that follows names the round's only coordinator set.
// The promise needs no sync: after a restart, the floor excludes the slot.
func (a *Acceptor) Promise(slot model.Slot, round int) (model.Vote, bool) {
	if slot <= a.retired {
		return model.Vote{}, false
	}
	vote := &a.getInstance(slot).vote
	if vote.Promised >= GetGatheredBallot(round) {
		return model.Vote{}, false
	}
	vote.Promised = GetGatheredBallot(round)
	return *vote, true
}

// HandleProposal accepts value once a majority of the round's coordinators have
// proposed it in ballot. Accepting also promises the next round.
func (a *Acceptor) HandleProposal(slot model.Slot, coordinator model.NodeID, ballot model.Ballot, value model.Value) (model.Vote, bool) {
	if slot <= a.retired {
		return model.Vote{}, false
	}
	state := a.getInstance(slot)
	if ballot < state.vote.Promised {
		return model.Vote{}, false
	}
	matchCount := 1
	for _, other := range state.proposals {
		if other.ballot == ballot && other.coordinator == coordinator {
			return model.Vote{}, false
		}
		if other.ballot == ballot && other.value == value {
			matchCount++
		}
	}
	state.proposals = append(state.proposals, proposal{coordinator, ballot, value})
	round, setSize := GetRound(ballot), CoordinatorsPerRound
	if round == 1 {
		setSize = a.firstRoundCoordinators
	}
	if 2*matchCount <= setSize {
		return model.Vote{}, false
	}
	state.vote = model.Vote{Slot: slot, Promised: GetGatheredBallot(round + 1), Accepted: ballot, Value: value}
	return state.vote, true
}

// ListSlots returns the slots that have a vote, in ascending order.
func (a *Acceptor) ListSlots() []model.Slot { return slices.Sorted(maps.Keys(a.instances)) }

// Retire drops the vote of a slot whose decision is in the caller's history,
// or that is past retention.
func (a *Acceptor) Retire(slot model.Slot) {
	delete(a.instances, slot)
	a.retired = max(a.retired, slot)
}
