package sim

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
)

// taskCosts holds the time of a task on the reference core, per controller of the cluster. That of step.TaskDecode
// includes the node's decoding of the attachment. BenchmarkStep in internal/node measures them.
var taskCosts = [step.TaskKindCount]time.Duration{
	step.TaskEncode: 1000 * time.Nanosecond, step.TaskDecode: 3000 * time.Nanosecond,
	step.TaskTopology: 6000 * time.Nanosecond, step.TaskTree: 2700 * time.Nanosecond,
}

// taskSlice is how long the kernel lets a task's thread run before the event loop's thread preempts it.
const taskSlice = 1500 * time.Microsecond

type runningTask struct {
	protocol.Task
	// remainingTime is the time that it still needs on the reference core.
	remainingTime time.Duration
}

func (c *controller) hasTask() bool { return c.canAnswer() && len(c.process.tasks) > 0 }

// queueTasks takes the tasks of the last engine call.
func (s *shard) queueTasks(host *controller) {
	for _, task := range s.output.Tasks {
		cost := taskCosts[task.Kind] * time.Duration(len(s.controllers))
		host.process.tasks = append(host.process.tasks, runningTask{task, cost})
	}
}

// continueTasks passes the tasks of host to its core. If CPU time is free, they end at once.
func (s *shard) continueTasks(host *controller) {
	switch {
	case !host.hasTask():
	case host.processor == nil:
		s.finishTask(host)
	default:
		s.markRunnable(host)
	}
}

// runTaskSlice gives the core to the first task of host, or finishes that if it has had all its time.
func (s *shard) runTaskSlice(host *controller) {
	task := &host.process.tasks[0]
	if task.remainingTime == 0 {
		s.finishTask(host)
		return
	}
	part := min(task.remainingTime, time.Duration(float64(taskSlice)/host.cpuFactor))
	task.remainingTime -= part
	s.chargeCPUTime(host, part)
}

func (s *shard) finishTask(host *controller) {
	running := host.process
	task := running.tasks[0].Task
	running.tasks[0], running.tasks = runningTask{}, running.tasks[1:]
	task.Run()
	running.engine.HandleTask(host.clock.getInstant(s.now), task, &s.output)
	s.applyOutput(host)
}
