package wire

import (
	"math"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/succession"
)

// SuccessionStep selects the meaning of a Succession. The values are part of the format.
type SuccessionStep uint8

const (
	// StepCheck asks an acceptor of the old or the new committee whether it is ready for the successor, and StepChecked says that it is.
	StepCheck SuccessionStep = iota
	StepChecked
	// StepRequest and StepReply are those of package succession.
	StepRequest
	StepReply
	// StepChosen states the choice.
	StepChosen
)

// Succession is any message about the end of Term.
type Succession struct {
	Step SuccessionStep
	Term model.TermID
	// Request is set in all steps but StepReply. Only StepRequest uses its Phase.
	Request succession.Request
	Reply   succession.Reply
}

func (m *Succession) code(c *coder) {
	codeUnsigned(c, &m.Step, uint64(StepChosen))
	codeUnsigned(c, &m.Term, math.MaxUint32)
	if m.Step != StepReply {
		codeUnsigned(c, &m.Request.Phase, uint64(succession.PhaseAccept))
		codeUnsigned(c, &m.Request.Ballot, math.MaxUint64)
		c.codeSuccessor(&m.Request.Successor)
		return
	}
	codeUnsigned(c, &m.Reply.Phase, uint64(succession.PhaseAccept))
	codeUnsigned(c, &m.Reply.Ballot, math.MaxUint64)
	c.codeSeal(&m.Reply.Seal)
	c.codeSlot(&m.Reply.SealedFrom)
	c.codeFlags(&m.Reply.IsRestarted)
}

func (c *coder) codeSuccessor(successor *model.Successor) {
	codeUnsigned(c, &successor.Epoch, math.MaxUint32)
	codeUnsigned(c, &successor.Hash, math.MaxUint64)
	c.codeSlot(&successor.StartSlot)
	c.require(successor.Epoch > 1 && successor.Hash != 0)
}

// codeSeal codes a seal that is present.
func (c *coder) codeSeal(seal *model.Seal) {
	codeUnsigned(c, &seal.Term, math.MaxUint32)
	codeUnsigned(c, &seal.Promised, math.MaxUint64)
	codeUnsigned(c, &seal.Accepted, math.MaxUint64)
	c.codeSuccessor(&seal.Successor)
}
