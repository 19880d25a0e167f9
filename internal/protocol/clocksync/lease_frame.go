package clocksync

import (
	"github.com/mistral-grid/gridpact/internal/protocol/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
)

// GetLeaseFrame returns the frame for leases and marks, which UpdateLeaseFrame updates in place.
func (s *Synchronizer) GetLeaseFrame() *clock.Frame { return &s.leaseFrame }

// UpdateLeaseFrame extends the measured frame to a wall clock that is less than a slot away. The wall clock may have been
// corrected after a faulty oscillator moved the frame, and slow round trips cannot show which of the two is right.
func (s *Synchronizer) UpdateLeaseFrame() {
	now := s.ctx.Instant
	if s.leaseFrame = s.frame; s.frame.Measured && !s.frame.Refutes(now, model.SlotDuration) {
		offset := now.Wall - now.Monotonic
		s.leaseFrame.Interval = clock.Interval{Low: min(s.frame.Low, offset+overlay.SkewAllowance/2), High: max(s.frame.High, offset-overlay.SkewAllowance/2)}
	}
}
