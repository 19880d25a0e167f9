package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"strconv"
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

func parseInstant(flagName, text string) (time.Time, error) {
	const maxUnixSeconds = 1 << 32
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > 0 && seconds < maxUnixSeconds {
		return time.UnixMicro(int64(seconds * 1e6)), nil
	}
	instant, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return instant, fmt.Errorf("%s=%q, expected Unix seconds or a time such as 2027-01-06T12:00:00Z", flagName, text)
	}
	return instant, nil
}
