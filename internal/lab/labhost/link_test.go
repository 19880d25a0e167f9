package labhost

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A burst from a fast link into a slow one must be delivered exactly when the
// link model delivers it, although the two ends have unrelated clocks.
func TestSenderSideHoldEqualsLinkModel(t *testing.T) {
	const slot, clockDifference, datagramCount = model.Slot(1000), 77 * time.Hour, 50
	fast, slow := linkmodel.Profile{Link: model.GetReferenceLink()}, linkmodel.Profile{Link: model.GetReferenceLink()}
	fast.LossPercent, slow.LossPercent, slow.RateKbitPerSecond, slow.BudgetPerSlot = 0, 0, 700, 40
	profiles, senderAddress := []linkmodel.Profile{fast, slow}, netip.MustParseAddrPort("127.0.0.1:1")
	newLink := func(id model.NodeID) *emulatedLink {
		return newEmulatedLink(id, []netip.AddrPort{senderAddress}, &labcontrol.Settings{Profiles: profiles, Seed: 1}, &recorder{})
	}
	datagram := protocol.Datagram{To: 1, Slot: slot, Payload: make([]byte, 40)}

	referenceSender, referenceReceiver := newLink(0).access, newLink(1).access
	var arrivals, expected, actual []time.Duration
	for range datagramCount {
		arrivals = append(arrivals, referenceSender.Send(0, slot, 1, len(datagram.Payload)).Arrivals[0])
	}
	slices.Sort(arrivals)
	for _, arrival := range arrivals {
		if delivery, fate := referenceReceiver.Receive(arrival, slot, 0, len(datagram.Payload)); fate == linkmodel.FateForwarded {
			expected = append(expected, delivery)
		}
	}

	sender, receiver := newLink(0), newLink(1)
	for range datagramCount {
		sender.holdDatagram(model.Instant{Wall: slot.GetStart()}, netip.AddrPort{}, &datagram)
	}
	for _, held := range sender.egress.datagrams {
		now := model.Instant{Wall: slot.GetStart() + held.due, Monotonic: clockDifference + held.due}
		if !receiver.interceptPacket(now, &hostio.Packet{From: senderAddress, Payload: held.payload, ReceivedAt: now.Wall}) {
			actual = append(actual, held.due)
		}
	}
	for _, held := range receiver.ingress.datagrams {
		actual = append(actual, held.due-clockDifference)
	}
	if traffic := receiver.recorder.getTraffic(slot); !slices.Equal(actual, expected) || traffic.IngressDatagrams != datagramCount || traffic.LostDatagrams != 10 {
		t.Fatalf("deliveries=%v traffic=%+v, expected %v and 10 of %d over budget", actual, traffic, expected, datagramCount)
	}
}
