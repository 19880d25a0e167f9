package clocksync

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
)

// timestampWindow holds a sender's clock minus the monotonic time of arrival, for the fastest datagram of each of the last two slots that had any.
type timestampWindow struct {
	slot              model.Slot
	current, previous time.Duration
}

// ObserveDatagram takes the timestamp of any datagram, which has arrived socketWait ago.
func (s *Synchronizer) ObserveDatagram(sentAt, socketWait time.Duration) {
	window, offset := &s.timestamps, sentAt-s.ctx.Instant.Monotonic+socketWait
	switch {
	case !s.frame.Measured || !s.frame.Widen(model.SlotDuration).Contains(offset):
		return
	case window.slot == 0:
		*window = timestampWindow{s.ctx.Slot, offset, offset}
	case window.slot != s.ctx.Slot:
		*window = timestampWindow{s.ctx.Slot, offset, window.current}
	case offset > window.current:
		window.current = offset
	default:
		return
	}
	s.UpdateLeaseFrame()
}

// GetLeaseFrame returns the frame for leases and marks, which UpdateLeaseFrame updates in place.
func (s *Synchronizer) GetLeaseFrame() *clock.Frame { return &s.leaseFrame }

// UpdateLeaseFrame extends the measured frame to a wall clock that is less than a slot away. The wall clock may have been
// corrected after a faulty oscillator moved the frame, and slow round trips cannot show which of the two is right.
// Until it is corrected, only timestamps show such a drift: no datagram arrives before it was sent, and the fastest takes less than the frame's round trip.
func (s *Synchronizer) UpdateLeaseFrame() {
	now := s.ctx.Instant
	s.resetBackoffAfterCorrection(now)
	s.observeWallClock(now)
	if s.leaseFrame = s.frame; s.frame.Measured && !s.frame.Refutes(now, model.SlotDuration) {
		offset := now.Wall - now.Monotonic
		s.leaseFrame.Interval = clock.Interval{Low: min(s.frame.Low, offset+timeconst.SkewAllowance/2), High: max(s.frame.High, offset-timeconst.SkewAllowance/2)}
	}
	if s.timestamps.slot != 0 {
		fastest := max(s.timestamps.current, s.timestamps.previous)
		s.leaseFrame.High = max(s.leaseFrame.High, min(fastest, s.frame.High+timeconst.MaxTimestampCorrection))
		// Acceptors probe each other, so the fastest datagram can come from one whose oscillator is just as fast.
		if s.isAcceptor && s.decisionOffset != 0 && s.implausibleTimestampCount >= implausibleTimestampLimit {
			fastest = min(fastest, s.decisionOffset)
		}
		s.leaseFrame.Low = min(s.leaseFrame.Low, max(fastest+s.frame.GetWidth(), s.frame.Low-timeconst.MaxTimestampCorrection))
	}
	s.coverTerms()
}
