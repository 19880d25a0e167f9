package consensus

import (
	"cmp"
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// DecidedBallot is the Ballot of a Predecessor that is known to be decided.
const DecidedBallot model.Ballot = math.MaxUint64

// Predecessor is the value from which a later slot's output state derives. Slots are
// independent instances, so a promise carries the acceptor's newest earlier vote: any quorum
// then shows each earlier value that a quorum accepted in time. The zero value is "none".
type Predecessor struct {
	Slot   model.Slot
	Ballot model.Ballot
	Value  model.Value
	// Applied is zero unless its slot is later than Slot.
	Applied AppliedOutput
}

// AppliedOutput is an output that a controller had applied before its start. The rest of its slot's output state is not known.
type AppliedOutput struct {
	Slot      model.Slot
	Kilowatts uint32
}

// GetVote returns p without Applied.
func (p Predecessor) GetVote() Predecessor {
	p.Applied = AppliedOutput{}
	return p
}

// IsOverruled reports whether p is a vote for a setpoint in slot, which has decided otherwise.
func (p Predecessor) IsOverruled(slot model.Slot, decided model.Proposal) bool {
	return p.Slot == slot && p.Value.Present && p.Value.Proposal != decided
}

func newPredecessor(vote model.Vote) Predecessor {
	if vote.Accepted == 0 || !vote.Value.Output.Present {
		return Predecessor{}
	}
	return Predecessor{Slot: vote.Slot, Ballot: vote.Accepted, Value: vote.Value}
}

// Merge keeps the newer vote and the newer applied output. The order is total, so that coordinators with the same reports agree.
func (p *Predecessor) Merge(other Predecessor) {
	a, b := &other.Value, &p.Value
	order := cmp.Or(cmp.Compare(other.Slot, p.Slot), cmp.Compare(other.Ballot, p.Ballot), cmp.Compare(a.Output.Kilowatts, b.Output.Kilowatts),
		cmp.Compare(a.Kilowatts, b.Kilowatts), cmp.Compare(a.Proposer, b.Proposer), cmp.Compare(a.Roster, b.Roster), cmp.Compare(a.Output.Encoded, b.Output.Encoded),
		cmp.Compare(a.Epoch.Hash, b.Epoch.Hash), cmp.Compare(a.Epoch.Since, b.Epoch.Since))
	applied := p.Applied
	if cmp.Or(cmp.Compare(other.Applied.Slot, applied.Slot), cmp.Compare(other.Applied.Kilowatts, applied.Kilowatts)) > 0 {
		applied = other.Applied
	}
	if order > 0 {
		*p = other
	}
	if p.Applied = applied; applied.Slot <= p.Slot {
		p.Applied = AppliedOutput{}
	}
}
