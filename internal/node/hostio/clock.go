// Package hostio gives the event loop its clocks, UDP socket, timer and files.
//
// Its calls on the hot path are raw system calls, which do not
// wake the runtime's monitor thread. See journal/event-loop.md.
package hostio

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Clock reads the host clocks. It is safe for concurrent use.
//
// The engine detects a wrong wall clock by comparison with the monotonic time,
// so NTP must not slew the latter, and leases must expire during a suspend. No
// Linux clock does both: the monotonic time is CLOCK_MONOTONIC_RAW plus the time
// spent in suspend, which is CLOCK_BOOTTIME minus CLOCK_MONOTONIC.
type Clock struct {
	mutex sync.Mutex
	// suspended includes each suspend before suspendCheckTime, whose result of getWallOffset is wallOffset.
	suspended, wallOffset time.Duration
	suspendCheckTime      time.Time
	// anchor is the last reading from the kernel, which ended at anchorTime. latest is the last result.
	anchor, latest model.Instant
	anchorTime     time.Time
	// readRawClock, unless it is nil, replaces the read of CLOCK_MONOTONIC_RAW in tests.
	readRawClock func(clockID uintptr) time.Duration
}

// ReadInstant reads both clocks. Within maxAnchorAge of a reading from the kernel, it
// extrapolates with the runtime's clock, which needs no system call. A slew of 100 ppm
// then adds an error of 0.1 µs.
func (c *Clock) ReadInstant() model.Instant {
	const maxAnchorAge = time.Millisecond
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := time.Now()
	age := current.Sub(c.anchorTime)
	now := model.Instant{Wall: time.Duration(current.UnixNano()), Monotonic: c.anchor.Monotonic + age}
	if age > maxAnchorAge || c.hasDiverged(current) {
		c.readAnchor(current)
		now = c.anchor
	}
	c.latest = model.Instant{Wall: now.Wall, Monotonic: max(now.Monotonic, c.latest.Monotonic)}
	return c.latest
}

var processStart = time.Now()

// getWallOffset returns the difference between the runtime's wall and monotonic clocks at now.
func getWallOffset(now time.Time) time.Duration {
	return time.Duration(now.UnixNano()) - now.Sub(processStart)
}

// hasDiverged reports whether wallOffset is outdated at now. A step or a suspend causes that, and a slew does not.
func (c *Clock) hasDiverged(now time.Time) bool {
	const maxDivergence = 2 * time.Microsecond
	return (getWallOffset(now) - c.wallOffset).Abs() > maxDivergence
}

// readAnchor repeats a reading that was preempted, which would look like a clock step.
func (c *Clock) readAnchor(start time.Time) {
	const maxReadDuration, maxReadCount = 100 * time.Microsecond, 8
	readRawClock, raw := readClock, time.Duration(0)
	if c.readRawClock != nil {
		readRawClock = c.readRawClock
	}
	for range maxReadCount {
		c.updateSuspended(start)
		reading := readRawClock(unix.CLOCK_MONOTONIC_RAW)
		c.anchorTime = time.Now()
		// Each reading is a lower bound at its anchorTime, so the least delayed one counts if all are too slow.
		if raw != 0 {
			reading = max(reading, raw+c.anchorTime.Sub(start))
		}
		raw = reading
		c.anchor = model.Instant{Wall: time.Duration(c.anchorTime.UnixNano()), Monotonic: raw + c.suspended}
		if c.anchorTime.Sub(start) <= maxReadDuration && !c.hasDiverged(c.anchorTime) {
			return
		}
		// A preempted reading underestimates the time in suspend too.
		start, c.suspendCheckTime = c.anchorTime, time.Time{}
	}
}

// updateSuspended reads the kernel's clocks if the host can have been suspended before now, and at least once a second.
func (c *Clock) updateSuspended(now time.Time) {
	if now.Sub(c.suspendCheckTime) < time.Second && !c.hasDiverged(now) {
		return
	}
	boot := readClock(unix.CLOCK_BOOTTIME)
	// CLOCK_MONOTONIC is read later, so each difference is a lower bound.
	c.suspended = max(c.suspended, boot-readClock(unix.CLOCK_MONOTONIC))
	c.suspendCheckTime, c.wallOffset = now, getWallOffset(now)
}

func readClock(clockID uintptr) time.Duration {
	var value unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&value)), 0); errno != 0 {
		panic("clock_gettime: " + errno.Error())
	}
	return time.Duration(value.Nano())
}
