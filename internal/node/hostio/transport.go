package hostio

import (
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// timerTolerance absorbs the noise with which the engine converts one deadline between the clocks at each call.
	timerTolerance = 10 * time.Microsecond
	// maxTimerDelay keeps model.Never from overflowing the kernel's timer.
	maxTimerDelay = time.Hour
)

// Drops counts the datagrams that the kernel has dropped.
type Drops struct {
	// UnsentCount is the number of datagrams that the kernel refused, or that the interface's queue dropped on arrival.
	UnsentCount, UnsentPayloadBytes uint64
	LastUnsentAddress               netip.AddrPort
	LastSendError                   error
	// UnreadCount is the number of datagrams that did not fit the receive buffer.
	UnreadCount uint64
}

// Transport is a UDP socket with a deadline. It implements node.Transport.
type Transport struct {
	socket   *Socket
	poller   *Poller
	clock    *Clock
	drops    Drops
	deadline time.Duration
	// hasTimerExpired forces the next SetDeadline to set the timer, which clears its readiness.
	hasTimerExpired atomic.Bool
}

// OpenTransport binds a socket to address. Deadlines refer to clock.
func OpenTransport(address netip.AddrPort, dscp uint8, clock *Clock) (*Transport, error) {
	socket, err := Listen(address, dscp)
	if err != nil {
		return nil, err
	}
	poller, err := NewPoller(socket)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &Transport{socket: socket, poller: poller, clock: clock, deadline: model.Never}, nil
}

// Run implements node.Transport.
func (t *Transport) Run(handle func(isReadable bool) (done bool)) error {
	return t.poller.Run(func(readiness Readiness) bool {
		if readiness.HasTimerExpired {
			t.hasTimerExpired.Store(true)
		}
		return handle(readiness.IsReadable)
	})
}

// SetDeadline implements node.Transport. It makes no system call if the timer is already set to deadline.
func (t *Transport) SetDeadline(deadline time.Duration) {
	if t.hasTimerExpired.Swap(false) || (deadline-t.deadline).Abs() > timerTolerance {
		t.deadline = deadline
		t.poller.SetTimer(min(deadline-t.clock.ReadInstant().Monotonic, maxTimerDelay))
	}
}

// ReceiveBatch implements node.Transport.
func (t *Transport) ReceiveBatch() (packets []Packet, hasMore bool) {
	packets = t.socket.ReceiveBatch()
	return packets, len(packets) == BatchSize
}

// Send implements node.Transport.
func (t *Transport) Send(_ model.Instant, address netip.AddrPort, datagram *protocol.Datagram) (isAccepted bool) {
	err := t.socket.Send(address, datagram.Payload)
	if err != nil {
		t.drops.UnsentCount++
		t.drops.UnsentPayloadBytes += uint64(len(datagram.Payload))
		t.drops.LastUnsentAddress, t.drops.LastSendError = address, err
	}
	return err == nil
}

// GetDrops returns the totals since OpenTransport.
func (t *Transport) GetDrops() Drops {
	t.drops.UnreadCount = t.socket.GetUnreadCount()
	return t.drops
}

// Close releases the socket. Run must have returned.
func (t *Transport) Close() error { return errors.Join(t.poller.Close(), t.socket.Close()) }
