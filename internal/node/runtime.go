package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// busyCPUFraction is the share of one core from which a process gets a second P. A controller alone uses about 0.5%.
	busyCPUFraction = 0.1
	// busyHoldTime is how long the process then keeps it.
	busyHoldTime = time.Minute
)

// ParallelismLimiter gives the process one P, and two while it is busy. The second keeps API requests from
// delaying the event loop. But while it is idle, the runtime wakes a thread for each hand-over
// between goroutines, and polls throughout each sync. See journal/discovery-on-real-hosts.md.
type ParallelismLimiter struct {
	readCPUTime    func() time.Duration
	setMaxProcs    func(int) int
	busyProcCount  int
	sampledAt      time.Duration
	sampledCPUTime time.Duration
	busyUntil      time.Duration
}

// LimitParallelism sets one P. It returns nil, and changes nothing, if the environment sets GOMAXPROCS.
func LimitParallelism() *ParallelismLimiter {
	if os.Getenv("GOMAXPROCS") != "" {
		return nil
	}
	return &ParallelismLimiter{readCPUTime: readCPUTime, setMaxProcs: runtime.GOMAXPROCS, busyProcCount: min(2, runtime.GOMAXPROCS(1))}
}

func readCPUTime() time.Duration {
	var usage unix.Rusage
	// The call fails only for invalid arguments.
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// updateLimit samples the CPU time, at most once a second. now is a monotonic time. l can be nil.
func (l *ParallelismLimiter) updateLimit(now time.Duration) {
	if l == nil || now-l.sampledAt < time.Second {
		return
	}
	// The first sample holds the cost of the start.
	cpuTime := l.readCPUTime()
	if l.sampledAt != 0 && float64(cpuTime-l.sampledCPUTime) > busyCPUFraction*float64(now-l.sampledAt) {
		l.busyUntil = now + busyHoldTime
	}
	if l.sampledAt, l.sampledCPUTime = now, cpuTime; now < l.busyUntil {
		l.setMaxProcs(l.busyProcCount)
	} else {
		l.setMaxProcs(1)
	}
}

// ReleaseStartupMemory returns the cluster file's parse tree to the kernel. A
// controller allocates so little that the runtime would keep it for minutes.
func ReleaseStartupMemory() { debug.FreeOSMemory() }
