package health

import (
	"cmp"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// toleratedExcess is the lateness that the schedule's margin covers, less the resolution of a timestamp.
const toleratedExcess = timeconst.SkewAllowance - wire.TimestampUnit

// minSteadyCount round trips of about equal length show that a long delay is propagation.
const minSteadyCount = 12

// maxSteadySpread bounds the jitter of such round trips. Reordering by seconds often gives several within a quarter of each other.
const maxSteadySpread = 100 * time.Millisecond

// membersPerEvidenceSlot sets for how many slots a delay must last. Both the number of links that a brief
// queue hits and the cost of a new tree grow with the cluster. See journal/ten-thousand-processes.md.
const membersPerEvidenceSlot = 1250

// delaySample is a one-way delay between the controller and a peer. It shows the slower of the two links.
type delaySample struct {
	peer             model.NodeID
	delay, arrivedAt time.Duration
	// isRoundTrip is set if delay is the mean of both directions. Otherwise it includes the offset between the clocks.
	isRoundTrip bool
	// fasterDelay is the delay of the faster direction of a round trip, including the offset between the clocks. It is 0 without an echo.
	fasterDelay time.Duration
	// These are the longest delays of the own link as declared, of the own link as measured so far, and of both links.
	declaredLimit, ownLimit, pathLimit time.Duration
	// hostDelay is what a busy host adds, when it sends and when it receives.
	hostDelay time.Duration
	// minRunSlots is for how long all round trips must have been late to prove anything.
	minRunSlots model.Slot
}

// lateRun summarizes the late samples since the last round trip that was on time.
type lateRun struct {
	totalExcess time.Duration
	// firstRoundTripAt is the monotonic time of the first round trip, or 0, and shortest the least delay of the round trips.
	firstRoundTripAt, shortest time.Duration
	// steadyCount counts the last round trips in a row that are within a quarter of shortest, and within maxSteadySpread.
	steadyCount int
	// isLateBothWays is set once a round trip was late in both directions. They follow each other, so one stall cannot delay both.
	isLateBothWays bool
	// peerChanges counts the late samples of another peer than lastPeer, since any datagram was on time.
	lastPeer    model.NodeID
	peerChanges int
}

// delayEstimator attributes late round trips to the controller's own link, and notices when that has recovered.
type delayEstimator struct {
	run      lateRun
	onTimeAt time.Duration
	// latest is the last round-trip sample, and declaredCount counts the last ones in a row that the declared link explains.
	latest        time.Duration
	declaredCount int
	// sum and sampleCount cover the round trips of the last windowSlots slots, except those that the peer's link explains.
	sum                      time.Duration
	sampleCount, windowSlots int
}

// observeSample reports whether the own link is now proven to be slower than believed, and its shortest delay meanwhile.
func (e *delayEstimator) observeSample(sample *delaySample) (shortest time.Duration, isSlower bool) {
	// Only the mean of a window can tell a delay up to toleratedLimit from jitter.
	run, toleratedLimit := &e.run, sample.ownLimit+toleratedExcess
	if sample.isRoundTrip && (sample.delay <= sample.ownLimit || sample.pathLimit == sample.ownLimit) {
		e.latest, e.sum, e.sampleCount = sample.delay, e.sum+min(sample.delay, toleratedLimit), e.sampleCount+1
		if e.declaredCount++; sample.delay > sample.declaredLimit {
			e.declaredCount = 0
		}
	}
	if sample.delay <= toleratedLimit {
		if e.onTimeAt, run.peerChanges = sample.arrivedAt, 0; sample.isRoundTrip {
			*run = lateRun{}
		}
	}
	if sample.delay <= sample.pathLimit+toleratedExcess+2*sample.hostDelay {
		return 0, false
	}
	// The jitter and the queues of a far slower peer exceed the whole delay of this link, and say nothing about it.
	if sample.pathLimit > 2*toleratedLimit {
		return 0, false
	}
	// A datagram that one on time has overtaken was slow because of its sender.
	if sample.arrivedAt-2*sample.delay > e.onTimeAt && (run.peerChanges == 0 || sample.peer != run.lastPeer) {
		run.lastPeer, run.peerChanges = sample.peer, run.peerChanges+1
	}
	if sample.isRoundTrip {
		if run.steadyCount++; (sample.delay - run.shortest).Abs() > min(run.shortest/4, maxSteadySpread) {
			run.steadyCount = 1
		}
		run.firstRoundTripAt, run.shortest = cmp.Or(run.firstRoundTripAt, sample.arrivedAt), min(cmp.Or(run.shortest, sample.delay), sample.delay)
		run.totalExcess += sample.delay - sample.ownLimit
		// A reply can wait behind the datagrams that a stall has held, but for a much shorter time.
		run.isLateBothWays = run.isLateBothWays || sample.fasterDelay > (sample.delay+sample.ownLimit)/2
	}
	// A single peer, such as a leaf's parent, has many peers itself, and would have reported its own link by now.
	// One stall of the network makes one direction late with many peers, and they echo it for timeconst.ReactionSlots.
	runSlots := model.GetSlot(sample.arrivedAt - run.firstRoundTripAt)
	isOwnLink := runSlots >= timeconst.ReactionSlots || run.peerChanges > 1 && run.isLateBothWays
	isOwnLink = isOwnLink && max(0, runSlots) >= sample.minRunSlots
	// Queues and reordering can cause any delay, and a schedule that allowed for it would be slow long after them.
	if limit := sample.declaredLimit + timeconst.MaxQueueDelay - timeconst.MaxJitterMargin - wire.TimestampUnit; run.shortest > limit && run.steadyCount < minSteadyCount {
		return limit, isOwnLink && sample.ownLimit < limit
	}
	return run.shortest, isOwnLink && run.totalExcess >= timeconst.MinTotalLateness
}

// isAsDeclared reports whether the last round trips need no slowdown at all.
func (e *delayEstimator) isAsDeclared() bool {
	return e.declaredCount >= timeconst.MinRecoveredRoundTrips
}

// finishSlot returns the mean delay of a window of slots, if that is complete.
func (e *delayEstimator) finishSlot() (mean time.Duration, isComplete bool) {
	if e.windowSlots++; min(e.windowSlots, e.sampleCount) < 2*timeconst.ReactionSlots {
		return 0, false
	}
	mean = e.sum / time.Duration(e.sampleCount)
	e.sum, e.sampleCount, e.windowSlots = 0, 0, 0
	return mean, true
}
