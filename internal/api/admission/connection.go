package admission

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// connection never holds a lane's lock while it waits for its client.
type connection struct {
	net.Conn
	listener *Listener
	host     netip.Addr
	// ctx ends when the socket is closed.
	ctx    context.Context
	cancel context.CancelFunc
	usage  usageAccount
	// hostUsage is shared by the connections of host, so that a reconnect does not reset it.
	hostUsage *usageAccount
	// lastActivity is the time of the last socket I/O, as an offset from the listener's start.
	lastActivity atomic.Int64
	isPinned     atomic.Bool

	// mutex guards the fields below, and is held during the wait for a lane.
	mutex sync.Mutex
	// isServing is set from the end of a request until its reply is sent. A read in that time is
	// net/http's check for a disconnect, on another goroutine, and must not affect the lane.
	isServing  bool
	lockedLane *Lane
	lockedAt   time.Time
}

// Read leaves the lane, and returns in the default lane, in which the caller parses what it has received.
func (c *connection) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	if !c.isServing {
		c.releaseLane()
	}
	c.mutex.Unlock()
	byteCount, err := c.Conn.Read(buffer)
	if byteCount == 0 {
		return 0, err
	}
	c.markActive()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isServing && !c.acquireLane(c.listener.lane) {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

func (c *connection) Write(buffer []byte) (int, error) {
	c.leaveLane()
	defer c.markActive()
	return c.Conn.Write(buffer)
}

// CloseWrite lets net/http deliver an error reply before it closes a connection with unread input.
func (c *connection) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

func (c *connection) Close() error {
	err := c.closeSocket()
	c.leaveLane()
	return err
}

// closeSocket does not wait for the connection's goroutine, which fails at its next I/O and then calls Close.
func (c *connection) closeSocket() error {
	c.cancel()
	c.listener.removeConnection(c)
	return c.Conn.Close()
}

func (c *connection) markActive() { c.lastActivity.Store(int64(time.Since(c.listener.startTime))) }

func (c *connection) setServing(isServing bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isServing = isServing
}

func (c *connection) enterLane(lane *Lane) (isOpen bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.acquireLane(lane)
}

func (c *connection) leaveLane() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseLane()
}

// acquireLane requires the mutex. It first releases any other lane.
func (c *connection) acquireLane(lane *Lane) (isOpen bool) {
	if c.lockedLane == lane {
		return true
	}
	c.releaseLane()
	now := time.Now()
	if c.ctx.Err() != nil || !lane.acquireLock(c.ctx, c.hostUsage, now.Add(c.usage.getPenalty(now))) {
		return false
	}
	c.lockedLane, c.lockedAt = lane, time.Now()
	return true
}

// releaseLane requires the mutex.
func (c *connection) releaseLane() {
	if c.lockedLane == nil {
		return
	}
	now := time.Now()
	cost := now.Sub(c.lockedAt) + acquisitionOverhead
	c.usage.addCost(now, cost)
	c.hostUsage.addCost(now, cost)
	c.lockedLane.releaseLock(cost)
	c.lockedLane = nil
}
