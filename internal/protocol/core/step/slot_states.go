package step

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type slotState[T any] struct {
	slot  model.Slot
	state *T
}

// SlotStates holds a component's state for each of the active slots. The zero value is empty.
type SlotStates[T any] struct{ states []slotState[T] }

// Find returns nil if slot has no state.
func (s *SlotStates[T]) Find(slot model.Slot) *T {
	for _, entry := range slices.Backward(s.states) {
		if entry.slot == slot {
			return entry.state
		}
	}
	return nil
}

// Get returns the state of slot, which starts as the zero value.
func (s *SlotStates[T]) Get(slot model.Slot) *T {
	state := s.Find(slot)
	if state == nil {
		state = new(T)
		s.states = append(s.states, slotState[T]{slot, state})
	}
	return state
}

// ContainsFunc reports whether any state matches.
func (s *SlotStates[T]) ContainsFunc(matches func(*T) bool) bool {
	return slices.ContainsFunc(s.states, func(entry slotState[T]) bool { return matches(entry.state) })
}

// Retain drops the states of the slots for which isActive is false.
func (s *SlotStates[T]) Retain(isActive func(model.Slot) bool) {
	s.states = slices.DeleteFunc(s.states, func(entry slotState[T]) bool { return !isActive(entry.slot) })
}
