package launcher

import (
	"syscall"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// shutDownProcess is a task that lasts until the process has exited. It kills a paused process, as a service manager does after its timeout.
func (c *controller) shutDownProcess(duration time.Duration) {
	if !c.canAnswer() {
		c.suspendForKill(duration)
		c.sendSignal(syscall.SIGKILL)
		return
	}
	c.recordFaultStart(history.Record{Fault: history.FaultPlannedAbsence}, model.Never)
	c.process.Load().stopWithSignal(syscall.SIGTERM)
	c.recordFaultStart(history.Record{Fault: history.FaultKill}, model.Never)
	c.addRecord(history.Record{Kind: history.KindFaultEnded, Fault: history.FaultPlannedAbsence})
}
