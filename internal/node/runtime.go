package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// busyCPUFraction is the share of one core from which a process gets a second P. A controller alone uses about 0.5%.
	busyCPUFraction = 0.1
	// busyHoldTime is how long the process then keeps it.
	busyHoldTime = time.Minute

	heapGrowthBytes = 3 << 20
	minGCPercent    = 25
)

// ParallelismLimiter gives the process one P, and two while it is busy. The second keeps API requests from
// delaying the event loop. But while it is idle, the runtime wakes a thread for each hand-over
// between goroutines, and polls throughout each sync. See journal/discovery-on-real-hosts.md.
type ParallelismLimiter struct {
	readCPUTime   func() time.Duration
	setMaxProcs   func(int) int
	busyProcCount int

	// mutex guards the fields below.
	mutex sync.Mutex
	// backgroundCount is the number of running computations that have called addBackgroundThread.
	backgroundCount int
	sampledAt       time.Duration
	sampledCPUTime  time.Duration
	busyUntil       time.Duration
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
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now-l.sampledAt < time.Second {
		return
	}
	// The first sample holds the cost of the start.
	cpuTime := l.readCPUTime()
	if l.sampledAt != 0 && float64(cpuTime-l.sampledCPUTime) > busyCPUFraction*float64(now-l.sampledAt) {
		l.busyUntil = now + busyHoldTime
	}
	l.sampledAt, l.sampledCPUTime = now, cpuTime
	l.applyLimit()
}

func (l *ParallelismLimiter) applyLimit() {
	procCount := 1
	if l.sampledAt < l.busyUntil {
		procCount = l.busyProcCount
	}
	l.setMaxProcs(max(procCount, 1+l.backgroundCount))
}

// addBackgroundThread adds a P for a long computation, until the caller calls the result. l can be nil. It does so on a
// single core too: the runtime preempts a goroutine after 10 to 20 ms, and the kernel a thread almost at once.
func (l *ParallelismLimiter) addBackgroundThread() (removeThread func()) {
	changeCount := func(difference int) {
		if l != nil {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.backgroundCount += difference
			l.applyLimit()
		}
	}
	changeCount(1)
	return func() { changeCount(-1) }
}

// endDeferral undoes DeferCollections.
var endDeferral = func() {}

// DeferCollections lets the heap grow to 16 MB before the first collection, which covers a start with 1,000
// controllers. It changes nothing if the environment sets GOGC.
func DeferCollections() {
	const startupGCPercent = 400
	if os.Getenv("GOGC") == "" {
		defaultPercent := debug.SetGCPercent(startupGCPercent)
		endDeferral = sync.OnceFunc(func() { debug.SetGCPercent(defaultPercent) })
		// A larger cluster's heap must not keep growing fivefold.
		runtime.AddCleanup(new([32]byte), func(end func()) { end() }, endDeferral)
	}
}

// ReleaseStartupMemory returns the garbage of the start to the kernel: a controller allocates so little that
// the runtime would keep it for minutes. Unless the environment sets GOGC, it also keeps the heap's growth
// between two collections near heapGrowthBytes, because most of a large cluster's heap never becomes garbage.
func ReleaseStartupMemory() {
	endDeferral()
	// The first collection empties the pools, in which encoding/json keeps a buffer of the configuration's size.
	runtime.GC()
	debug.FreeOSMemory()
	if os.Getenv("GOGC") == "" {
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		debug.SetGCPercent(min(100, max(minGCPercent, int(100*heapGrowthBytes/statistics.HeapAlloc))))
	}
}
