package clocksync_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
)

func TestLeaseFrameCoversTheDriftThatTimestampsShow(t *testing.T) {
	const ms = time.Millisecond
	// The frame is 5 ms to either side of the clock. Each key is the apparent transit time of the fastest datagram.
	for transitTime, expected := range map[time.Duration]clock.Interval{
		5 * ms: {Low: -5 * ms, High: 5 * ms}, -20 * ms: {Low: -5 * ms, High: 20 * ms}, 30 * ms: {Low: -20 * ms, High: 5 * ms},
		-200 * ms: {Low: -5 * ms, High: 45 * ms}, 200 * ms: {Low: -45 * ms, High: 5 * ms},
	} {
		f := newFixture(false)
		f.runFor(2 * time.Second)
		for _, queueTime := range []time.Duration{40 * ms, 0, 30 * ms} {
			f.ObserveDatagram(f.Now-transitTime-queueTime, 0)
		}
		if bounds := f.GetLeaseFrame().GetBounds(f.Instant.Monotonic); (bounds.Low-f.Now).Round(ms) != expected.Low || (bounds.High-f.Now).Round(ms) != expected.High {
			t.Errorf("transitTime=%v: lease frame=%v to %v, expected %+v", transitTime, bounds.Low-f.Now, bounds.High-f.Now, expected)
		}
	}
}

func TestFrameOfALongLinkIsRenewedOnceTheRosterHasRecovered(t *testing.T) {
	for _, isAcceptor := range []bool{false, true} {
		f := newFixture(isAcceptor)
		f.setAgreedDelay(100)
		f.roundTrip = 200 * time.Millisecond
		f.runFor(5 * time.Second)
		// The attempts reach the limit of their backoff before the link follows the roster.
		f.setAgreedDelay(0)
		f.runFor(20 * time.Second)
		f.roundTrip = 10 * time.Millisecond
		if f.runFor(3 * time.Second); f.GetFrame().GetWidth() > 11*time.Millisecond {
			t.Errorf("isAcceptor=%t: frame width=%v, expected the round trip of 10ms", isAcceptor, f.GetFrame().GetWidth())
		}
	}
}

func TestOneTimestampFromTheFutureStartsACheckDespiteAWideFrame(t *testing.T) {
	countProbes := func(lead time.Duration) int {
		f := newFixture(false)
		f.setAgreedDelay(100)
		f.roundTrip = 100 * time.Millisecond
		f.runFor(12 * time.Second)
		f.probeCount = 0
		f.ObserveTimestamp(f.Now + lead)
		f.runFor(3 * time.Second)
		return f.probeCount
	}
	if tolerated, checked := countProbes(15*time.Millisecond), countProbes(20*time.Millisecond); checked != tolerated+1 {
		t.Errorf("probe count=%d after a lead of 20ms, expected one more than the %d after 15ms", checked, tolerated)
	}
}

func TestSenderWithTheSameDriftDoesNotHideItFromAnAcceptorsLeaseFrame(t *testing.T) {
	const ms = time.Millisecond
	f := newFixture(true)
	f.runFor(2 * time.Second)
	// The frame is 5 ms to either side of the clock.
	for index, decision := range []struct{ age, expectedLow time.Duration }{
		{40 * ms, -5 * ms}, {40 * ms, -5 * ms}, {40 * ms, -30 * ms}, {200 * ms, -45 * ms}, {5 * ms, -5 * ms},
	} {
		f.ObserveDatagram(f.Now-5*ms, 0)
		f.ObserveDatagram(f.Now-decision.age, 0)
		f.ObserveTimestamp(f.Now - decision.age)
		if low := f.GetLeaseFrame().GetBounds(f.Instant.Monotonic).Low - f.Now; low.Round(ms) != decision.expectedLow {
			t.Errorf("decision %d with age=%v: lower bound=%v, expected %v", index, decision.age, low, decision.expectedLow)
		}
	}
}
