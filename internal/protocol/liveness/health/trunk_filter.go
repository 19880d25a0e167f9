package health

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// minTrunkDelaySlots outlasts the bursts of a change of the output, and of the roster that follows it.
const minTrunkDelaySlots = 2 * timeconst.ReactionSlots

// trunkFilter keeps the queues of a narrow trunk out of the measured delay. The cluster's own bursts fill them in each slot,
// and a recorded delay would add rosters and copies. A queue drains between the bursts, but a longer path delays every round trip.
type trunkFilter struct {
	// lateCount counts the late round trips across the trunk since the last one on time. firstLateAt is the monotonic time of the first.
	lateCount   int
	firstLateAt time.Duration
}

// admitSample takes a sample that has crossed a narrow trunk, and reports whether it is evidence about the link.
func (f *trunkFilter) admitSample(sample *delaySample) bool {
	if sample.delay <= sample.ownLimit {
		if sample.isRoundTrip {
			f.lateCount = 0
		}
		return true
	}
	if sample.isRoundTrip {
		if f.lateCount++; f.lateCount == 1 {
			f.firstLateAt = sample.arrivedAt
		}
	}
	return f.lateCount >= minSteadyCount && model.GetSlot(sample.arrivedAt-f.firstLateAt) >= minTrunkDelaySlots
}
