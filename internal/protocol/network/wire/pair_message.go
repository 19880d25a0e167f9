package wire

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// PairStage is how far an addressee has come with the value of a PairVote.
type PairStage = int

// Stages of a PairVote.
const (
	// PairAccepted states that a majority of the coordinators has proposed the value.
	PairAccepted PairStage = iota
	// PairSynced also states that the sender's vote for it is synced and not late.
	PairSynced
	// PairUnmatched states that the value has missed that majority, and that the sender has opened round 2.
	PairUnmatched
)

// PairVote passes a value of the prepared ballot from an addressee of the coordinators to its partner.
type PairVote struct {
	Slot     model.Slot
	Hops     uint8
	Stage    PairStage
	Value    model.Value
	IsSteady bool
}

func (m *PairVote) code(c *coder) {
	c.codeIndexAndFlags(&m.Stage, &m.IsSteady)
	c.require(m.Stage <= PairUnmatched)
	c.codeSlotAndHops(&m.Slot, &m.Hops)
	c.codeVotedValue(m.Slot, &m.Value, m.IsSteady)
}
