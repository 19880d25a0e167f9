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
	preparedSetSize int
	instances       map[model.Slot]*instance
	// retired is the highest slot whose vote was dropped. Rounds at or below it are refused.
	retired model.Slot
	// newestRetired is the newest dropped vote that has an output state.
	newestRetired Predecessor
	// newestBound is the highest slot for which the acceptor has promised or accepted a round.
	newestBound model.Slot
	// supersededEnd is the highest argument of SupersedeBefore.
	supersededEnd model.Slot
	// promisedAdoptionBallot is the highest adoption ballot of the rounds that the acceptor has promised.
	promisedAdoptionBallot model.Ballot
	// recoveryPromise takes no memory per slot, so any number of recovery attempts can stay unfinished.
	recoveryPromise model.RecoveryPromise
}

// instance has a vote without a slot if the slots of one run of recovery share it.
type instance struct {
	vote      model.Vote
	proposals []proposal
}

type proposal struct {
	index  int
	ballot model.Ballot
	value  model.Value
}

// NewAcceptor returns an acceptor that holds the votes recovered from its log.
// preparedSetSize is the number of coordinators of PreparedBallot.
func NewAcceptor(preparedSetSize int, votes []model.Vote) *Acceptor {
	a := &Acceptor{preparedSetSize: preparedSetSize, instances: map[model.Slot]*instance{}}
	for _, vote := range votes {
		if a.getInstance(vote.Slot).vote = vote; IsRecoveryBallot(vote.Promised) {
			a.RaiseRecoveryPromise(model.RecoveryPromise{Ballot: vote.Promised, Through: vote.Slot})
		}
	}
	return a
}

// SetPreparedSetSize sets the number of coordinators of PreparedBallot for the following calls of HandleProposal.
func (a *Acceptor) SetPreparedSetSize(size int) { a.preparedSetSize = size }

// getVote returns a vote without ballots if slot has none.
func (a *Acceptor) getVote(slot model.Slot) (vote model.Vote) {
	if state := a.instances[slot]; state != nil {
		vote = state.vote
	}
	vote.Slot = slot
	return vote
}

// getInstance returns an instance that only slot has.
func (a *Acceptor) getInstance(slot model.Slot) *instance {
	state := a.instances[slot]
	if state == nil || state.vote.Slot != slot {
		state = &instance{vote: a.getVote(slot)}
		a.instances[slot] = state
	}
	if slot <= a.recoveryPromise.Through {
		state.vote.Promised = max(state.vote.Promised, a.recoveryPromise.Ballot)
	}
	return state
}

// Promise refuses all earlier rounds from now on. It succeeds at most once per
// round, so the reports that follow name one coordinator for each index.
// The promise needs no sync: after a restart, the floor excludes the slot.
func (a *Acceptor) Promise(slot model.Slot, round int) (model.Vote, bool) {
	if slot <= a.retired {
		return model.Vote{}, false
	}
	vote := &a.getInstance(slot).vote
	if vote.Promised >= GetGatheredBallot(round) || vote.IsAdopted {
		return model.Vote{}, false
	}
	vote.Promised, a.newestBound = GetGatheredBallot(round), max(a.newestBound, slot)
	a.promisedAdoptionBallot = max(a.promisedAdoptionBallot, GetAdoptionBallot(slot, round))
	return *vote, true
}

// HandleProposal accepts value once a majority of the ballot's coordinator
// indexes have proposed it. Accepting also promises the next round.
func (a *Acceptor) HandleProposal(slot model.Slot, index int, ballot model.Ballot, value model.Value) (model.Vote, bool) {
	setSize := CoordinatorsPerRound
	if ballot == PreparedBallot {
		setSize = a.preparedSetSize
	}
	if slot <= a.retired || index >= setSize {
		return model.Vote{}, false
	}
	state, matchCount := a.getInstance(slot), 1
	for _, other := range state.proposals {
		if other.ballot == ballot && other.index == index {
			return model.Vote{}, false
		}
		if other.ballot == ballot && other.value == value {
			matchCount++
		}
	}
	state.proposals = append(state.proposals, proposal{index, ballot, value})
	if 2*matchCount <= setSize {
		return model.Vote{}, false
	}
	return a.Accept(slot, ballot, value)
}

// SelectSplitProposal returns one of the proposals of a gathered ballot if its coordinators have all proposed different values.
// Each of them follows a quorum of promises, so a later round may propose it unless a vote forces another. Every acceptor selects the same.
// Otherwise the result is the zero value.
func (a *Acceptor) SelectSplitProposal(slot model.Slot, ballot model.Ballot) (selected Predecessor) {
	var values []model.Value
	if state := a.instances[slot]; state != nil && ballot != PreparedBallot {
		for _, proposed := range state.proposals {
			if proposed.ballot == ballot {
				values = appendUnique(values, proposed.value)
				selected.Merge(newPredecessor(model.Vote{Slot: slot, Accepted: ballot, Value: proposed.value}))
			}
		}
	}
	if len(values) < CoordinatorsPerRound {
		return Predecessor{}
	}
	return selected
}

// Accept votes for the one value of ballot: a majority of its coordinators has proposed it, or another acceptor has accepted it.
func (a *Acceptor) Accept(slot model.Slot, ballot model.Ballot, value model.Value) (model.Vote, bool) {
	if slot <= a.retired || ballot < a.getInstance(slot).vote.Promised || a.instances[slot].vote.IsAdopted {
		return model.Vote{}, false
	}
	vote := model.Vote{Slot: slot, Promised: GetGatheredBallot(GetRound(ballot) + 1), Accepted: ballot, Value: value}
	vote.Evidence = inheritEvidence(a.instances[slot].vote, value)
	a.instances[slot].vote, a.newestBound = vote, max(a.newestBound, slot)
	return vote, true
}

// SupersedeBefore makes every further vote in a slot before slot late, as a promise for slot does.
func (a *Acceptor) SupersedeBefore(slot model.Slot) {
	a.newestBound, a.supersededEnd = max(a.newestBound, slot), max(a.supersededEnd, slot)
}

// PrecedesSlotsUntil reports whether every promise for a slot after slot and before end will
// report a vote that the acceptor casts in slot now. That can hold although the vote is late.
func (a *Acceptor) PrecedesSlotsUntil(slot, end model.Slot) bool {
	for later := slot + 1; later < end; later++ {
		if a.getVote(later).Promised != 0 {
			return false
		}
	}
	return a.supersededEnd <= slot
}

// RecordImpliedSlots directly follows a vote in slot whose stride refuses the slots before end. It returns that
// vote, with evidence for recovery if the vote precedes them.
func (a *Acceptor) RecordImpliedSlots(slot, end model.Slot) model.Vote {
	vote := &a.getInstance(slot).vote
	if IsRoundBallot(vote.Accepted) && a.PrecedesSlotsUntil(slot, end) {
		vote.Evidence.ImpliedCount = uint8(end - slot - 1)
	}
	return *vote
}

// IsLate reports whether a later slot may have been built without a vote that the acceptor casts in slot now.
func (a *Acceptor) IsLate(slot model.Slot) bool { return a.newestBound > slot }

// GetPredecessor returns the acceptor's newest vote before slot that has an output state.
func (a *Acceptor) GetPredecessor(slot model.Slot) (newest Predecessor) {
	if a.newestRetired.Slot < slot {
		newest = a.newestRetired
	}
	for earlier := range a.instances {
		if earlier < slot {
			newest.Merge(newPredecessor(a.getVote(earlier)))
		}
	}
	return newest
}

// HasAccepted reports whether the acceptor holds a vote, or a copy of one, for slot.
func (a *Acceptor) HasAccepted(slot model.Slot) bool { return a.getVote(slot).Accepted != 0 }

// ListSlots returns the slots that have a vote or a promise of a round, in ascending order.
func (a *Acceptor) ListSlots() []model.Slot { return slices.Sorted(maps.Keys(a.instances)) }

// CountSlots returns the length of ListSlots.
func (a *Acceptor) CountSlots() int { return len(a.instances) }

// Retire drops a slot whose decision is in the caller's history, that has no vote, or that is past retention.
func (a *Acceptor) Retire(slot model.Slot) {
	a.newestRetired.Merge(newPredecessor(a.getInstance(slot).vote))
	delete(a.instances, slot)
	a.retired = max(a.retired, slot)
}
