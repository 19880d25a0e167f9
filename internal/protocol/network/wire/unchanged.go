package wire

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// The value of a steady slot usually equals that of the reference. A message then carries only the reference's age:
// the message's slot minus that of the reference. See journal/steady-bytes.md.

// GetSteadySlot returns the slot of a proposal, a vote or a decision, and whether the message states that this slot is steady.
func GetSteadySlot(message Message) (slot model.Slot, isSteady bool) {
	switch m := message.(type) {
	case *Propose:
		return m.Slot, m.IsSteady
	case *PairVote:
		return m.Slot, m.IsSteady
	case *Report:
		return m.Slot, m.IsSteady
	case *Decide:
		return m.Slot, m.IsSteady
	default:
		return 0, false
	}
}

// getUnchangedAge returns the age of the reference at slot, or 0 unless the reference can replace value.
func (c *coder) getUnchangedAge(slot model.Slot, value *model.Value) int {
	reference := c.reference.selectFor(value.Output.Encoded)
	if age := slot - reference.Slot; reference.Slot != 0 && age > 0 && age <= MaxIndex && reference.Value == *value {
		return int(age)
	}
	return 0
}

// resolveReference returns the decided value of slot. It sets c.missingSlot if the receiver must fetch that.
func (c *coder) resolveReference(slot model.Slot) (value model.Value, isKnown bool) {
	if c.require(slot > 0); c.findValue == nil {
		return model.Value{}, false
	}
	if value, isKnown = c.findValue(slot); !isKnown {
		c.missingSlot = slot
	}
	return value, isKnown
}

// codeVotedValue codes the value of a proposal or a vote. If isSteady, the reference's age precedes it, and replaces it unless that is 0.
func (c *coder) codeVotedValue(slot model.Slot, value *model.Value, isSteady bool) {
	age := 0
	if isSteady {
		age = c.getUnchangedAge(slot, value)
		codeUnsigned(c, &age, MaxIndex)
	}
	if age == 0 {
		c.codeValue(value)
	} else if c.isDecoding {
		*value, _ = c.resolveReference(slot - model.Slot(age))
	}
}

// newSteadyDecide returns the decision of a steady slot without a fault.
func newSteadyDecide(slot model.Slot, hops uint8, value model.Value) Decide {
	return Decide{Slot: slot, Hops: hops, Value: value, Round: 2, IsTimely: true, IsSteady: true}
}

// codeUnchangedDecide codes the short layout of a Decide, and reports false if m does not have that:
//
//	varint(reference's age * 4 + has empty verdict * 2 + 1), slot and hops
//
// Bit 0 of the long layout is 0. The flag stands for a further message, the empty verdict of the same slot.
func (c *coder) codeUnchangedDecide(m *Decide) (isUnchanged bool) {
	age := c.getUnchangedAge(m.Slot, &m.Value)
	if isUnchanged = age > 0 && *m == newSteadyDecide(m.Slot, m.Hops, m.Value); c.isDecoding {
		isUnchanged = len(c.buffer) > 0 && c.buffer[0]&1 != 0
	}
	if !isUnchanged {
		return false
	}
	verdict, isVerdictNext := c.nextMessage.(*Verdict)
	c.includesNext = isVerdictNext && verdict.Slot == m.Slot && verdict.isEmpty()
	c.codeIndexAndFlags(&age, &isUnchanged, &c.includesNext)
	if c.codeSlotAndHops(&m.Slot, &m.Hops); c.isDecoding {
		c.require(age > 0)
		value, _ := c.resolveReference(m.Slot - model.Slot(age))
		*m, c.nextMessage = newSteadyDecide(m.Slot, m.Hops, value), &Verdict{Slot: m.Slot}
	}
	return true
}

// isEmpty reports whether the verdict states nothing but its slot.
func (m *Verdict) isEmpty() bool {
	hasFlag := m.ToHead || m.FollowsCertificate || m.FollowsLateCertificate || m.IsUrgent
	return !hasFlag && m.Certificate.Anchor == 0 && len(m.Totals) == 0
}
