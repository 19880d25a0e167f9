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
// Ballot 0 marks an output that was applied, of which only the kilowatts are known. Any vote of its slot is newer.
type Predecessor struct {
	Slot   model.Slot
	Ballot model.Ballot
	Value  model.Value
}

func newPredecessor(vote model.Vote) Predecessor {
	if vote.Accepted == 0 || !vote.Value.Output.Present {
		return Predecessor{}
	}
	return Predecessor{vote.Slot, vote.Accepted, vote.Value}
}

// Merge keeps the newer of the two. The order is total, so that coordinators with the same reports agree.
func (p *Predecessor) Merge(other Predecessor) {
	a, b := &other.Value, &p.Value
	order := cmp.Or(cmp.Compare(other.Slot, p.Slot), cmp.Compare(other.Ballot, p.Ballot), cmp.Compare(a.Output.Kilowatts, b.Output.Kilowatts),
		cmp.Compare(a.Kilowatts, b.Kilowatts), cmp.Compare(a.Proposer, b.Proposer), cmp.Compare(a.Roster, b.Roster), cmp.Compare(a.Output.Encoded, b.Output.Encoded),
		cmp.Compare(a.Epoch.Hash, b.Epoch.Hash), cmp.Compare(a.Epoch.Since, b.Epoch.Since))
	if order > 0 {
		*p = other
	}
}
