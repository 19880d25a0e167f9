package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// GetClockBound returns how far from the committee's time the clock of a controller on path may be.
// It allows for links that are slower than declared, for trunks and for slow acceptors only as far as the roundTrip behind its frame shows them.
func (t *Timing) GetClockBound(declared model.Link, path Path, roundTrip time.Duration) time.Duration {
	// A true clock is half a round trip from the frame's ends, or more if the two directions differ.
	distance := max(roundTrip*2/3, 2*(declared.Delay+declared.Jitter+handlingAllowance)+declared.GetSerializationTime(TypicalPayloadBytes)*9/2)
	return min(path.getUncertainty(t.voter), distance+clock.MaxDrift) + verificationAllowance
}
