package launcher

import (
	"syscall"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// applyStep submits a PhaseBegin or PhaseEnd step to each of its local targets.
// reportDone, if it is not nil, is called for each target that has acted.
func (c *localCluster) applyStep(step faults.Step, reportDone func()) {
	submitTask := (*controller).enqueueTask
	isKill := step.Fault.Action.EndsProcess() && step.Fault.Action != scenario.ActionShutdown && step.Phase == faults.PhaseBegin
	if isKill || step.Fault.Action == scenario.ActionPause {
		submitTask = (*controller).runUrgentTask
	}
	for index, id := range step.Targets {
		member := c.findController(id)
		if member == nil {
			continue
		}
		submitTask(member, func() {
			if step.Phase == faults.PhaseBegin {
				member.beginFault(&step, step.GetEndTime(0))
			} else {
				member.endFault(&step, index)
			}
			if reportDone != nil {
				reportDone()
			}
		})
	}
	for _, id := range step.Targets {
		if member := c.findController(id); member != nil && isKill {
			submitTask(member, func() { member.sendSignal(syscall.SIGKILL) })
		} else if member != nil && step.Fault.Action == scenario.ActionShutdown {
			submitTask(member, member.completeShutdown)
		}
	}
}

// beginFault is a task.
func (c *controller) beginFault(step *faults.Step, duration time.Duration) {
	switch action := step.Fault.Action; {
	case action == scenario.ActionShutdown:
		c.beginShutdown(duration)
	case action.EndsProcess():
		c.suspendForKill(duration)
	case action == scenario.ActionPause:
		c.pauseProcess(duration)
	case action == scenario.ActionAddressChange:
		c.applyCommand(convertLabCommand(step))
	case action == scenario.ActionLinkChange:
		c.recordFaultStart(history.Record{Fault: step.GetHistoryFault()}, duration)
	default:
		c.recordFaultStart(history.Record{Fault: step.GetHistoryFault(), ClockStep: step.GetClockStep()}, duration)
		c.applyCommand(convertLabCommand(step))
	}
}

// endFault is a task. targetIndex is the controller's index in step.Targets.
func (c *controller) endFault(step *faults.Step, targetIndex int) {
	switch action := step.Fault.Action; {
	case action.EndsProcess():
		c.restartProcess(step.Disks[targetIndex])
	case action == scenario.ActionPause:
		c.resumeProcess()
	default:
		c.applyCommand(labcontrol.Command{Kind: labcontrol.CommandEndFault, ID: step.ID})
		c.addRecord(history.Record{Kind: history.KindFaultEnded, Fault: step.GetHistoryFault(), ClockStep: step.GetClockStep()})
	}
}

// convertLabCommand converts a fault that takes effect inside the controller's process.
func convertLabCommand(step *faults.Step) labcontrol.Command {
	if impairment, found := step.GetImpairment(); found {
		return labcontrol.Command{Kind: labcontrol.CommandImpairLink, ID: step.ID, Impairment: impairment}
	}
	if step.Fault.Action == scenario.ActionClockStep {
		return labcontrol.Command{Kind: labcontrol.CommandStepClock, ID: step.ID, Duration: step.GetClockStep()}
	}
	return labcontrol.Command{Kind: labcontrol.CommandSlowDisk, ID: step.ID, Duration: scenario.ConvertMilliseconds(step.Fault.FsyncMs)}
}
