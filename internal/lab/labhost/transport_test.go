package labhost

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	transportDelay = 30 * time.Millisecond
	receiveTimeout = 20 * time.Second
)

// openTransports returns two transports with real sockets and inboxes.
func openTransports(t *testing.T) (transports [2]*emulatedTransport) {
	t.Helper()
	profile := newLosslessProfile(1e6)
	profile.Delay = transportDelay
	network := newTestNetwork(t, []linkmodel.Profile{profile, profile}, 0)
	testutil.RequireNoError(t, network.OpenInboxes(len(transports)))
	for id, link := range network.links {
		probe, err := net.ListenPacket("udp", "127.0.0.1:0")
		testutil.RequireNoError(t, err)
		network.addresses[id] = netip.MustParseAddrPort(probe.LocalAddr().String())
		testutil.RequireNoError(t, probe.Close())
		clock := new(hostio.Clock)
		inner, err := hostio.OpenTransport(network.addresses[id], 0, clock)
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { inner.Close() })
		link.recorder.writeRecords = func([]history.Record) {}
		transports[id] = &emulatedTransport{
			inner: inner, clock: &steppedClock{trueClock: clock}, sentDatagrams: new(atomic.Uint64), mutex: new(sync.Mutex),
			link: link, inbox: network.FindInbox(link.id), deadline: model.Never, sendLimit: noSendLimit,
		}
	}
	return transports
}

// runReceiver runs an event loop without deadlines, and returns a function that waits for the time of its next delivery.
func runReceiver(t *testing.T, receiver *emulatedTransport) (waitForDelivery func() time.Time) {
	t.Helper()
	deliveries, result := make(chan time.Time, 1024), make(chan error)
	go func() {
		result <- receiver.Run(func(bool) bool {
			for hasMore := true; hasMore; {
				var packets []hostio.Packet
				packets, hasMore = receiver.ReceiveBatch()
				for range packets {
					deliveries <- time.Now()
				}
			}
			receiver.SetDeadline(model.Never)
			return t.Context().Err() != nil
		})
	}()
	t.Cleanup(func() {
		receiver.SetDeadline(0)
		testutil.RequireNoError(t, <-result)
	})
	return func() (deliveredAt time.Time) {
		select {
		case deliveredAt = <-deliveries:
		case <-time.After(receiveTimeout):
			t.Fatalf("no delivery within timeout=%v", receiveTimeout)
		}
		return deliveredAt
	}
}

func TestInboxDeliversAfterTheDelayWhileTheSenderNeverWakes(t *testing.T) {
	transports := openTransports(t)
	sender, waitForDelivery := transports[0], runReceiver(t, transports[1])
	// The last burst also wakes the receiver before any of its datagrams is due.
	for _, burstCount := range []int{1, 3, 100} {
		sentAt := time.Now()
		for range burstCount {
			datagram := protocol.Datagram{To: 1, Payload: make([]byte, payloadBytes)}
			sender.Send(sender.clock.ReadInstant(), sender.link.addresses[1], &datagram)
		}
		for range burstCount {
			if delay := waitForDelivery().Sub(sentAt); delay < transportDelay {
				t.Fatalf("delay=%v, expected at least %v", delay, transportDelay)
			}
		}
	}
}

func TestOutsidePeerWakesTheReceiverAfterItsFirstDatagram(t *testing.T) {
	transports := openTransports(t)
	sender, waitForDelivery := transports[0], runReceiver(t, transports[1])
	for index := range 3 {
		datagram := protocol.Datagram{Payload: make([]byte, payloadBytes)}
		if sender.inner.Send(model.Instant{}, sender.link.addresses[1], &datagram); index == 0 {
			transports[1].SetDeadline(0)
		}
		waitForDelivery()
	}
}
