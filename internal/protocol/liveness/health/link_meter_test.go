package health_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/liveness/health"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overload"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const slot = componenttest.Slot

const referenceDelay, cellularDelay = 6 * time.Millisecond, 40 * time.Millisecond

type meterFixture struct {
	*componenttest.Fixture
	*health.LinkMeter
	// socketWait is how long each datagram has waited for the process.
	socketWait time.Duration
}

func newMeter() *meterFixture { return newMeterIn(componenttest.NewTopology()) }

func newMeterIn(topology *overlay.Topology) *meterFixture {
	f := componenttest.New(topology, 100)
	return &meterFixture{Fixture: f, LinkMeter: health.NewLinkMeter(f.Context, f.Schedule, f.Stubs)}
}

// receive delivers a typical datagram gap after the last, whose timestamp is transit old.
func (f *meterFixture) receive(from model.NodeID, gap, transit time.Duration, last wire.Message) {
	if f.SetTime(f.Now + gap) {
		f.StartSlot()
	}
	f.ObserveDatagram(&wire.Received{Sender: from, SentAt: (f.Now - transit).Truncate(wire.TimestampUnit), Messages: []wire.Message{last}}, model.TypicalPayloadBytes, f.socketWait)
}

// exchange completes count round trips, two in each slot, with peers in turn.
func (f *meterFixture) exchange(count int, inbound, outbound time.Duration, peers ...model.NodeID) {
	for index := range count {
		f.receive(peers[index%len(peers)], model.SlotDuration/2, inbound, &wire.Echo{Delay: outbound})
	}
}

// receiveBurst delivers datagrams of different peers gap apart, which were sent sendGap apart.
func (f *meterFixture) receiveBurst(count int, gap, sendGap time.Duration) {
	f.SetTime(f.Now + model.SlotDuration/2)
	for index := range count {
		f.receive(model.NodeID(index%50), gap, referenceDelay+time.Duration(index)*(gap-sendGap), &wire.Echo{Delay: referenceDelay})
	}
}

func TestMeterFindsALongerDelayAndItsRecovery(t *testing.T) {
	for _, test := range []struct {
		inbound, outbound time.Duration
		roundTripCount    int
	}{{cellularDelay, cellularDelay, 2}, {11 * time.Millisecond, 11 * time.Millisecond, 8}, {referenceDelay, 2 * cellularDelay, 9}} {
		f := newMeter()
		f.exchange(test.roundTripCount, test.inbound, test.outbound, 1, 2)
		path, actual := f.Schedule.GetOwnPath(), (test.inbound+test.outbound)/2
		if scheduled := path.Delay + path.Jitter; scheduled < actual || scheduled > actual*3/2 {
			t.Errorf("%+v: delay=%v, expected %v to %v", test, scheduled, actual, actual*3/2)
		}
		if f.exchange(4, referenceDelay, referenceDelay, 1); f.GetSlowdown() != (roster.Slowdown{}) {
			t.Errorf("%+v: slowdown=%+v after the recovery, expected none", test, f.GetSlowdown())
		}
	}
}

func TestMeterSchedulesTheSlowerDirectionIfTheClockFrameShowsIt(t *testing.T) {
	const outbound = 2 * cellularDelay
	f := newMeter()
	f.Stubs.FrameOffset = (referenceDelay - outbound) / 2
	f.exchange(9, referenceDelay, outbound, 1, 2)
	if path := f.Schedule.GetOwnPath(); path.Delay+path.Jitter < outbound || path.Delay+path.Jitter > outbound*3/2 {
		t.Errorf("delay=%v, expected %v to %v", path.Delay+path.Jitter, outbound, outbound*3/2)
	}
}

func TestMeterFindsADelayToOtherZonesAfterAWideClockReading(t *testing.T) {
	for _, isWide := range []bool{false, true} {
		f := newMeter()
		f.Stubs.IsReadingWide = isWide
		members := f.Topology.Cluster.ListMembers()
		isLocal := func(id model.NodeID) bool { return id != f.ID && f.Topology.Cluster.AreInSameZone(f.ID, id) }
		local := members[slices.IndexFunc(members, isLocal)]
		for remote := range model.NodeID(12) {
			// The decisions keep the roles from counting as failed.
			f.Decide(f.Slot, 100)
			f.exchange(1, referenceDelay, referenceDelay, local)
			if !isLocal(remote) {
				f.exchange(1, cellularDelay, cellularDelay, remote)
			}
		}
		if slowdown := f.GetSlowdown(); (time.Duration(slowdown.Delay)*roster.DelayUnit >= cellularDelay-referenceDelay) != isWide {
			t.Errorf("slowdown=%+v with isWide=%t, expected the delay to the other zones only after a wide reading", slowdown, isWide)
		}
	}
}

func TestMeterDeductsTheWaitInTheSocket(t *testing.T) {
	f := newMeter()
	f.socketWait = 30 * time.Millisecond
	if f.exchange(40, referenceDelay+f.socketWait, referenceDelay, 1, 2); f.GetSlowdown() != (roster.Slowdown{}) {
		t.Errorf("slowdown=%+v on a busy host, expected none", f.GetSlowdown())
	}
	if f.exchange(8, 100*time.Millisecond+f.socketWait, 100*time.Millisecond, 1, 2); f.GetSlowdown().Delay == 0 {
		t.Error("no slowdown for a delay of 100 ms on a busy host, expected one")
	}
}

func TestMeterAmongTenThousandSitesNeedsADelayThatLastsTwoSeconds(t *testing.T) {
	f := newMeterIn(overlay.NewTopology(model.NewCluster(model.MaxControllers, 30, 40)))
	f.exchange(15, cellularDelay, cellularDelay, 1, 2)
	if slowdown := f.GetSlowdown(); slowdown.Delay > 0 {
		t.Errorf("slowdown=%+v after less than 2 s, expected none", slowdown)
	}
	if f.exchange(2, cellularDelay, cellularDelay, 1, 2); f.GetSlowdown().Delay == 0 {
		t.Error("no slowdown after 2 s, expected one")
	}
}

func TestMeterFollowsAPartialRecovery(t *testing.T) {
	f := newMeter()
	f.exchange(2, 100*time.Millisecond, 100*time.Millisecond, 1, 2)
	if f.exchange(40, cellularDelay, cellularDelay, 1); f.GetSlowdown().Delay < 33 || f.GetSlowdown().Delay > 53 {
		t.Errorf("slowdown=%+v, expected a delay of 33 to 53 ms", f.GetSlowdown())
	}
}

func TestMeterDoesNotBlameTheOwnLinkForOtherCauses(t *testing.T) {
	serialization := model.GetReferenceLink().GetSerializationTime(model.TypicalPayloadBytes)
	for name, run := range map[string]func(*meterFixture){
		"a clock offset": func(f *meterFixture) {
			f.exchange(40, referenceDelay+cellularDelay, referenceDelay-cellularDelay, 1, 2)
		},
		"late datagrams, no echoes": func(f *meterFixture) {
			for peer := range model.NodeID(40) {
				f.receive(peer, model.SlotDuration/2, cellularDelay, &wire.Horizon{})
			}
		},
		"one slow peer":     func(f *meterFixture) { f.exchange(7, cellularDelay, cellularDelay, 1) },
		"a queue of 400 ms": func(f *meterFixture) { f.receiveBurst(1000, serialization, 0) },
		"paced senders":     func(f *meterFixture) { f.receiveBurst(100, 5*time.Millisecond, 5*time.Millisecond) },
	} {
		f := newMeter()
		if run(f); f.GetSlowdown() != (roster.Slowdown{}) {
			t.Errorf("%s: slowdown=%+v, expected none", name, f.GetSlowdown())
		}
	}
}

func TestOneStallOfTheNetworkIsNoSlowdown(t *testing.T) {
	for _, stall := range []time.Duration{40 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
		f := newMeter()
		// The datagrams of several peers arrive at the end of the stall.
		f.SetTime(f.Now + model.SlotDuration/2)
		for peer := range model.NodeID(4) {
			f.receive(peer, 2*time.Millisecond, stall, &wire.Echo{Delay: referenceDelay})
		}
		// They echo the datagrams that the stall has held in the other direction: behind its queue, and until the next slot.
		f.receive(0, 2*time.Millisecond, referenceDelay+stall/5, &wire.Echo{Delay: stall})
		for peer := range model.NodeID(4) {
			f.receive(peer, model.SlotDuration/4, referenceDelay, &wire.Echo{Delay: stall})
		}
		if f.GetSlowdown() != (roster.Slowdown{}) {
			t.Errorf("stall=%v: slowdown=%+v, expected none", stall, f.GetSlowdown())
		}
	}
}

func TestMeterFindsTheRateFromAQueue(t *testing.T) {
	f := newMeter()
	for _, rate := range []float64{500, 64, 256, 1000} {
		f.receiveBurst(50, model.Link{RateKbitPerSecond: rate}.GetSerializationTime(model.TypicalPayloadBytes), 0)
		if actual := f.Topology.GetScheduledLink(f.ID, f.GetSlowdown()).RateKbitPerSecond; actual < rate*0.8 || actual > rate*1.1 {
			t.Errorf("rate_kbit_s=%.0f, expected about %.0f", actual, rate)
		}
	}
}

func TestRestartedMeterKeepsTheRecordedSlowdown(t *testing.T) {
	f, recorded := newMeter(), roster.Slowdown{Delay: 44, Serialization: 15}
	f.AdoptRoster(&roster.Roster{Conditions: roster.Entries{{ID: f.ID, Condition: roster.Condition{Slowdown: recorded}}}})
	if f.exchange(40, cellularDelay, cellularDelay, 1); f.GetSlowdown() != recorded {
		t.Errorf("slowdown=%+v, expected %+v", f.GetSlowdown(), recorded)
	}
}

func TestOnlyALateDatagramIsEchoed(t *testing.T) {
	for transit, expectedCount := range map[time.Duration]int{referenceDelay: 1, cellularDelay: 2} {
		f := newMeter()
		f.receive(1, model.SlotDuration/2, transit, &wire.Horizon{})
		f.Send(1, budget.Current, &wire.Horizon{})
		if f.Stamp(&f.Outbox[0]); len(f.Outbox[0].GetMessages()) != expectedCount {
			t.Errorf("transit=%v: messages=%v, expected %d", transit, f.Outbox[0].GetMessages(), expectedCount)
		}
	}
}

func TestSlowLinkWithoutRoundTripsRequestsThem(t *testing.T) {
	f := newMeter()
	f.exchange(2, cellularDelay, cellularDelay, 1, 2)
	for range 8 {
		f.Decide(f.Slot, 0).Level = 1
		f.Schedule.Backoff = overload.Backoff{}
		f.RunUntil(f.Now+model.SlotDuration, f.LinkMeter)
	}
	if pulls := componenttest.TakeSent[*wire.Pull](f.Fixture); len(pulls.Messages) == 0 {
		t.Error("no pull in 8 slots, expected a round trip that can show the recovery")
	}
}

func TestMeterIgnoresTheLatenessOfTheLastTimestampOfASlot(t *testing.T) {
	f := newMeter()
	for index := range model.NodeID(20) {
		f.SetTime((f.Slot + 1).GetStart())
		f.StartSlot()
		f.receive(1+index%2, cellularDelay-wire.TimestampUnit, cellularDelay, &wire.Echo{Delay: cellularDelay})
	}
	if slowdown := f.GetSlowdown(); slowdown != (roster.Slowdown{}) {
		t.Errorf("slowdown=%+v, expected none from timestamps that a late send has limited", slowdown)
	}
}
