package labhost

import (
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/node"
	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const noSendLimit = math.MaxInt

// emulatedTransport is a node.Transport that passes the datagrams of inner through an emulatedLink.
type emulatedTransport struct {
	inner         node.Transport
	clock         *steppedClock
	sentDatagrams *atomic.Uint64

	// mutex guards the fields below, and all calls of inner but Run.
	mutex *sync.Mutex
	link  *emulatedLink
	// deadline is the node's.
	deadline time.Duration
	// sendLimit is the number of datagrams that Send still accepts, or noSendLimit.
	sendLimit int
	packets   []hostio.Packet
	// outgoing is the argument of inner.Send. As a field it needs no allocation.
	outgoing protocol.Datagram
}

// Run does not call handle for a wake-up that only sends held datagrams.
func (t *emulatedTransport) Run(handle func(isReadable bool) (done bool)) error {
	return t.inner.Run(func(isReadable bool) bool {
		t.mutex.Lock()
		now := t.sendDueDatagrams()
		t.link.recorder.flushTraffic(now)
		isReadable = isReadable || now.Monotonic >= t.link.getNextDeliveryTime()
		isNodeDue := isReadable || now.Monotonic >= t.deadline
		if !isNodeDue {
			t.updateDeadline()
		}
		t.mutex.Unlock()
		return isNodeDue && handle(isReadable)
	})
}

func (t *emulatedTransport) SetDeadline(deadline time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deadline = deadline
	t.updateDeadline()
}

func (t *emulatedTransport) updateDeadline() {
	t.inner.SetDeadline(min(t.deadline, t.link.getNextSendTime(), t.link.getNextDeliveryTime()))
}

func (t *emulatedTransport) ReceiveBatch() ([]hostio.Packet, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	received, hasMore := t.inner.ReceiveBatch()
	now := t.clock.trueClock.ReadInstant()
	t.packets = t.packets[:0]
	for index := range received {
		if !t.link.interceptPacket(now, &received[index]) {
			t.appendPacket(received[index])
		}
	}
	for {
		datagram, isDue := t.link.takeIncoming(now)
		if !isDue {
			return t.packets, hasMore
		}
		t.appendPacket(hostio.Packet{From: datagram.peer, Payload: datagram.payload, ReceivedAt: datagram.getArrivalTime(now)})
	}
}

// appendPacket converts the arrival time to the stepped clock.
func (t *emulatedTransport) appendPacket(packet hostio.Packet) {
	packet.ReceivedAt += time.Duration(t.clock.step.Load())
	t.packets = append(t.packets, packet)
}

func (t *emulatedTransport) Send(now model.Instant, address netip.AddrPort, datagram *protocol.Datagram) (isAccepted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sendLimit == 0 {
		return false
	}
	if t.sendLimit != noSendLimit {
		t.sendLimit--
	}
	t.link.holdDatagram(t.clock.removeStep(now), address, datagram)
	return true
}

func (t *emulatedTransport) GetDrops() hostio.Drops {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.inner.GetDrops()
}

func (t *emulatedTransport) SetAddresses(addresses []netip.AddrPort) error {
	return t.inner.SetAddresses(addresses)
}

func (t *emulatedTransport) Close() error { return t.inner.Close() }

// sendDueDatagrams returns the true time at which no datagram was due.
func (t *emulatedTransport) sendDueDatagrams() model.Instant {
	for {
		now := t.clock.trueClock.ReadInstant()
		datagram, isDue := t.link.takeOutgoing(now)
		if !isDue {
			return now
		}
		// Counting first keeps the count exact if SIGKILL arrives during the system call.
		t.sentDatagrams.Add(1)
		if t.outgoing.Payload = datagram.payload; !t.inner.Send(now, datagram.peer, &t.outgoing) {
			t.sentDatagrams.Add(^uint64(0))
			t.link.recorder.getTraffic(datagram.slot).LostDatagrams++
		}
	}
}

// drainEgress blocks until every held datagram is sent.
func (t *emulatedTransport) drainEgress() {
	for now := t.sendDueDatagrams(); t.link.getNextSendTime() != model.Never; now = t.sendDueDatagrams() {
		time.Sleep(t.link.getNextSendTime() - now.Monotonic)
	}
}
