package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// cachedStateCount covers the slots from a decision to its application, also on continental links.
const cachedStateCount = 8

// StateCache lets the components of one controller share the decoding of a recent slot. The zero value is ready.
type StateCache [cachedStateCount]struct {
	value model.Value
	state State
}

// DecodeState returns the same as the function DecodeState. c can be nil.
func (c *StateCache) DecodeState(slot model.Slot, value model.Value) State {
	if c == nil {
		return DecodeState(slot, value)
	}
	entry := &c[uint64(slot)%cachedStateCount]
	if entry.state.slot != slot || entry.value != value {
		entry.value, entry.state = value, DecodeState(slot, value)
	}
	return entry.state
}
