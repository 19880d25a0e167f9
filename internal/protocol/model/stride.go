package model

import "time"

// Stride is the interval between consensus instances. Under a stride of k slots, only the multiples of k run an instance.
// The value is the base-2 logarithm of k, so the zero value is an instance in every slot.
type Stride uint8

// The strides. Every instance of a stride is also one of each shorter stride.
const (
	Stride1 Stride = iota
	Stride2
	Stride4

	MaxStride = Stride4
	// MaxStrideSlots is MaxStride.CountSlots().
	MaxStrideSlots = 1 << MaxStride
)

// GetShortestStride returns the shortest stride that lasts at least cycleTime, or else MaxStride.
func GetShortestStride(cycleTime time.Duration) (stride Stride) {
	for stride < MaxStride && stride.CountSlots().GetStart() < cycleTime {
		stride++
	}
	return stride
}

// CountSlots returns the stride's length in slots.
func (s Stride) CountSlots() Slot { return 1 << s }

// RoundDown returns the last instance up to slot.
func (s Stride) RoundDown(slot Slot) Slot { return slot &^ (s.CountSlots() - 1) }

// RoundUp returns the first instance from slot on.
func (s Stride) RoundUp(slot Slot) Slot { return s.RoundDown(slot + s.CountSlots() - 1) }

// ImpliedRound is the Decision.Round of an implied slot: one between two instances, which the timely decision of the
// first has refused. An instance is never announced before round 2.
const ImpliedRound = 1

// IsImplied reports whether the slot was refused because the stride gave it no consensus instance.
func (d Decision) IsImplied() bool { return d == Decision{Round: ImpliedRound} }
