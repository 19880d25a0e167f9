package protocol

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// A controller judges itself, and asks the roster to keep heavy roles away from it.
const (
	// maxSlowTests is how many link tests in a row, with different peers, can be slow or lost on a healthy link.
	maxSlowTests = 4
	// Periods of the link test, in slots: on a healthy link, on a slow one, and before the first test.
	healthyTestPeriod = 480
	slowTestPeriod    = 120
	firstTestPeriod   = 32
	maxPaddingBytes   = 1000
	// retryMemorySlots is the time constant of the score of retries that the controller needed.
	retryMemorySlots = 1024
	minLossyScore    = 8
)

type linkState struct {
	dueSlot   model.Slot
	sequence  uint8
	sentAt    time.Duration
	slowCount int
	// roundTrips holds the latest results, or 0.
	roundTrips [3]time.Duration
	// retryScore is a decaying count of the decisions that a parent had to repeat.
	retryScore float64
	isLossy    bool
}

func (e *Engine) isWeak() bool {
	monotonic := e.instant.Monotonic
	return e.link.slowCount > maxSlowTests || e.link.isLossy || monotonic < e.disk.slowUntil || !e.disk.isUsable(monotonic) ||
		e.survey.frame.Refutes(e.instant, e.timing.ClockError)
}

func (e *Engine) scheduleLinkTest() {
	link := &e.link
	// A decision or its acknowledgement is lost at twice the loss rate. Lossy is three times that.
	threshold := max(minLossyScore, 3*2*retryMemorySlots*e.topology.Cluster.Link.LossPercent/100)
	link.retryScore *= 1 - 1.0/retryMemorySlots
	link.isLossy = link.retryScore >= threshold || link.isLossy && link.retryScore >= threshold/2

	switch {
	case e.isStalled():
	case link.dueSlot == 0 || link.dueSlot > e.slot+2*healthyTestPeriod:
		link.dueSlot = e.slot + 1 + model.Slot(e.random.IntN(firstTestPeriod))
	case e.slot >= link.dueSlot:
		e.setTimer(timerLinkTest, 0, e.drawQuietTime())
	}
}

// getLinkTestPadding returns a size at which half the rate lengthens a round trip by more than jitter can.
func (e *Engine) getLinkTestPadding() int {
	link := e.topology.Cluster.Link
	return min(maxPaddingBytes, int((link.Jitter+e.timing.Hop/6).Seconds()*link.RateKbitPerSecond*1000/8))
}

// runLinkTest counts the test as slow until a timely reply says otherwise.
func (e *Engine) runLinkTest() {
	link := &e.link
	// On a slow link, the previous test's reply can arrive after this one was scheduled.
	if e.slot < link.dueSlot {
		return
	}
	link.sequence++
	if !e.sendCall(e.chooseLeaf(), budget.CatchUp, &wire.LinkTest{Sequence: link.sequence, PaddingBytes: e.getLinkTestPadding()}) {
		return
	}
	link.sentAt, link.dueSlot = e.instant.Monotonic, e.slot+1+model.GetSlot(2*e.timing.RoundTrip)
	if link.slowCount++; link.slowCount > maxSlowTests {
		link.dueSlot = e.slot + slowTestPeriod
	}
}

func (l *linkState) getBestRoundTrip() (best time.Duration) {
	for _, roundTrip := range l.roundTrips {
		if best == 0 || roundTrip != 0 && roundTrip < best {
			best = roundTrip
		}
	}
	return best
}

// handleLinkTest counts a link as healthy if it meets the configuration, or is no
// slower than the peer's. If all links are slow, moving roles would not help.
func (e *Engine) handleLinkTest(from model.NodeID, test *wire.LinkTest) {
	link, configured := &e.link, e.topology.Cluster.Link
	if !test.IsReply {
		e.sendReply(from, budget.Reply, &wire.LinkTest{IsReply: true, Sequence: test.Sequence, RoundTrip: link.getBestRoundTrip(), PaddingBytes: test.PaddingBytes})
		return
	}
	if test.Sequence != link.sequence || link.slowCount == 0 {
		return
	}
	roundTrip := e.instant.Monotonic - link.sentAt
	link.roundTrips[int(link.sequence)%len(link.roundTrips)] = roundTrip
	// A round trip serializes the datagram four times.
	limit := e.timing.RoundTrip + 4*(configured.GetSerializationTime(test.PaddingBytes+wire.MinDatagramBytes)-e.timing.Gap)
	switch {
	case roundTrip <= max(limit, test.RoundTrip+configured.Jitter+e.timing.Hop/6):
		link.slowCount, link.dueSlot = 0, e.slot+healthyTestPeriod/2+model.Slot(e.random.IntN(healthyTestPeriod))
	case test.RoundTrip == 0 && link.slowCount <= maxSlowTests:
		// The peer has nothing to compare with yet.
		link.slowCount, link.dueSlot = link.slowCount-1, e.slot+firstTestPeriod/4
	}
}
