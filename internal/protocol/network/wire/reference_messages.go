package wire

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// Reference asks the sender of a delta for the value of the decided Slot, or is the reply.
type Reference struct {
	StateReference
	IsReply bool
}

func (m *Reference) code(c *coder) {
	c.codeFlags(&m.IsReply)
	if c.codeSlot(&m.Slot); m.IsReply {
		c.codeValue(&m.Value)
	}
}

// UnresolvedDelta stands for a received message whose value is a delta against one that the receiver lacks.
// It cannot be sent.
type UnresolvedDelta struct {
	ReferenceSlot model.Slot
	kind          kind
	// decoder is at the start of a copy of the message's body.
	decoder coder
}

func (*UnresolvedDelta) code(c *coder) { c.require(false) }

// Resolve returns the message, or false if it is malformed or still needs an unknown state.
func (m *UnresolvedDelta) Resolve() (Message, bool) {
	decoder, message := m.decoder, messageTypes[m.kind].create()
	message.code(&decoder)
	return message, !decoder.hasFailed && decoder.missingSlot == 0
}
