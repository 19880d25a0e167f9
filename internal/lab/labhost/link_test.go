package labhost

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	testSlot     = model.Slot(1000)
	testSeed     = 1
	payloadBytes = 40
)

// testNetwork joins emulated links by an instant, lossless socket. Controller I is in zone I/2, and each zone has its own monotonic clock.
type testNetwork struct {
	*labcontrol.Network
	links     []*emulatedLink
	addresses []netip.AddrPort
	// elapsed is the time since the start of testSlot.
	elapsed time.Duration
}

func newLosslessProfile(rateKbitPerSecond float64) linkmodel.Profile {
	profile := linkmodel.Profile{Link: model.GetReferenceLink()}
	profile.LossPercent, profile.RateKbitPerSecond = 0, rateKbitPerSecond
	return profile
}

func newTestNetwork(t *testing.T, profiles []linkmodel.Profile, trunkKbitPerSecond float64) *testNetwork {
	t.Helper()
	shared, err := labcontrol.NewNetwork(profiles, trunkKbitPerSecond)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { shared.Close() })
	network := &testNetwork{Network: shared}
	var zones []int
	for id := range profiles {
		network.addresses, zones = append(network.addresses, netip.AddrPortFrom(netip.IPv6Loopback(), uint16(id))), append(zones, id/2)
	}
	for id := range model.NodeID(len(profiles)) {
		network.links = append(network.links, newEmulatedLink(id, network.addresses, zones, &labcontrol.Settings{Network: shared, Seed: testSeed}, &recorder{}))
	}
	return network
}

func (n *testNetwork) readClock(id model.NodeID) model.Instant {
	return model.Instant{Wall: testSlot.GetStart() + n.elapsed, Monotonic: time.Duration(id/2)*77*time.Hour + n.elapsed}
}

func (n *testNetwork) sendDatagrams(from, to model.NodeID, count int) {
	for range count {
		n.links[from].holdDatagram(n.readClock(from), n.addresses[to], &protocol.Datagram{To: to, Slot: testSlot, Payload: make([]byte, payloadBytes)})
	}
}

// listDeliveries runs until no datagram is held, and returns the delivery times in ascending order.
func (n *testNetwork) listDeliveries() (deliveries []time.Duration) {
	for {
		var link *emulatedLink
		wait := model.Never
		for _, candidate := range n.links {
			now := n.readClock(candidate.id)
			if due := min(candidate.getNextSendTime(), candidate.getNextDeliveryTime()); due != model.Never && due-now.Monotonic < wait {
				link, wait = candidate, due-now.Monotonic
			}
			if due := candidate.underway.getNextDue(); due != model.Never && due-now.Wall < wait {
				link, wait = candidate, due-now.Wall
			}
		}
		if link == nil {
			return deliveries
		}
		n.elapsed += wait
		now := n.readClock(link.id)
		if sent, isDue := link.takeOutgoing(now); isDue {
			to := model.NodeID(sent.peer.Port())
			if !n.links[to].interceptPacket(n.readClock(to), &hostio.Packet{From: n.addresses[link.id], Payload: sent.payload, ReceivedAt: now.Wall}) {
				deliveries = append(deliveries, n.elapsed)
			}
		} else if _, isDue := link.takeIncoming(now); isDue {
			deliveries = append(deliveries, n.elapsed)
		}
	}
}

// computeDeliveries is the reference: each sender sends count datagrams to its receiver, and they pass each stage in time order.
func computeDeliveries(profiles []linkmodel.Profile, trunkKbitPerSecond float64, count int, flows [][2]model.NodeID) (deliveries []time.Duration) {
	type datagram struct {
		at, delay time.Duration
		from, to  model.NodeID
	}
	var links []*linkmodel.AccessLink
	for id := range profiles {
		links = append(links, linkmodel.NewAccessLink(model.NodeID(id), profiles, testSeed))
	}
	var datagrams []datagram
	for _, flow := range flows {
		for range count {
			sent := links[flow[0]].Send(0, testSlot, flow[1], payloadBytes)
			datagrams = append(datagrams, datagram{sent.Departure, sent.Arrivals[0] - sent.Departure, flow[0], flow[1]})
		}
	}
	runStage := func(pass func(*datagram)) {
		slices.SortStableFunc(datagrams, func(a, b datagram) int { return cmp.Compare(a.at, b.at) })
		for index := range datagrams {
			pass(&datagrams[index])
		}
	}
	outbound, inbound := make([]linkmodel.TrunkQueue, len(profiles)), make([]linkmodel.TrunkQueue, len(profiles))
	passTrunk := func(trunk *linkmodel.TrunkQueue, d *datagram) {
		if trunkKbitPerSecond > 0 && d.from/2 != d.to/2 {
			d.at, _ = trunk.Enqueue(trunkKbitPerSecond, d.at, payloadBytes)
		}
	}
	runStage(func(d *datagram) { passTrunk(&outbound[d.from/2], d); d.at += d.delay })
	runStage(func(d *datagram) { passTrunk(&inbound[d.to/2], d) })
	runStage(func(d *datagram) {
		if delivery, fate := links[d.to].Receive(d.at, testSlot, d.from, payloadBytes); fate == linkmodel.FateForwarded {
			deliveries = append(deliveries, delivery)
		}
	})
	slices.Sort(deliveries)
	return deliveries
}

func TestDeliveryTimesEqualTheLinkModel(t *testing.T) {
	const countPerFlow = 25
	var profiles []linkmodel.Profile
	for _, rateKbitPerSecond := range []float64{1000, 913, 701, 1103, 811, 1000} {
		profiles = append(profiles, newLosslessProfile(rateKbitPerSecond))
	}
	profiles[2].BudgetPerSlot, profiles[2].OverheadBytes = 40, 56
	for name, test := range map[string]struct {
		trunkKbitPerSecond float64
		flows              [][2]model.NodeID
		expectedLostCount  uint32
	}{
		"burst into a slow link":          {0, [][2]model.NodeID{{0, 2}, {1, 2}}, 10},
		"shared outbound trunk":           {599, [][2]model.NodeID{{0, 2}, {1, 4}}, 0},
		"shared inbound trunk":            {599, [][2]model.NodeID{{0, 2}, {4, 3}}, 0},
		"trunk and zone into one ingress": {599, [][2]model.NodeID{{0, 2}, {3, 2}}, 10},
	} {
		for _, inboxCount := range []int{0, len(profiles)} {
			t.Run(fmt.Sprintf("%s with %d inboxes", name, inboxCount), func(t *testing.T) {
				network := newTestNetwork(t, profiles, test.trunkKbitPerSecond)
				testutil.RequireNoError(t, network.OpenInboxes(inboxCount))
				for _, flow := range test.flows {
					network.sendDatagrams(flow[0], flow[1], countPerFlow)
				}
				testutil.RequireEqual(t, "deliveries", network.listDeliveries(), computeDeliveries(profiles, test.trunkKbitPerSecond, countPerFlow, test.flows))
				testutil.RequireEqual(t, "lost datagrams", network.links[2].recorder.getTraffic(testSlot).LostDatagrams, test.expectedLostCount)
			})
		}
	}
}

func TestLinkChangeReachesBothEnds(t *testing.T) {
	profile := newLosslessProfile(1000)
	profile.Jitter = 0
	network := newTestNetwork(t, []linkmodel.Profile{profile, profile}, 0)
	changed := profile
	changed.Delay, changed.RateKbitPerSecond = 30*time.Millisecond, 64
	for _, receiver := range []linkmodel.Profile{profile, changed, profile} {
		testutil.RequireNoError(t, network.SetProfile(1, receiver))
		expected := network.elapsed + profile.GetSerializationTime(payloadBytes) + receiver.Delay + receiver.GetSerializationTime(payloadBytes)
		network.sendDatagrams(0, 1, 2)
		testutil.RequireEqual(t, "deliveries", network.listDeliveries(), []time.Duration{expected, expected + receiver.GetSerializationTime(payloadBytes)})
	}
}

func TestDatagramToASiteAddedAfterTheLaunchIsSent(t *testing.T) {
	const addedID = 2
	network := newTestNetwork(t, []linkmodel.Profile{newLosslessProfile(1000), newLosslessProfile(1000)}, 1000)
	sender, address := network.links[0], netip.AddrPortFrom(netip.IPv6Loopback(), addedID)
	sender.holdDatagram(network.readClock(0), address, &protocol.Datagram{To: addedID, Slot: testSlot, Payload: make([]byte, payloadBytes)})
	network.elapsed = model.SlotDuration
	if sent, isDue := sender.takeOutgoing(network.readClock(0)); !isDue || sent.peer != address {
		t.Errorf("isDue=%t peer=%v, expected a datagram to %v", isDue, sent.peer, address)
	}
}

func TestLateSenderDelaysTheDeliveryButNotTheArrivalTime(t *testing.T) {
	profiles := slices.Repeat([]linkmodel.Profile{newLosslessProfile(1000)}, 2)
	// The two networks share no memory, as on two hosts.
	sending, receiving := newTestNetwork(t, profiles, 0), newTestNetwork(t, profiles, 0)
	sending.sendDatagrams(0, 1, 1)
	dueTime := sending.links[0].getNextSendTime()
	sending.elapsed = dueTime + 40*time.Millisecond
	now := sending.readClock(0)
	sent, _ := sending.links[0].takeOutgoing(now)
	packet := hostio.Packet{From: sending.addresses[0], Payload: sent.payload, ReceivedAt: now.Wall}
	testutil.RequireEqual(t, "is held", receiving.links[1].interceptPacket(now, &packet), false)
	testutil.RequireEqual(t, "payload", packet.Payload, make([]byte, payloadBytes))
	if offset := packet.ReceivedAt - testSlot.GetStart(); (offset - dueTime).Abs() > time.Microsecond {
		t.Errorf("arrival offset=%v, expected %v", offset, dueTime)
	}
}

func TestKillLosesOnlyTheDatagramsInTheEgress(t *testing.T) {
	const sentCount, departedCount = 5, 2
	profile := newLosslessProfile(1000)
	network := newTestNetwork(t, []linkmodel.Profile{profile, profile}, 0)
	testutil.RequireNoError(t, network.OpenInboxes(2))
	network.sendDatagrams(0, 1, sentCount)
	testutil.RequireEqual(t, "send time", network.links[0].getNextSendTime(), network.readClock(0).Monotonic)
	network.FindInbox(0).SetKillTime(testSlot.GetStart() + departedCount*profile.GetSerializationTime(payloadBytes))
	testutil.RequireEqual(t, "deliveries of the killed process", len(network.listDeliveries()), departedCount)
	network.sendDatagrams(0, 1, sentCount)
	testutil.RequireEqual(t, "deliveries of the next process", len(network.listDeliveries()), sentCount)
}
