package node

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// minStallDuration exceeds the longest sleep of the event loop, which wakes in every slot.
const minStallDuration = 2 * model.SlotDuration

// stallTracker finds the last time in which the process did not run. Its times are monotonic.
type stallTracker struct {
	lastActiveAt, start, end time.Duration
}

func (s *stallTracker) observeActivity(now time.Duration) {
	if s.lastActiveAt != 0 && now-s.lastActiveAt >= minStallDuration {
		s.start, s.end = s.lastActiveAt, now
	}
	s.lastActiveAt = max(s.lastActiveAt, now)
}

// extendDelay returns model.ProposalRequest.DelaySlots for a request that is accepted at now. The kernel dates only
// a connection's last segment, so a request that was read after a stall can have arrived at its start.
func (s *stallTracker) extendDelay(now time.Duration, delaySlots model.Slot) model.Slot {
	if s.observeActivity(now); s.end == 0 || now-delaySlots.GetStart() > s.end+model.SlotDuration {
		return delaySlots
	}
	return max(delaySlots, model.GetSlot(now-s.start)+1)
}
