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
	mutex     sync.Mutex
	suspended time.Duration
}

// ReadInstant reads both clocks. It repeats a reading that was preempted,
// which would look like a clock step.
func (c *Clock) ReadInstant() (now model.Instant) {
	const maxReadDuration, maxAttempts = 100 * time.Microsecond, 8
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for range maxAttempts {
		start := time.Now()
		raw, boot := readClock(unix.CLOCK_MONOTONIC_RAW), readClock(unix.CLOCK_BOOTTIME)
		// CLOCK_MONOTONIC is read later, so each difference is a lower bound.
		c.suspended = max(c.suspended, boot-readClock(unix.CLOCK_MONOTONIC))
		end := time.Now()
		now = model.Instant{Wall: time.Duration(end.UnixNano()), Monotonic: raw + c.suspended}
		if end.Sub(start) <= maxReadDuration {
			break
		}
	}
	return now
}

func readClock(clockID uintptr) time.Duration {
	var value unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&value)), 0); errno != 0 {
		panic("clock_gettime: " + errno.Error())
	}
	return time.Duration(value.Nano())
}
