package launcher

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/faults"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// injector executes a scenario's fault schedule on the local controllers.
type injector struct {
	cluster   *localCluster
	roster    *rosterTracker
	firstSlot model.Slot

	// mutex guards the schedule, to which exiting processes add chain targets, and all later fields.
	mutex    sync.Mutex
	schedule *faults.Schedule
	// armedChains holds, for each chain that has not ended, the targets that the schedule has not taken yet.
	armedChains map[int][]model.NodeID
	// longestDelay is the most by which a fault began, or a pause or cut ended, after its scheduled time.
	longestDelay time.Duration
}

func newInjector(cluster *localCluster, source *scenario.Scenario) *injector {
	created := &injector{cluster: cluster, roster: newRosterTracker(cluster), schedule: faults.NewSchedule(source), armedChains: map[int][]model.NodeID{}}
	cluster.handleExit = created.handleChainKill
	return created
}

// getNextTime returns the offset of the next step from the first measured slot, or model.Never.
func (i *injector) getNextTime() time.Duration {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if offset, found := i.schedule.GetNextTime(); found {
		return offset
	}
	return model.Never
}

func (i *injector) popStep() faults.Step {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for chainID, targets := range i.armedChains {
		i.armedChains[chainID] = slices.DeleteFunc(targets, func(id model.NodeID) bool { return i.schedule.AddChainTarget(chainID, id) })
	}
	step := i.schedule.PopStep(func(measuredSlot int) []model.Duty {
		return i.roster.listDuties(i.firstSlot + model.Slot(measuredSlot))
	})
	if step.Fault.Action == scenario.ActionCoordinatorChain && step.Phase == faults.PhasePrepare {
		i.armedChains[step.ID] = nil
	} else if step.Phase == faults.PhaseEnd {
		delete(i.armedChains, step.ID)
	}
	return step
}

// runSchedule executes the steps until none remains or ctx ends.
func (i *injector) runSchedule(ctx context.Context) {
	const runtimeTimerMargin, highestPriority = 3 * time.Millisecond, -20
	// With the privilege for it, this thread is not preempted by the processes that it
	// signals. It stays locked, so the runtime discards it together with its priority.
	runtime.LockOSThread()
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), highestPriority)
	for offset := i.getNextTime(); offset != model.Never; offset = i.getNextTime() {
		due := i.firstSlot.GetStart() + offset
		if !sleepUntil(ctx, due-runtimeTimerMargin) {
			return
		}
		// The draw precedes the last part of the wait, so that it does not delay the fault.
		step := i.popStep()
		blockUntil(due)
		i.executeStep(ctx, step, due)
	}
}

func (i *injector) executeStep(ctx context.Context, step faults.Step, due time.Duration) {
	switch isChain := step.Fault.Action == scenario.ActionCoordinatorChain; {
	case isChain && step.Phase == faults.PhasePrepare:
		command := labcontrol.Command{Kind: labcontrol.CommandArmChain, ID: step.ID, Slot: i.firstSlot + model.Slot(step.Slot), Count: step.Fault.Count}
		if duration := step.GetEndTime(0); duration != model.Never {
			command.Duration = max(1, duration)
		}
		i.broadcastCommand(command)
	case step.Phase == faults.PhasePrepare:
		i.cluster.background.Go(func() { i.copyDisks(ctx, step.Fault.Target) })
	case step.Fault.Action.IsCommand():
		for _, id := range step.Targets {
			if member := i.cluster.findController(id); member != nil {
				i.cluster.background.Go(func() { member.sendCommand(ctx, step.Fault.GetCommand()) })
			}
		}
	case step.Phase == faults.PhaseEnd && step.Fault.Action.EndsProcess():
		if isChain {
			i.broadcastCommand(labcontrol.Command{Kind: labcontrol.CommandEndFault, ID: step.ID})
		}
		i.cluster.applyStep(step, nil)
	default:
		if step.Fault.Action == scenario.ActionLinkChange {
			i.updateLinks(step.Targets)
		}
		i.cluster.applyStep(step, func() {
			delay := timeutil.GetUnixTime() - due
			i.mutex.Lock()
			defer i.mutex.Unlock()
			i.longestDelay = max(i.longestDelay, delay)
		})
	}
}

func (i *injector) broadcastCommand(command labcontrol.Command) {
	for _, member := range i.cluster.controllers {
		member.enqueueTask(func() { member.applyCommand(command) })
	}
}

// handleChainKill accepts the exit of a process that an armed chain has killed.
func (i *injector) handleChainKill(member *controller, ended *process) bool {
	chainID := ended.lab.GetFiredChainID()
	if chainID == 0 {
		return false
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if targets, isArmed := i.armedChains[chainID]; isArmed {
		i.armedChains[chainID] = append(targets, member.id)
	} else {
		// The chain ended while the process was dying.
		go member.enqueueTask(func() { member.restartProcess(scenario.DiskKeep) })
	}
	return true
}

// copyDisks copies the disk of each local controller that target can select.
func (i *injector) copyDisks(ctx context.Context, target *scenario.Target) {
	var acceptors []model.NodeID
	for _, file := range i.cluster.files {
		acceptors = append(acceptors, membership.GetCommittee(&file.Cluster)...)
	}
	for _, member := range i.cluster.controllers {
		switch {
		case ctx.Err() != nil:
			return
		case target.IDs != nil && !slices.Contains(target.IDs, int(member.id)):
		case target.Role == model.RoleAcceptor && !slices.Contains(acceptors, member.id):
		case target.Zone != nil && !target.Zone.Random && target.Zone.Value != i.cluster.zones[member.id]:
		default:
			if err := member.copyDisk(); err != nil {
				i.cluster.fail(fmt.Errorf("copy the disk of controller %d: %w", member.id, err))
			}
		}
	}
}

func (i *injector) isDown(id model.NodeID) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.schedule.IsDown(id)
}
