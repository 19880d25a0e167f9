package health

import (
	"math/bits"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// The kernel of a virtual machine whose processor is stolen stamps a datagram only once it runs again. The stall then looks like
// a delay of the link. The same stalls make timers late, and a link does not. See journal/noisy-long-links.md.

const (
	// minStallDuration is the lateness of a timer that counts as a stall.
	minStallDuration = 2 * timeconst.SkewAllowance
	// minStalledSlotCount exceeds the two slots that one pause can affect.
	minStalledSlotCount = 3
	// minRunSlotsOnStallingHost is for how long all round trips of such a host must be late.
	minRunSlotsOnStallingHost = 2 * timeconst.ReactionSlots
)

// stallHistory has one bit for each of the last 64 slots in which a timer was late by minStallDuration. Bit 0 is the current slot.
type stallHistory uint64

func (h *stallHistory) startSlot() { *h <<= 1 }

func (h *stallHistory) areFrequent() bool { return bits.OnesCount64(uint64(*h)) >= minStalledSlotCount }

// getMinRunSlots returns the delaySample.minRunSlots that the stalls call for.
func (h *stallHistory) getMinRunSlots() model.Slot {
	if h.areFrequent() {
		return minRunSlotsOnStallingHost
	}
	return 0
}

// ObserveWake takes by how much the process has missed the time of its next timer.
func (m *LinkMeter) ObserveWake(lateness time.Duration) {
	if lateness >= minStallDuration {
		m.stalls |= 1
	}
}
