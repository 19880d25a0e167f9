package launcher

import (
	"fmt"
	"syscall"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// The methods of this file are tasks. Each records the instant at which it acted.
// A duration is the scheduled one, or model.Never for a permanent fault.

func (c *controller) recordFaultStart(record history.Record, duration time.Duration) {
	record.Kind, record.At, record.Until = history.KindFaultStarted, timeutil.GetUnixTime(), model.Never
	if duration != model.Never {
		record.Until = record.At + duration
	}
	c.addRecord(record)
}

func (c *controller) sendSignal(signal syscall.Signal) {
	if current := c.process.Load(); current != nil {
		current.sendSignal(signal)
	}
}

// suspendForKill is the instant of a kill, and SIGKILL must follow. The teardown of a killed
// process takes much CPU time, and would delay the signals to the other targets.
func (c *controller) suspendForKill(duration time.Duration) {
	current := c.process.Load()
	if current == nil {
		return
	}
	current.isExitExpected.Store(true)
	current.sendSignal(syscall.SIGSTOP)
	if inbox := c.cluster.network.FindInbox(c.id); inbox != nil {
		inbox.SetKillTime(timeutil.GetUnixTime())
	}
	c.isRunning.Store(false)
	c.recordFaultStart(history.Record{Fault: history.FaultKill}, duration)
	c.isPaused.Store(false)
}

// restartProcess has no effect on a controller that runs.
func (c *controller) restartProcess(disk scenario.Disk) {
	if c.isRunning.Load() {
		return
	}
	c.isPaused.Store(false)
	if previous := c.process.Load(); previous != nil {
		<-previous.exited
	}
	if err := c.replaceDisk(disk); err != nil {
		c.cluster.fail(fmt.Errorf("restart controller %d with disk=%s: %w", c.id, disk, err))
		return
	}
	c.startDisk = disk
	c.startProcess()
}

func (c *controller) pauseProcess(duration time.Duration) {
	c.isPaused.Store(true)
	c.recordFaultStart(history.Record{Fault: history.FaultPause}, duration)
	c.sendSignal(syscall.SIGSTOP)
}

func (c *controller) resumeProcess() {
	if c.isPaused.Load() {
		// The record comes first, because the resumed process can preempt this thread.
		c.addRecord(history.Record{Kind: history.KindFaultEnded, Fault: history.FaultPause})
		c.sendSignal(syscall.SIGCONT)
		c.isPaused.Store(false)
	}
}

// applyCommand changes the lab state of the running process and of every later start.
func (c *controller) applyCommand(command labcontrol.Command) {
	c.commands[command.ID] = command
	if command.Kind == labcontrol.CommandEndFault {
		delete(c.commands, command.ID)
	}
	if !c.isRunning.Load() {
		return
	}
	current := c.process.Load()
	if err := current.lab.Send(command); err != nil {
		// A process that has just ended cannot take the command, and its exit is handled separately.
		select {
		case <-current.exited:
		case <-time.After(stopTimeout):
			c.cluster.fail(fmt.Errorf("send fault %d to controller %d: %w", command.ID, c.id, err))
		}
	}
}
