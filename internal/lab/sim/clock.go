package sim

import (
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// clock is one host's wall and monotonic clocks, as functions of the true time.
type clock struct {
	// The monotonic clock read anchorMonotonic at the true time anchorTime, and gains drift per unit since.
	anchorTime, anchorMonotonic time.Duration
	drift                       float64
	// wallMinusMonotonic excludes step.
	wallMinusMonotonic time.Duration
	// offset is the error of the wall clock without faults.
	offset time.Duration
	// step is the sum of the active clock_step faults.
	step time.Duration
}

func newClock(now, monotonic, offset time.Duration) clock {
	return clock{anchorTime: now, anchorMonotonic: monotonic, offset: offset, wallMinusMonotonic: now + offset - monotonic}
}

func (c *clock) getInstant(now time.Duration) model.Instant {
	elapsed := now - c.anchorTime
	monotonic := c.anchorMonotonic + elapsed + time.Duration(math.Floor(float64(elapsed)*c.drift))
	return model.Instant{Wall: monotonic + c.wallMinusMonotonic + c.step, Monotonic: monotonic}
}

// getLinkSlot returns the slot to which the link charges a datagram. It ignores steps.
func (c *clock) getLinkSlot(now time.Duration) model.Slot {
	return model.GetSlot(c.getInstant(now).Wall - c.step)
}

// getTrueTime returns a true time at which the monotonic clock has just reached the given reading.
func (c *clock) getTrueTime(monotonic time.Duration) time.Duration {
	if monotonic == model.Never {
		return model.Never
	}
	elapsed := monotonic - c.anchorMonotonic
	if c.drift == 0 {
		return c.anchorTime + elapsed
	}
	return c.anchorTime + time.Duration(math.Ceil(float64(elapsed)/(1+c.drift))) + 1
}

// setDrift changes the rate of both clocks.
func (c *clock) setDrift(now time.Duration, drift float64) {
	c.anchorTime, c.anchorMonotonic, c.drift = now, c.getInstant(now).Monotonic, drift
}

// correctWall steps the error that drift has accumulated out of the wall clock, as a time source does.
func (c *clock) correctWall(now time.Duration) {
	c.wallMinusMonotonic = now + c.offset - c.getInstant(now).Monotonic
}
