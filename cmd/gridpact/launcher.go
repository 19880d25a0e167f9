package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/launcher"
)

// isUnderGoRun reports whether the parent process is the go command.
func isUnderGoRun() bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", os.Getppid()))
	return string(name) == "go\n"
}

// prepareLauncher returns a context that also ends when the terminal closes, or
// when `go run` ends, which passes no signal on. A launcher then removes its data.
func prepareLauncher(ctx context.Context) (context.Context, context.CancelFunc) {
	// The heap is small, and each collection competes with the controllers for the cores.
	debug.SetGCPercent(300)
	signal.Ignore(syscall.SIGPIPE)
	var cancel context.CancelFunc
	if signal.Ignored(syscall.SIGHUP) {
		ctx, cancel = context.WithCancel(ctx)
	} else {
		ctx, cancel = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	if parentID := os.Getppid(); isUnderGoRun() {
		go func() {
			for ctx.Err() == nil && os.Getppid() == parentID {
				time.Sleep(250 * time.Millisecond)
			}
			cancel()
		}()
	}
	return ctx, cancel
}

func classifyLauncherError(err error) error {
	if errors.As(err, new(launcher.InputError)) {
		return newUsageError(err)
	}
	return err
}
