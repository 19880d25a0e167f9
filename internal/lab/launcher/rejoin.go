package launcher

import (
	"syscall"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// joinRun skips the steps before elapsed, the offset from the first measured slot,
// and starts the local controllers in the state that the schedule prescribes then.
func (i *injector) joinRun(elapsed time.Duration) {
	for i.getNextTime() < elapsed {
		i.popStep()
	}
	for id := range model.NodeID(len(i.cluster.zones)) {
		i.updateLinks([]model.NodeID{id})
	}
	for _, member := range i.cluster.controllers {
		i.mutex.Lock()
		steps := i.schedule.ListActiveSteps(member.id)
		i.mutex.Unlock()
		member.enqueueTask(func() { member.startWithFaults(steps, elapsed) })
	}
}

// startWithFaults is a task. steps holds the PhaseBegin of each fault that is active at elapsed.
func (c *controller) startWithFaults(steps []faults.Step, elapsed time.Duration) {
	isKilled := false
	for _, step := range steps {
		isKilled = isKilled || step.Fault.Action.EndsProcess()
		if step.Fault.Action != scenario.ActionPause || !c.isPaused.Load() {
			c.beginFault(&step, step.GetEndTime(step.At-elapsed))
		}
	}
	if !isKilled {
		c.startProcess()
	}
	if c.isPaused.Load() {
		c.sendSignal(syscall.SIGSTOP)
	}
}
