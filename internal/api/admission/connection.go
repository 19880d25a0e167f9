package admission

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/inbound"
)

const writeDeadlineExtension = 10 * time.Second

// connection never holds a lane's lock while it waits for its client.
type connection struct {
	*inbound.Conn
	defaultLane *Lane
	// ctx ends when the socket is closed.
	ctx   context.Context
	usage usageAccount
	// hostUsage is shared by the connections of host, so that a reconnect does not reset it.
	hostUsage *usageAccount
	times     exchangeTimes
	arrivals  arrivalTimes
	// acknowledgedAtDeadline is the number of acknowledged bytes when a write deadline last expired.
	acknowledgedAtDeadline atomic.Uint64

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
	c.arrivals.observeRead(byteCount)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isServing && !c.acquireLane(c.defaultLane) {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

// Write extends an expired deadline if the client has acknowledged data since the last extension, so a narrow link does not cut a reply short.
func (c *connection) Write(buffer []byte) (writtenCount int, _ error) {
	c.leaveLane()
	for {
		byteCount, err := c.Conn.Write(buffer[writtenCount:])
		if writtenCount += byteCount; !errors.Is(err, os.ErrDeadlineExceeded) {
			return writtenCount, err
		}
		if acknowledgedCount, _ := c.GetSendProgress(); c.acknowledgedAtDeadline.Swap(acknowledgedCount) >= acknowledgedCount {
			return writtenCount, err
		}
		_ = c.SetWriteDeadline(time.Now().Add(writeDeadlineExtension))
	}
}

func (c *connection) Close() error {
	err := c.Conn.Close()
	c.leaveLane()
	return err
}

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
