package inbound

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// kernelTick is the coarsest resolution of the times in TCP_INFO, that of a kernel with CONFIG_HZ=100.
	kernelTick = 10 * time.Millisecond
	// closeWaitMargin covers the queues and the retransmitted segments that can precede a FIN.
	closeWaitMargin = 20 * time.Millisecond
	maxCloseWait    = 500 * time.Millisecond
	// maxRetransmissionTimeout bounds TCP's backoff, and so the wait of a write after a network failure has ended.
	// It is the lowest value that the kernel accepts. A path with a longer round trip gets more.
	maxRetransmissionTimeout = time.Second
	// kernelMaxRetransmissionTimeout is the default, and the highest value that the kernel accepts.
	kernelMaxRetransmissionTimeout = 120 * time.Second
	// synAckTimeout is the kernel's first timeout in a handshake. Each further one is at most twice the previous one.
	synAckTimeout = time.Second
	// unreachableClientTimeout equals the keep-alive timeout of package net.
	unreachableClientTimeout = 150 * time.Second
	// acknowledgementPollInterval is needed because no socket event signals an acknowledgement.
	acknowledgementPollInterval = 5 * time.Millisecond
)

// Conn is an accepted connection. It is safe for concurrent use.
type Conn struct {
	net.Conn
	Host netip.Addr
	// ClientName is Host as text, unless a handshake has replaced it before the first request.
	ClientName string
	// HostState is shared by the open connections of Host.
	HostState any

	socket   *net.TCPConn
	listener *Listener
	ctx      context.Context
	cancel   context.CancelFunc
	// openedAt precedes the client's first send, and establishedAt is the end of the handshake, both within kernelTick.
	openedAt, establishedAt time.Time
	// backoffLimit is the time.Duration that limitBackoff has last set.
	backoffLimit atomic.Int64
	// acceptEvent and lastEvent are values of Listener.eventCount.
	acceptEvent      uint64
	lastEvent        atomic.Uint64
	isPinned         atomic.Bool
	writtenByteCount atomic.Uint64
	// isResetForBackoff is set if waitForAcknowledgement has closed the connection.
	isResetForBackoff atomic.Bool
	// repliedAt is nil before the first Write, closedAt before Close, and probedAt before WaitForPendingClose.
	repliedAt, closedAt, probedAt atomic.Pointer[time.Time]
}

func newConn(listener *Listener, socket *net.TCPConn, host netip.Addr) *Conn {
	c := &Conn{Conn: socket, Host: host, socket: socket, listener: listener, acceptEvent: listener.eventCount.Add(1)}
	c.ClientName = host.String()
	c.ctx, c.cancel = context.WithCancel(context.Background())
	// Before the first send, Last_data_sent counts from the end of the handshake.
	info := c.readTCPInfo()
	c.establishedAt = time.Now().Add(-time.Duration(info.Last_data_sent) * time.Millisecond)
	c.openedAt = c.establishedAt.Add(-getMaxHandshakeDuration(&info))
	c.limitBackoff(time.Duration(info.Rto) * time.Microsecond)
	// By default the kernel closes a connection after 15 retransmissions, which would now take only 15 s.
	c.setOption(unix.TCP_USER_TIMEOUT, int(unreachableClientTimeout.Milliseconds()))
	return c
}

// getMaxHandshakeDuration bounds the time since the first SYN-ACK, from which on the client can have been connected.
func getMaxHandshakeDuration(info *unix.TCPInfo) time.Duration {
	if info.Total_retrans == 0 {
		return time.Duration(info.Rtt) * time.Microsecond
	}
	const maxDoublingCount = 20
	// The handshake has ended before the timeout that follows its last retransmission.
	return synAckTimeout<<min(info.Total_retrans+1, maxDoublingCount) - synAckTimeout
}

// limitBackoff has no effect before Linux 6.15. A limit below the round trip would make TCP retransmit every segment.
func (c *Conn) limitBackoff(timeout time.Duration) {
	limit := min(max(timeout, maxRetransmissionTimeout), kernelMaxRetransmissionTimeout)
	if c.backoffLimit.Swap(int64(limit)) != int64(limit) {
		c.setOption(unix.TCP_RTO_MAX_MS, int(limit.Milliseconds()))
	}
}

func (c *Conn) setOption(option, value int) {
	c.controlSocket(func(descriptor int) { _ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, option, value) })
}

// GetEstablishedTime returns when the handshake ended, before which no input has arrived.
func (c *Conn) GetEstablishedTime() time.Time { return c.establishedAt }

// GetContext returns a context that ends at Close.
func (c *Conn) GetContext() context.Context { return c.ctx }

func (c *Conn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		c.markActive()
	}
	return byteCount, err
}

func (c *Conn) Write(buffer []byte) (int, error) {
	c.markActive()
	c.repliedAt.Store(new(time.Now()))
	byteCount, err := c.Conn.Write(buffer)
	c.writtenByteCount.Add(uint64(byteCount))
	return byteCount, err
}

// CloseWrite lets net/http deliver an error reply before it closes a connection with unread input.
func (c *Conn) CloseWrite() error { return c.socket.CloseWrite() }

// Close removes the connection from its listener's limits.
func (c *Conn) Close() error {
	c.cancel()
	c.closedAt.CompareAndSwap(nil, new(time.Now()))
	c.listener.removeConnection(c)
	return c.Conn.Close()
}

// ResetConnection is Close, but discards the unacknowledged data, behind which a FIN would wait. It leaves no socket in the kernel.
func (c *Conn) ResetConnection() {
	_ = c.socket.SetLinger(0)
	_ = c.Close()
}

// IsRetransmitting reports whether a retransmission timeout has expired since the client's host last acknowledged data.
func (c *Conn) IsRetransmitting() bool { return c.readTCPInfo().Retransmits > 0 }

// GetReceiveTime returns when the host last received data on the connection, at most two kernelTicks too late.
// Unlike the time of a read, it does not depend on whether the process was running.
func (c *Conn) GetReceiveTime() time.Time {
	now := time.Now()
	return now.Add(-max(0, time.Duration(c.readTCPInfo().Last_data_recv)*time.Millisecond-kernelTick))
}

// GetReceiveProgress returns how many bytes and data segments the host has received on the connection.
func (c *Conn) GetReceiveProgress() (byteCount uint64, segmentCount uint32) {
	info := c.readTCPInfo()
	return info.Bytes_received, info.Data_segs_in
}

// GetReplyTime returns when the last Write began, or else when the connection was opened.
func (c *Conn) GetReplyTime() time.Time { return *cmp.Or(c.repliedAt.Load(), &c.openedAt) }

// GetWrittenByteCount returns the total of the completed calls of Write.
func (c *Conn) GetWrittenByteCount() uint64 { return c.writtenByteCount.Load() }

// GetSendProgress returns how many written bytes the client's host has acknowledged, and whether that is all of them.
func (c *Conn) GetSendProgress() (acknowledgedByteCount uint64, isComplete bool) {
	info := c.readTCPInfo()
	return info.Bytes_acked, info.Unacked == 0 && info.Notsent_bytes == 0
}

// isClosed reports whether a FIN or a reset has arrived, even behind unread data, or Close has been called.
func (c *Conn) isClosed() bool { return c.readTCPInfo().State != unix.BPF_TCP_ESTABLISHED }

// WaitForPendingClose gives the FIN of a client that has closed the connection the time to arrive. After
// a network failure, TCP retransmits one segment, and sends the rest only when that one is acknowledged.
// The FIN can be lost too, so the call also waits until the client has acknowledged all that was written before it.
func (c *Conn) WaitForPendingClose() {
	// Whatever the client sent before the last wait has arrived during it, and nothing since has been retransmitted.
	if probedAt := c.probedAt.Load(); probedAt != nil && time.Since(*probedAt) < MinRetransmissionTimeout {
		return
	}
	// The option sends a delayed acknowledgement at once.
	c.setOption(unix.TCP_QUICKACK, 1)
	byteCount := c.GetWrittenByteCount()
	roundTrip := time.Duration(c.readTCPInfo().Min_rtt) * time.Microsecond
	time.Sleep(min(2*roundTrip+closeWaitMargin, maxCloseWait))
	c.waitForAcknowledgement(byteCount)
	c.probedAt.Store(new(time.Now()))
}

// ProbeClient is WaitForPendingClose for a protocol in which the server can send unsolicited data, as sendProbe does.
// A closed socket still acknowledges a duplicate of data that it has received, so a retransmitted probe is repeated.
func (c *Conn) ProbeClient(sendProbe func()) {
	const maxDoublingCount = 7
	for attempt := 0; ; attempt++ {
		// The round trip can have grown. Without TCP timestamps, retransmissions hide that from the kernel's estimate.
		info := c.readTCPInfo()
		timeout := max(time.Duration(info.Rtt+4*info.Rttvar)*time.Microsecond+MinRetransmissionTimeout, maxRetransmissionTimeout)
		c.limitBackoff(timeout << min(max(attempt-1, 0), maxDoublingCount))
		retransmissionCount := info.Total_retrans
		sendProbe()
		c.probedAt.Store(nil)
		c.WaitForPendingClose()
		if c.isClosed() || c.readTCPInfo().Total_retrans == retransmissionCount {
			return
		}
	}
}

// waitForAcknowledgement returns when the client's host has acknowledged the first byteCount written bytes, or either
// side has closed, at the latest after unreachableClientTimeout. A host answers new data for a closed socket with a reset.
// Instead of waiting for a long backoff, it resets the connection, so that the client can repeat its write on a new one.
func (c *Conn) waitForAcknowledgement(byteCount uint64) {
	for info := c.readTCPInfo(); info.Bytes_acked < byteCount && !c.isClosed(); info = c.readTCPInfo() {
		if isInLongBackoff(&info, time.Duration(c.backoffLimit.Load())) {
			c.isResetForBackoff.Store(true)
			c.ResetConnection()
			return
		}
		time.Sleep(acknowledgementPollInterval)
	}
}

// isInLongBackoff reports whether the last retransmission is lost, and the next is over limit away.
// That is impossible where limitBackoff has an effect.
func isInLongBackoff(info *unix.TCPInfo, limit time.Duration) bool {
	timeout, elapsed := time.Duration(info.Rto)*time.Microsecond, time.Duration(info.Last_data_sent)*time.Millisecond
	initialTimeout := timeout >> info.Backoff
	return info.Unacked > 0 && elapsed > initialTimeout && timeout-elapsed > limit
}

// readTCPInfo returns the zero value after Close.
func (c *Conn) readTCPInfo() (info unix.TCPInfo) {
	c.controlSocket(func(descriptor int) {
		if result, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *result
		}
	})
	return info
}

func (c *Conn) controlSocket(control func(descriptor int)) {
	rawSocket, _ := c.socket.SyscallConn() // It fails only for a nil socket.
	_ = rawSocket.Control(func(descriptor uintptr) { control(int(descriptor)) })
}
