package clocksync

import (
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// CheckTimeUncertainty returns an error unless the frame proves the protocol time to be within timeconst.MaxClockBound
// of the committee's. Beyond that, no release could wait long enough to be ordered after an earlier proposal.
func (s *Synchronizer) CheckTimeUncertainty(now model.Instant) error {
	bounds, protocolTime := s.frame.GetBounds(now.Monotonic), s.GetProtocolTime(now)
	if uncertainty := max(protocolTime-bounds.Low, bounds.High-protocolTime); uncertainty > timeconst.MaxClockBound {
		return fmt.Errorf("the round trips to the acceptors allow a clock error of %v, expected at most %v",
			uncertainty.Round(time.Millisecond), timeconst.MaxClockBound)
	}
	return nil
}

// GetMaxLead returns by how much the frame allows the protocol time to be ahead of the committee's.
func (s *Synchronizer) GetMaxLead(now model.Instant) time.Duration {
	return s.GetProtocolTime(now) - s.frame.GetBounds(now.Monotonic).Low
}
