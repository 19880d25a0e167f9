package wire

import (
	"github.com/mistral-grid/gridpact/internal/protocol/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// MaxTotals bounds the Totals in one message.
const MaxTotals = 3

// Ack is a statement about the sender, or about its subtree in the layout that Anchor decided.
type Ack struct {
	Anchor     model.Slot
	ForSubtree bool
	knowledge.Statement
}

func (m *Ack) code(c *coder) {
	hasSets := len(m.Missing)+len(m.WeakToggles)+len(m.Returning) > 0
	c.codeFlags(&m.ForSubtree, &m.Counts.Complete, &hasSets)
	c.codeSlot(&m.Anchor)
	c.codeLevels(&m.Levels)
	c.codeCounts(&m.Counts)
	if hasSets {
		codeSet(c, &m.Missing)
		codeSet(c, &m.WeakToggles)
		codeSet(c, &m.Returning)
	}
}

// Total is the cluster-wide cost of one slot.
type Total struct {
	Slot   model.Slot
	Counts model.Counts
}

func (c *coder) codeTotals(totals *[]Total) {
	codeList(c, totals, MaxTotals, func(total *Total) {
		c.codeFlags(&total.Counts.Complete)
		c.codeSlot(&total.Slot)
		c.codeCounts(&total.Counts)
	})
}

// Certificate states that every controller but the excluded acknowledged Levels.
// The excluded are those unlisted in the anchor's roster, less Present.
type Certificate struct {
	Anchor model.Slot
	// ActSlot is the slot at whose start the marks take effect on the output.
	ActSlot model.Slot
	Levels  knowledge.Levels
	Present roster.Set
	Totals  []Total
}

// IsDeferred reports whether the marks take effect later than at the end of the anchor's slot.
func (m *Certificate) IsDeferred() bool { return m.ActSlot > m.Anchor+1 }

func (m *Certificate) code(c *coder) {
	c.codeSlot(&m.Anchor)
	c.codeSlot(&m.ActSlot)
	c.codeLevels(&m.Levels)
	codeSet(c, &m.Present)
	c.codeTotals(&m.Totals)
}

// Totals passes the totals that no certificate carried to the next certifiers.
type Totals struct{ Totals []Total }

func (m *Totals) code(c *coder) { c.codeTotals(&m.Totals) }

// RosterList carries a whole roster: a certifier's draft for the coordinators, or the reply to a Pull.
type RosterList struct {
	// Slot is the slot for which the roster is drafted, or in which it was decided.
	Slot model.Slot
	// Rank is 0 in a reply. Coordinators propose the draft of the highest rank.
	Rank   uint8
	Roster roster.Roster
}

func (m *RosterList) code(c *coder) {
	c.codeSlot(&m.Slot)
	c.codeByte(&m.Rank)
	c.codeRoster(&m.Roster)
}
