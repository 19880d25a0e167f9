package node

import "time"

const (
	// minStallDelay is the delay of the wake at a slot's start that counts as a stall.
	minStallDelay = 50 * time.Millisecond
	// receiveTimeResolution is the longest tick of the kernel.
	receiveTimeResolution = 10 * time.Millisecond
)

// stallTracker finds the last time in which the process did not run. Its times are monotonic.
type stallTracker struct {
	// nextSlotAt is the start of the slot after that of lastActiveAt.
	lastActiveAt, nextSlotAt time.Duration
	start, end               time.Duration
}

// observeActivity takes an engine call at now. nextSlotAt is the monotonic time at which the engine's next slot starts.
func (s *stallTracker) observeActivity(now, nextSlotAt time.Duration) {
	if s.lastActiveAt != 0 && now-max(s.nextSlotAt, s.lastActiveAt) >= minStallDelay {
		s.start, s.end = s.lastActiveAt, now
	}
	s.lastActiveAt, s.nextSlotAt = now, nextSlotAt
}

// extendDelay returns model.ProposalRequest.Delay for a request that is accepted at now. The kernel dates only
// a connection's last segment, so a request that was received during a stall can have arrived at its start.
func (s *stallTracker) extendDelay(now, delay time.Duration) time.Duration {
	if s.observeActivity(now, s.nextSlotAt); s.end == 0 || delay == 0 || now-delay > s.end+receiveTimeResolution {
		return delay
	}
	return max(delay, now-s.start)
}
