package launcher

import (
	"syscall"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// beginShutdown is a task, and completeShutdown must follow it. It kills a paused process, as a service manager does after its timeout.
func (c *controller) beginShutdown(duration time.Duration) {
	if !c.canAnswer() {
		c.suspendForKill(duration)
		c.sendSignal(syscall.SIGKILL)
		return
	}
	c.recordFaultStart(history.Record{Fault: history.FaultPlannedAbsence}, model.Never)
	c.isShuttingDown = true
}

// completeShutdown is a task that sends SIGTERM, and lasts until the process has exited.
func (c *controller) completeShutdown() {
	if !c.isShuttingDown {
		return
	}
	c.isShuttingDown = false
	c.process.Load().stopWithSignal(syscall.SIGTERM)
	c.recordFaultStart(history.Record{Fault: history.FaultKill}, model.Never)
	c.addRecord(history.Record{Kind: history.KindFaultEnded, Fault: history.FaultPlannedAbsence})
}
