package labhost

import (
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/node/hostio"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const noSendLimit = math.MaxInt

// emulatedTransport is a node.Transport that passes the datagrams of inner through an emulatedLink.
type emulatedTransport struct {
	inner         *hostio.Transport
	clock         *steppedClock
	sentDatagrams *atomic.Uint64

	// mutex guards the fields below, and all calls of inner but Run.
	mutex *sync.Mutex
	link  *emulatedLink
	// inbox is nil if the senders hold the datagrams. announcedCount is its count before the socket was last emptied.
	inbox          *labcontrol.Inbox
	announcedCount uint64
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
	if t.inbox != nil {
		timer, err := t.inbox.OpenTimer()
		if err != nil {
			return err
		}
		t.inner.AddWakeSource(timer)
	}
	return t.inner.Run(func(isReadable bool) bool {
		t.mutex.Lock()
		now := t.sendDueDatagrams(t.clock.trueClock.ReadInstant())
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
	if t.inbox != nil {
		t.inbox.ScheduleWake(t.link.underway.getNextDue())
		t.inner.MuteSockets(!t.link.hasOutsidePeer)
	}
}

func (t *emulatedTransport) ReceiveBatch() ([]hostio.Packet, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.packets = t.packets[:0]
	now := t.clock.trueClock.ReadInstant()
	// The socket can hold datagrams that are due before those that it has returned.
	if t.readSocket(&now) {
		return t.packets, true
	}
	for {
		datagram, isDue := t.link.takeIncoming(now)
		if !isDue {
			return t.packets, false
		}
		t.appendPacket(hostio.Packet{From: datagram.peer, Payload: datagram.payload, ReceivedAt: datagram.getArrivalTime(now)})
	}
}

// readSocket passes one batch to the link, and updates now. It omits the system call if the inbox shows that the
// socket is empty, but not at the node's deadline, because an outside peer announces nothing.
func (t *emulatedTransport) readSocket(now *model.Instant) (hasMore bool) {
	var announcedCount uint64
	if t.inbox != nil {
		t.inbox.ResetExpiredWake(now.Wall)
		announcedCount = t.inbox.GetDatagramCount()
		if announcedCount == t.announcedCount && !t.link.hasOutsidePeer && now.Monotonic < t.deadline {
			return false
		}
	}
	received, hasMore := t.inner.ReceiveBatch()
	if *now = t.clock.trueClock.ReadInstant(); !hasMore && len(received) > 0 {
		t.announcedCount = announcedCount
	}
	for index := range received {
		if !t.link.interceptPacket(*now, &received[index]) {
			t.appendPacket(received[index])
		}
	}
	return hasMore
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
	now = t.clock.removeStep(now)
	t.link.holdDatagram(now, address, datagram)
	t.sendDueDatagrams(now)
	return true
}

func (t *emulatedTransport) GetDrops() hostio.Drops {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.inner.GetDrops()
}

func (t *emulatedTransport) SetAddresses(addresses []netip.AddrPort) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// No sender announces a datagram to another address than that of the launch.
	for _, address := range addresses {
		t.link.hasOutsidePeer = t.link.hasOutsidePeer || address != t.link.addresses[t.link.id]
	}
	return t.inner.SetAddresses(addresses)
}

func (t *emulatedTransport) Close() error { return t.inner.Close() }

// sendDueDatagrams returns the true time at which no datagram was due.
func (t *emulatedTransport) sendDueDatagrams(now model.Instant) model.Instant {
	for ; ; now = t.clock.trueClock.ReadInstant() {
		datagram, isDue := t.link.takeOutgoing(now)
		if !isDue {
			return now
		}
		// Counting first keeps the count exact if SIGKILL arrives during the system call.
		t.sentDatagrams.Add(1)
		if t.outgoing.Payload = datagram.payload; !t.inner.Send(now, datagram.peer, &t.outgoing) {
			t.sentDatagrams.Add(^uint64(0))
			t.link.recorder.getTraffic(datagram.slot).LostDatagrams++
		} else if datagram.inbox != nil {
			datagram.inbox.AnnounceDatagram(datagram.times.due)
		}
	}
}

// drainEgress blocks until every held datagram is sent.
func (t *emulatedTransport) drainEgress() {
	for t.link.getNextSendTime() != model.Never {
		time.Sleep(t.link.getNextSendTime() - t.clock.trueClock.ReadInstant().Monotonic)
		t.sendDueDatagrams(t.clock.trueClock.ReadInstant())
	}
}
