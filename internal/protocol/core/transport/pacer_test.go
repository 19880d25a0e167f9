package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

const (
	pacedSlot    = model.Slot(7_200_000_000)
	datagramTime = 5 * time.Millisecond
	// A burst goes to the controllers 1 to burstLength, and an offer to offerReceiver.
	burstLength, offerReceiver = 6, 9
)

// narrowLink is a transport whose datagrams each take datagramTime.
type narrowLink struct {
	componenttest.NullMeter
	*Transport
	ctx           *step.Context
	offerDeadline time.Duration
	freeAt        time.Duration
}

func (l *narrowLink) ObserveSent(int) { l.freeAt = max(l.freeAt, l.ctx.Now) + datagramTime }

func (l *narrowLink) GetEgressTimes() (queueTime, serializationTime time.Duration) {
	return max(0, l.freeAt-l.ctx.Now), datagramTime
}

func newNarrowLink() *narrowLink {
	const clusterSize = 10
	keyring := wire.NewKeyring("test")
	keyring.SetKeys([]byte("test key"))
	return &narrowLink{Transport: New(Config{ID: 0, ClusterSize: clusterSize, Authenticator: keyring}), ctx: &step.Context{Governor: budget.NewGovernor(128), Effects: &step.Effects{}}}
}

// startBurst sends a burst of which two datagrams fit before the cut-off.
func startBurst() *narrowLink {
	link := newNarrowLink()
	for id := range model.NodeID(burstLength) {
		link.ctx.Send(id+1, budget.Current, &wire.Pull{Slot: pacedSlot})
	}
	link.flushAt((pacedSlot + 1).GetStart() - 2*datagramTime - time.Millisecond)
	link.flushBefore((pacedSlot + 1).GetStart())
	return link
}

// flushBefore runs all releases that are due before end.
func (l *narrowLink) flushBefore(end time.Duration) {
	for l.GetNextRelease() < end {
		l.flushAt(l.GetNextRelease())
	}
}

func (l *narrowLink) flushAt(now time.Duration) {
	l.ctx.Now, l.ctx.Slot = now, model.GetSlot(now)
	l.ctx.DropExpiredBundles()
	l.Flush(l.ctx, l, l.offerDeadline)
}

func (l *narrowLink) sendOfferAt(now time.Duration) {
	l.ctx.Send(offerReceiver, budget.Current, &wire.Offer{Slot: model.GetSlot(now)})
	l.flushAt(now)
}

func (l *narrowLink) checkSent(t *testing.T, expected []model.NodeID, expectedCount uint32) {
	t.Helper()
	l.flushBefore(model.Never)
	var actual []model.NodeID
	for _, datagram := range l.ctx.Effects.Datagrams {
		actual = append(actual, datagram.To)
	}
	if counts, isExact := l.GetSent(l.ctx, pacedSlot); !slices.Equal(actual, expected) || !isExact || counts.Datagrams != expectedCount {
		t.Errorf("receivers=%v counts=%+v isExact=%t, expected %v and exactly %d datagrams in the burst's slot", actual, counts, isExact, expected, expectedCount)
	}
}

func TestOfferOvertakesABurstThatCrossesTheCutOff(t *testing.T) {
	link := startBurst()
	link.sendOfferAt(link.GetNextRelease())
	link.checkSent(t, []model.NodeID{1, 2, offerReceiver, 3, 4, 5, 6}, 2)
}

func TestRelayPacesABurstUntilItsOffer(t *testing.T) {
	link, cutOff := startBurst(), (pacedSlot + 1).GetStart()
	link.offerDeadline = cutOff + model.SlotDuration/2
	link.flushAt(link.GetNextRelease())
	link.flushAt(link.GetNextRelease())
	if _, isExact := link.GetSent(link.ctx, pacedSlot); !isExact || link.freeAt != cutOff+2*datagramTime {
		t.Errorf("isExact=%t busyTime=%v, expected a final count, and two datagrams without a gap", isExact, link.freeAt-cutOff)
	}
	link.offerDeadline = 0
	link.sendOfferAt(link.ctx.Now + time.Millisecond)
	link.checkSent(t, []model.NodeID{1, 2, 3, 4, offerReceiver, 5, 6}, 2)
}

func TestDeferredDatagramsAreNeitherSentNorCountedAfterAPause(t *testing.T) {
	link := startBurst()
	link.flushAt((pacedSlot + 2).GetStart())
	link.checkSent(t, []model.NodeID{1, 2}, 2)
}

func TestDeferredDatagramsAreCountedAndChargedInTheSlotInWhichTheyLeave(t *testing.T) {
	for budgetPerSlot, expected := range map[int]uint32{4: 4, 3: 3} {
		link := startBurst()
		link.ctx.Governor = budget.NewGovernor(budgetPerSlot)
		link.flushAt(link.GetNextRelease())
		link.sendOfferAt(link.ctx.Now + time.Millisecond)
		link.flushBefore((pacedSlot + 2).GetStart())
		link.flushAt((pacedSlot + 2).GetStart())
		if counts, isExact := link.GetSent(link.ctx, pacedSlot+1); !isExact || counts.Datagrams != expected {
			t.Errorf("budgetPerSlot=%d: counts=%+v isExact=%t, expected exactly %d datagrams", budgetPerSlot, counts, isExact, expected)
		}
	}
}
