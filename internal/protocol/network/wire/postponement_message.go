package wire

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// Postponement states that no certificate of Slot acts early. With ToHead, it states that only for the certifier with Index.
type Postponement struct {
	Slot   model.Slot
	ToHead bool
	Index  int
}

func (m *Postponement) code(c *coder) {
	c.codeFlags(&m.ToHead)
	if c.codeSlot(&m.Slot); m.ToHead {
		codeUnsigned(c, &m.Index, MaxIndex)
	}
}
