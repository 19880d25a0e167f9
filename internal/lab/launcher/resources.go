package launcher

import (
	"fmt"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// getCPUTime returns the CPU time of all processes so far, those that ended included.
func (c *localCluster) getCPUTime() time.Duration {
	total := c.exitedCPUNanoseconds.Load()
	for _, member := range c.controllers {
		if current := member.process.Load(); current != nil && !current.hasExited() {
			// This is the clock ID that clock_getcpuclockid(3) returns for a process.
			const schedulerClock = 2
			var reading unix.Timespec
			if unix.ClockGettime(int32(^current.command.Process.Pid<<3|schedulerClock), &reading) == nil {
				total += reading.Nano()
			}
		}
	}
	return time.Duration(total)
}

// memorySampler tracks the largest proportional set size. A sample walks the page tables
// of the process, so only a few are taken in each slot. It is not safe for concurrent use.
type memorySampler struct {
	controllers      []*controller
	nextIndex        int
	largestMegabytes float64
}

const memorySamplesPerSlot = 4

// sampleNext samples the next sampleCount controllers, in rotation.
func (m *memorySampler) sampleNext(sampleCount int) {
	for range min(sampleCount, len(m.controllers)) {
		member := m.controllers[m.nextIndex]
		m.nextIndex = (m.nextIndex + 1) % len(m.controllers)
		if !member.isRunning.Load() {
			continue
		}
		kibibytes := readKeyedNumber(fmt.Sprintf("/proc/%d/smaps_rollup", member.process.Load().command.Process.Pid), "Pss:")
		if !math.IsInf(kibibytes, 1) {
			m.largestMegabytes = max(m.largestMegabytes, kibibytes*1024/1e6)
		}
	}
}
