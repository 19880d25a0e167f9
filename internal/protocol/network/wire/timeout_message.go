package wire

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// Timeout tells a certifier of Anchor that the controllers in IDs were silent for longer than the pause allowance in an earlier round.
type Timeout struct {
	Anchor model.Slot
	IDs    roster.Set
}

func (m *Timeout) code(c *coder) {
	c.codeSlot(&m.Anchor)
	c.codeMembers(&m.IDs)
}
