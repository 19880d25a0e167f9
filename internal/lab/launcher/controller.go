package launcher

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const maxQueuedTasks = 64

// controller is one controller over all of its starts. Every change of its state
// is a task. Tasks run in order on its own goroutine, so a slow restart delays no fault of another.
type controller struct {
	id      model.NodeID
	cluster *localCluster
	api     *client.Client
	records recordQueue

	tasks       chan func()
	stopping    chan struct{}
	requestStop func()
	// taskMutex is held while a task runs. pendingTaskCount includes the running task.
	taskMutex        sync.Mutex
	pendingTaskCount atomic.Int32

	// process is the newest start, or nil before the first. Only tasks replace it.
	process             atomic.Pointer[process]
	isRunning, isPaused atomic.Bool
	proposals           proposalState
	// diskMutex keeps a copy of the data directory apart from its replacement.
	diskMutex sync.Mutex

	// commands holds the lab faults that a restarted process must have too. Only tasks use it and the next fields.
	commands       map[int]labcontrol.Command
	startCount     uint64
	isShuttingDown bool
	startDisk      scenario.Disk
}

func newController(cluster *localCluster, id model.NodeID, api *client.Client) *controller {
	created := &controller{
		id: id, cluster: cluster, api: api, commands: map[int]labcontrol.Command{},
		tasks: make(chan func(), maxQueuedTasks), stopping: make(chan struct{}),
	}
	created.records.observed.cluster = &cluster.cluster
	created.requestStop = sync.OnceFunc(func() { close(created.stopping) })
	cluster.background.Go(created.runTasks)
	return created
}

func (c *controller) runTasks() {
	for {
		select {
		case task := <-c.tasks:
			c.taskMutex.Lock()
			task()
			c.taskMutex.Unlock()
			c.pendingTaskCount.Add(-1)
		case <-c.stopping:
			c.api.Close()
			if current := c.process.Load(); current != nil {
				current.stopWithSignal(syscall.SIGINT)
			}
			return
		}
	}
}

// enqueueTask blocks while the queue is full, and discards the task after requestStop.
func (c *controller) enqueueTask(task func()) {
	c.pendingTaskCount.Add(1)
	select {
	case c.tasks <- task:
	case <-c.stopping:
	}
}

// runUrgentTask runs a task that never blocks on the caller's thread, unless earlier tasks are pending.
// Signals to many controllers then leave in one loop, without a wait for the scheduler between them.
func (c *controller) runUrgentTask(task func()) {
	if c.pendingTaskCount.Load() > 0 || !c.taskMutex.TryLock() {
		c.enqueueTask(task)
		return
	}
	defer c.taskMutex.Unlock()
	task()
}

// canAnswer reports whether a request to the API can be answered now.
func (c *controller) canAnswer() bool { return c.isRunning.Load() && !c.isPaused.Load() }

// startProcess is a task. It requires that the previous process has ended.
func (c *controller) startProcess() {
	c.startCount++
	settings := labcontrol.Settings{
		Config:            c.cluster.workspace.findFile(c.id).loaded,
		Sites:             c.cluster.sites,
		Seed:              uint64(c.cluster.seed) + c.startCount<<32,
		Network:           c.cluster.network,
		HoldsUntilLowered: c.cluster.holdsUntilLowered,
		Commands:          slices.Collect(maps.Values(c.commands)),
	}
	var started *process
	err := c.cluster.spawner.runOnThread(func() (err error) {
		c.addRecord(history.Record{Kind: history.KindStarted, Fault: faults.GetStartFault(c.startDisk)})
		started, err = startProcess(c.cluster.workspace, c.id, settings)
		return err
	})
	if err != nil {
		c.cluster.fail(fmt.Errorf("start controller %d: %w", c.id, err))
		return
	}
	c.process.Store(started)
	c.isRunning.Store(true)
	go c.superviseProcess(started)
}

func (c *controller) superviseProcess(current *process) {
	defer close(current.exited)
	cluster := c.cluster
	current.waitForExit(c.id, cluster.log)
	c.isRunning.Store(false)
	c.collectRecords(current)
	c.endTruncatedRecords(timeutil.GetUnixTime())
	state := current.command.ProcessState
	cluster.exitedDatagrams.Add(current.lab.GetSentDatagrams())
	cluster.exitedCPUNanoseconds.Add(int64(state.UserTime() + state.SystemTime()))
	if err := current.lab.Close(); err != nil {
		cluster.fail(fmt.Errorf("controller %d: %w", c.id, err))
	}
	if current.isExitExpected.Load() || cluster.handleExit != nil && cluster.handleExit(c, current) {
		return
	}
	c.addRecord(history.Record{Kind: history.KindExited})
	cluster.fail(fmt.Errorf("controller %d ended unexpectedly (%v). The end of its log:\n%s", c.id, state, current.logTail))
}
