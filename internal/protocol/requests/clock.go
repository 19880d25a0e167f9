package requests

import "time"

// Clock is what a registry needs of its controller's time.
type Clock struct {
	GetMonotonic func() time.Duration
	// HasFrame reports whether the current slot is known to be the committee's. No other slot may be stored.
	HasFrame func() bool
}

// stampClock converts between monotonic times and wire.Copy.Stamp, which counts milliseconds from a random base. So
// an echo tells when its request was sent, and the echo of an earlier process's request is recognized.
type stampClock struct {
	Clock
	startedAt time.Duration
	base      uint32
}

func (c *stampClock) getUptime() time.Duration { return c.GetMonotonic() - c.startedAt }

func (c *stampClock) getStamp() uint32 { return c.base + uint32(c.getUptime().Milliseconds()) }

// parseEcho returns the monotonic time of a stamp, rounded down. ok is false unless this process can have sent it.
func (c *stampClock) parseEcho(echo uint32) (sentAt time.Duration, ok bool) {
	uptime := c.getUptime().Truncate(time.Millisecond) - time.Duration(c.getStamp()-echo)*time.Millisecond
	return c.startedAt + uptime, uptime >= 0
}
