package step

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// TimerKind distinguishes the timers of one component.
type TimerKind uint8

// Timer is due at a protocol time. Slot is 0 for a timer that belongs to no slot.
type Timer struct {
	At   time.Duration
	Slot model.Slot
	Kind TimerKind
}

// Timers holds at most one timer per kind and slot. The zero value is empty.
type Timers struct{ timers []Timer }

func (t *Timers) find(kind TimerKind, slot model.Slot) int {
	return slices.IndexFunc(t.timers, func(timer Timer) bool { return timer.Kind == kind && timer.Slot == slot })
}

// HasTimer reports whether a timer is set.
func (t *Timers) HasTimer(kind TimerKind, slot model.Slot) bool { return t.find(kind, slot) >= 0 }

// SetTimer sets or moves a timer.
func (t *Timers) SetTimer(kind TimerKind, slot model.Slot, at time.Duration) {
	if index := t.find(kind, slot); index >= 0 {
		t.timers[index].At = at
	} else {
		t.timers = append(t.timers, Timer{at, slot, kind})
	}
}

// CancelTimer removes a timer, if it is set.
func (t *Timers) CancelTimer(kind TimerKind, slot model.Slot) {
	if index := t.find(kind, slot); index >= 0 {
		t.timers = slices.Delete(t.timers, index, index+1)
	}
}

// CancelSlotTimers removes all timers of slot.
func (t *Timers) CancelSlotTimers(slot model.Slot) {
	t.timers = slices.DeleteFunc(t.timers, func(timer Timer) bool { return timer.Slot == slot })
}

// CancelTimersFrom removes the timers of first and of all later slots.
func (t *Timers) CancelTimersFrom(first model.Slot) {
	t.timers = slices.DeleteFunc(t.timers, func(timer Timer) bool { return timer.Slot >= first })
}

// ClearTimers removes all timers.
func (t *Timers) ClearTimers() { t.timers = t.timers[:0] }

// GetNextDue returns the time of the earliest timer, or model.Never.
func (t *Timers) GetNextDue() time.Duration {
	next := model.Never
	for index := range t.timers {
		next = min(next, t.timers[index].At)
	}
	return next
}

// PopTimer removes and returns the earliest timer. There must be one.
func (t *Timers) PopTimer() Timer {
	next := t.GetNextDue()
	index := slices.IndexFunc(t.timers, func(timer Timer) bool { return timer.At == next })
	timer := t.timers[index]
	t.timers = slices.Delete(t.timers, index, index+1)
	return timer
}
