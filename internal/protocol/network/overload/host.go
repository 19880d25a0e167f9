package overload

import (
	"math/bits"
	"time"
)

const (
	// maxHostWait is the longest wait of a datagram for the process on a host with spare processor time.
	// The five hops of a decision then add less than one round.
	maxHostWait = 20 * time.Millisecond
	// minSaturatedSlotCount exceeds the two slots that one pause can affect.
	minSaturatedSlotCount = 3
)

// HostMonitor detects a host whose run queue delays the controller. The zero value has observed no wait.
type HostMonitor struct {
	// lateSlots has one bit for each recent slot with a wait above maxHostWait. Bit 0 is the current slot.
	// Its 16 bits span four instances of the longest stride.
	lateSlots uint16
}

// StartSlot drops the oldest slot.
func (m *HostMonitor) StartSlot() { m.lateSlots <<= 1 }

// ObserveWait takes the time for which a datagram has waited for the process.
func (m *HostMonitor) ObserveWait(wait time.Duration) {
	if wait > maxHostWait {
		m.lateSlots |= 1
	}
}

// IsSaturated reports whether long waits recur. A missing datagram is then more probably late than lost.
func (m *HostMonitor) IsSaturated() bool {
	return bits.OnesCount16(m.lateSlots) >= minSaturatedSlotCount
}
