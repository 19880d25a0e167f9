package fieldbus

import (
	"context"
	"net"
	"net/netip"
	"time"

	"golang.org/x/time/rate"
)

const (
	// readBytesPerSecond is the input rate of one listener, which its connections share
	// equally. It equals 1,000 Modbus read requests per second.
	readBytesPerSecond = 12_000
	// readBurstBytes exceeds the longest frame of both protocols.
	readBurstBytes = 512
	// minReadCostBytes is charged for a shorter read, because a system call costs CPU time at any length.
	minReadCostBytes = 12
	// sendBufferBytes bounds the kernel memory of a master that does not read.
	sendBufferBytes = 16 << 10
)

// connection is an accepted connection with a limited input rate. TCP flow control slows a faster master.
type connection struct {
	net.Conn
	host        netip.Addr
	table       *connectionTable
	readLimiter *rate.Limiter
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
}

func newConnection(socket net.Conn, table *connectionTable) *connection {
	c := &connection{Conn: socket, host: getHost(socket.RemoteAddr()), table: table, readLimiter: rate.NewLimiter(readBytesPerSecond, readBurstBytes)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	// The bucket starts empty, so that reconnecting does not raise a master's rate.
	c.readLimiter.AllowN(time.Now(), readBurstBytes)
	return c
}

// Read returns the received bytes once the connection's share of readBytesPerSecond covers them.
func (c *connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), readBurstBytes)])
	c.readLimiter.SetLimit(readBytesPerSecond / rate.Limit(c.table.markActive(c)))
	if c.readLimiter.WaitN(c.ctx, max(byteCount, minReadCostBytes)) != nil {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

func (c *connection) Close() error {
	c.cancel()
	c.table.removeConnection(c)
	return c.Conn.Close()
}
