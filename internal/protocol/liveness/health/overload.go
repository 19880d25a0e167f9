package health

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// overloadDetector finds a standing queue on the controller's own link: every round trip of a slot is longer than any slowdown explains.
type overloadDetector struct {
	hasQueuedSample, hasTimelySample bool
	// wasOverloaded is the result for the previous slot.
	wasOverloaded bool
}

// observeRoundTrip takes by how much a round trip has exceeded that of the declared links.
func (d *overloadDetector) observeRoundTrip(excess time.Duration) {
	isQueued := excess > 2*timeconst.MaxQueueDelay
	d.hasQueuedSample, d.hasTimelySample = d.hasQueuedSample || isQueued, d.hasTimelySample || !isQueued
}

// IsOverloaded reports whether all round trips since the last StartSlot have waited in a long queue.
func (d *overloadDetector) IsOverloaded() bool { return d.hasQueuedSample && !d.hasTimelySample }
