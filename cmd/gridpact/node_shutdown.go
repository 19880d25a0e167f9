package main

import (
	"context"
	"os"
	"os/signal"

	"github.com/mistral-grid/gridpact/internal/node"
)

// leaveAtSignal calls stop once signalContext has ended and the controller has left the roster. In the lab,
// SIGINT ends a run of all controllers, and stops each at once.
func (o *nodeOptions) leaveAtSignal(ctx, signalContext context.Context, controller *node.Node, stop context.CancelFunc) {
	interrupts := make(chan os.Signal, 1)
	if o.lab {
		signal.Notify(interrupts, os.Interrupt)
	}
	context.AfterFunc(signalContext, func() {
		// Stop waits for the delivery of the signal, and lets a second one end the process.
		if signal.Stop(interrupts); len(interrupts) == 0 {
			controller.LeaveCluster(ctx)
		}
		stop()
	})
}
