package fieldbus

import (
	"io"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/mistral-grid/gridpact/internal/inbound"
)

const (
	// readBytesPerSecond is the input rate of one listener, which its connections share
	// equally. It equals 1,000 Modbus read requests per second.
	readBytesPerSecond = 12_000
	// A master that exceeds its share draws on the listener's reserve. That covers the positions of
	// model.MaxFeedersPerSite breakers, which must not miss the breaker timeout because other masters are connected.
	reserveBytes, reserveBytesPerSecond = 8192, 1000
	// readBurstBytes exceeds the longest frame of each protocol.
	readBurstBytes = 512
	// minReadCostBytes is charged for a shorter read, because a system call costs CPU time at any length.
	minReadCostBytes = 12
)

// Connection is a master's connection with a limited input rate. TCP flow control slows a faster master.
type Connection struct {
	*inbound.Conn
	// Stream carries the frames. It is the Connection itself, or TLS over it.
	Stream               io.ReadWriter
	listener             *inbound.Listener
	readLimiter, reserve *rate.Limiter
	// hasInput is set once a read has returned data.
	hasInput bool
	// probedAt is when WaitForAbandonment last probed the master.
	probedAt time.Time
}

func newConnection(accepted *inbound.Conn, listener *inbound.Listener, reserve *rate.Limiter) *Connection {
	c := &Connection{Conn: accepted, listener: listener, reserve: reserve, readLimiter: rate.NewLimiter(readBytesPerSecond, readBurstBytes)}
	// The bucket starts empty, so that reconnecting does not raise a master's rate.
	c.readLimiter.AllowN(time.Now(), readBurstBytes)
	c.Stream = c
	return c
}

// Read returns the received bytes once the connection's share of readBytesPerSecond, or the reserve, covers them.
func (c *Connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), readBurstBytes)])
	c.hasInput = c.hasInput || byteCount > 0
	c.readLimiter.SetLimit(readBytesPerSecond / rate.Limit(max(1, c.listener.GetConnectionCount())))
	cost, now := max(byteCount, minReadCostBytes), time.Now()
	if !c.readLimiter.AllowN(now, cost) && !c.reserve.AllowN(now, cost) && c.readLimiter.WaitN(c.GetContext(), cost) != nil {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

// WaitForAbandonment follows the read of a command. It returns when a close by the master that preceded the call has
// arrived. sendProbe sends any frame, which the host of a master that has closed answers with a reset, even if its FIN
// is lost. The goroutine that reads must call it, so that the wait delays no report.
func (c *Connection) WaitForAbandonment(sendProbe func()) {
	if time.Since(c.probedAt) < inbound.MinRetransmissionTimeout || (inbound.Write{Connection: c.Conn}).IsCurrent() {
		c.WaitForPendingClose()
		return
	}
	c.ProbeClient(sendProbe)
	c.probedAt = time.Now()
}
