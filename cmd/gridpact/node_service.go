package main

import (
	"context"
	"io"
	"log/slog"
	"os"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/mistral-grid/gridpact/internal/api"
	"github.com/mistral-grid/gridpact/internal/node"
	"github.com/mistral-grid/gridpact/internal/node/logqueue"
	"github.com/mistral-grid/gridpact/internal/securitylog"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

func (o *nodeOptions) newLogger(output io.Writer) *slog.Logger {
	handlerOptions := &slog.HandlerOptions{Level: o.logLevel}
	if o.logJSON {
		return slog.New(slog.NewJSONHandler(output, handlerOptions)).With("id", o.id)
	}
	return slog.New(slog.NewTextHandler(output, handlerOptions)).With("id", o.id)
}

// queueErrorOutput puts a queue before standard error, for the log and for the final error message. cli.ExecuteCommand flushes it.
func (o *nodeOptions) queueErrorOutput(command *cobra.Command) io.Writer {
	directLogger := o.newLogger(command.ErrOrStderr())
	queue := logqueue.NewWriter(command.ErrOrStderr(), func(count int64) {
		directLogger.Warn("dropped log entries", "count", count, "reason", "standard error is blocked or too slow")
	})
	command.Root().SetErr(queue)
	return queue
}

// serveReloads reloads the keys, the certificates and the tokens at each signal, until ctx ends.
func serveReloads(ctx context.Context, signals <-chan os.Signal, controller *node.Node, apiServer *api.Server,
	stations fieldbusServers, logger *slog.Logger) {
	logger = securitylog.NewLogger(logger, securitylog.Configuration)
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
		}
		controller.Reload()
		for _, station := range stations {
			station.ReloadCredentials()
		}
		if err := apiServer.Reload(); err != nil {
			logger.Error("cannot reload the API's credentials; keeping the loaded ones", "error", err)
		} else {
			logger.Info("reloaded the API's credentials")
		}
	}
}

// notifyServiceManager reports readiness after the event loop's first iteration, and feeds the
// watchdog only while the loop iterates. Liveness is no condition: a restart does not end a fence.
func notifyServiceManager(ctx context.Context, controller *node.Node, logger *slog.Logger) {
	const notificationsPerTimeout = 4
	timeout, err := daemon.SdWatchdogEnabled(false)
	if err != nil {
		logger.Error("cannot read the watchdog's settings", "error", err)
	}
	for state, hasFailed := daemon.SdNotifyReady, false; controller.WaitForLoop(ctx) == nil; state = daemon.SdNotifyWatchdog {
		_, err := daemon.SdNotify(false, state)
		if err != nil && !hasFailed {
			logger.Error("cannot notify the service manager", "error", err)
		}
		hasFailed = err != nil
		if timeout == 0 || !timeutil.SleepUnlessDone(ctx, timeout/notificationsPerTimeout) {
			return
		}
	}
}
