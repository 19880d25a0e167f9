package launcher

import (
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is inherited by the controllers. It lengthens the sleeps of the runtime's monitor thread, which
// otherwise polls every 70 µs while its process waits for a core. It does not affect the event loop's timerfd.
const timerSlack = time.Millisecond

// spawner starts processes that cannot outlive the launcher. The kernel sends
// the parent-death signal when the spawning thread ends, not the process, so
// every process is started from a thread that is held until close.
type spawner struct {
	requests chan func()
}

func newSpawner() *spawner {
	const maxThreadCount = 16
	created := &spawner{requests: make(chan func())}
	// A spawn blocks its scheduler processor until the exec. Half of them stay free for fault timing.
	for range min(maxThreadCount, max(1, runtime.GOMAXPROCS(0)/2)) {
		go func() {
			runtime.LockOSThread()
			// A failure only costs CPU time.
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack.Nanoseconds()), 0, 0, 0)
			for request := range created.requests {
				request()
			}
		}()
	}
	return created
}

// runOnThread calls work on one of the held threads, and waits for it.
func (s *spawner) runOnThread(work func() error) error {
	result := make(chan error)
	s.requests <- func() { result <- work() }
	return <-result
}

// startCommand must be called inside runOnThread. SIGKILL also ends a stopped process.
// The separate process group keeps the terminal's Ctrl-C from reaching the process.
func startCommand(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return command.Start()
}

// close ends the threads, and with them any process that still runs.
func (s *spawner) close() { close(s.requests) }
