package launcher

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/api/dashboard"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// externalKillDuration is how long a controller stays down after a SIGKILL from another program.
const externalKillDuration = 2 * time.Second

var actionsByRequest = map[dashboard.Action]scenario.Action{
	dashboard.ActionKill:   scenario.ActionKill,
	dashboard.ActionPause:  scenario.ActionPause,
	dashboard.ActionCutOff: scenario.ActionIsolate,
}

// demoBackend is the dashboard's source and controls.
type demoBackend struct {
	cluster  *localCluster
	recorder *report.Recorder
	terminal *demoTerminal
	roster   *rosterTracker
	observer *statusObserver
	// clusterFile is that of the newest epoch, or nil in the first one.
	clusterFile atomic.Pointer[config.Config]

	mutex sync.Mutex
	// faultIDs holds the active fault of each controller that has one.
	faultIDs    map[model.NodeID]int
	lastFaultID int
}

func newDemoBackend(cluster *localCluster, recorder *report.Recorder, terminal *demoTerminal) *demoBackend {
	backend := &demoBackend{
		cluster: cluster, recorder: recorder, terminal: terminal, roster: newRosterTracker(cluster), observer: newStatusObserver(cluster), faultIDs: map[model.NodeID]int{},
	}
	cluster.handleExit = backend.handleExternalKill
	return backend
}

// InjectFault implements dashboard.Controls.
func (b *demoBackend) InjectFault(_ context.Context, request dashboard.FaultRequest) []model.NodeID {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	targets := slices.DeleteFunc(slices.Clone(request.Controllers), func(id model.NodeID) bool { return b.faultIDs[id] != 0 })
	if len(targets) == 0 {
		return nil
	}
	b.beginFault(actionsByRequest[request.Action], targets, time.Duration(request.DurationMs)*time.Millisecond)
	b.terminal.printLine(fmt.Sprintf("fault: %s, %d controllers, %d ms", request.Action, len(targets), request.DurationMs))
	return targets
}

// beginFault requires the mutex.
func (b *demoBackend) beginFault(action scenario.Action, targets []model.NodeID, duration time.Duration) {
	b.lastFaultID++
	step := faults.Step{
		Phase: faults.PhaseBegin, ID: b.lastFaultID, Targets: targets, Disks: make([]scenario.Disk, len(targets)),
		Fault: &scenario.Fault{Action: action, DurationMs: new(float64(duration.Milliseconds()))},
	}
	for _, id := range targets {
		b.faultIDs[id] = step.ID
	}
	b.cluster.applyStep(step, nil)
	time.AfterFunc(duration, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		step.Phase = faults.PhaseEnd
		b.cluster.applyStep(step, nil)
		for _, id := range targets {
			if b.faultIDs[id] == step.ID {
				delete(b.faultIDs, id)
			}
		}
	})
}

// handleExternalKill treats a SIGKILL from another program as a fault. Any other exit is a failure.
func (b *demoBackend) handleExternalKill(member *controller, ended *process) bool {
	if !ended.wasKilled() {
		return false
	}
	go func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.beginFault(scenario.ActionKill, []model.NodeID{member.id}, externalKillDuration)
		b.terminal.printLine(fmt.Sprintf("fault: another program killed controller %d, which restarts in %v", member.id, externalKillDuration))
	}()
	return true
}
