package hostio

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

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
	UnsentCount       uint64
	LastUnsentAddress netip.AddrPort
	LastSendError     error
	// UnreadCount is the number of datagrams that did not fit the receive buffer.
	UnreadCount uint64
}

// Transport is a UDP socket with a deadline. It implements node.Transport.
type Transport struct {
	// sockets has more than one element only while the address changes. The first one sends.
	sockets []*Socket
	poller  *Poller
	clock   *Clock
	dscp    uint8
	isMuted bool
	// drops.UnreadCount covers only the closed sockets.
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
	return &Transport{sockets: []*Socket{socket}, poller: poller, clock: clock, dscp: dscp, deadline: model.Never}, nil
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

// AddWakeSource makes Run also wake up when file becomes readable. It must precede Run. Close closes file.
func (t *Transport) AddWakeSource(file *os.File) { t.poller.sources = append(t.poller.sources, file) }

// MuteSockets keeps arriving datagrams from waking Run while isMuted.
func (t *Transport) MuteSockets(isMuted bool) {
	if isMuted == t.isMuted {
		return
	}
	update := t.poller.addDescriptor
	if t.isMuted = isMuted; isMuted {
		update = t.poller.removeDescriptor
	}
	for _, socket := range t.sockets {
		if err := update(socket.descriptor); err != nil {
			panic("epoll_ctl: " + err.Error())
		}
	}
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
	for index, socket := range t.sockets {
		if packets = socket.ReceiveBatch(); len(packets) > 0 {
			return packets, len(packets) == BatchSize || index < len(t.sockets)-1
		}
	}
	return nil, false
}

// SetAddresses implements node.Transport.
func (t *Transport) SetAddresses(addresses []netip.AddrPort) error {
	for _, address := range addresses[1:] {
		// A failure is reported once the address is the first one.
		_, _ = t.bindSocket(address)
	}
	err := t.selectSender(addresses[0])
	// The epoch that names the host's new address arrives only at that address.
	wildcard := netip.AddrPortFrom(netip.PrefixFrom(addresses[0].Addr(), 0).Masked().Addr(), addresses[0].Port())
	switch sender := t.sockets[0]; {
	case sender.hasLostAddress():
		return errors.Join(cmp.Or(err, fmt.Errorf("the host no longer has the address %s", sender.address.Addr())), t.selectSender(wildcard))
	case errors.Is(err, unix.EADDRNOTAVAIL):
		// The previous socket remains the sender, because peers reply only to a source address that an epoch has named.
		_, wildcardError := t.bindSocket(wildcard)
		return errors.Join(err, wildcardError)
	case err != nil:
		return err
	}
	t.sockets = slices.DeleteFunc(t.sockets, func(socket *Socket) bool {
		if slices.Contains(addresses, socket.address) {
			return false
		}
		t.drops.UnreadCount += socket.GetUnreadCount()
		err = errors.Join(err, socket.Close())
		return true
	})
	return err
}

// selectSender makes Send use the socket with address.
func (t *Transport) selectSender(address netip.AddrPort) error {
	index, err := t.bindSocket(address)
	if err == nil {
		t.sockets[0], t.sockets[index] = t.sockets[index], t.sockets[0]
	}
	return err
}

// bindSocket returns the index of the socket with address, which it opens if necessary.
func (t *Transport) bindSocket(address netip.AddrPort) (int, error) {
	if index := slices.IndexFunc(t.sockets, func(socket *Socket) bool { return socket.address == address }); index >= 0 {
		return index, nil
	}
	socket, err := Listen(address, t.dscp, t.sockets...)
	if err != nil {
		return 0, err
	}
	t.MuteSockets(false)
	if err := t.poller.addDescriptor(socket.descriptor); err != nil {
		return 0, errors.Join(err, socket.Close())
	}
	t.sockets = append(t.sockets, socket)
	return len(t.sockets) - 1, nil
}

// Send implements node.Transport.
func (t *Transport) Send(_ model.Instant, address netip.AddrPort, datagram *protocol.Datagram) (isAccepted bool) {
	err := t.sockets[0].Send(address, datagram.Payload)
	if err != nil {
		t.drops.UnsentCount++
		t.drops.LastUnsentAddress, t.drops.LastSendError = address, err
	}
	return err == nil
}

// GetDrops returns the totals since OpenTransport.
func (t *Transport) GetDrops() Drops {
	drops := t.drops
	for _, socket := range t.sockets {
		drops.UnreadCount += socket.GetUnreadCount()
	}
	return drops
}

// Close releases the sockets. Run must have returned.
func (t *Transport) Close() error {
	err := t.poller.Close()
	for _, socket := range t.sockets {
		err = errors.Join(err, socket.Close())
	}
	return err
}
