package clocksync_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestHiddenOffsetBeyondTheCommandDeferralIsNeitherVerifiedNorUsable(t *testing.T) {
	const roundTrip, hiddenOffset = 1800 * time.Millisecond, 1600 * time.Millisecond
	// Such a frame also results from a true clock and asymmetric delays, or from an offset of hiddenOffset.
	const frameShift = hiddenOffset - roundTrip/2
	for _, shift := range []time.Duration{-frameShift, 0, frameShift} {
		f := newFixture(false)
		f.members = f.NewRoster(f.Slot, 1, roster.Roster{Network: roster.Slowdown{Delay: uint16(time.Second / roster.DelayUnit)}})
		f.roundTrip = roundTrip
		f.getReply = func(_ model.NodeID, now time.Duration) *wire.ProbeReply {
			if f.GetFrame().Measured {
				return nil
			}
			return newReply(now + shift)
		}
		f.runFor(roundTrip)
		isVerified, err := f.IsVerifiedAt(f.Instant), f.CheckTimeUncertainty(f.Instant)
		if expected := shift == 0; isVerified != expected || (err == nil) != expected {
			t.Errorf("shift=%v: isVerified=%t error=%v, expected acceptance only within %v", shift, isVerified, err, timeconst.MaxClockBound)
		}
	}
}
