package node

import (
	"os"
	"runtime"
	"runtime/debug"
)

// LimitParallelism gives the process two Ps, unless GOMAXPROCS is set. The second
// keeps an API request or the garbage collector from delaying the event loop;
// more only cost memory. See journal/event-loop.md.
func LimitParallelism() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(2, runtime.GOMAXPROCS(0)))
	}
}

// ReleaseStartupMemory returns the cluster file's parse tree to the kernel. A
// controller allocates so little that the runtime would keep it for minutes.
func ReleaseStartupMemory() { debug.FreeOSMemory() }
