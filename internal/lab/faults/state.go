package faults

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// controllerState counts the active faults that hold a controller down.
type controllerState struct {
	killCount, pauseCount, cutCount int
	// disk is the most damaging choice among the kills that have ended since the controller last ran.
	disk scenario.Disk
}

// IsDown reports whether the controller is killed, paused, cut off or in maintenance.
func (s *Schedule) IsDown(id model.NodeID) bool {
	state := &s.controllers[id]
	return state.killCount+state.pauseCount+state.cutCount > 0
}

// IsKilledPermanently reports whether a kill without a duration has begun at the controller.
func (s *Schedule) IsKilledPermanently(id model.NodeID) bool {
	return slices.ContainsFunc(s.ListActiveSteps(id), func(step Step) bool { return step.Fault.Action.EndsProcess() && step.Fault.DurationMs == nil })
}

// ListActiveSteps returns the PhaseBegin step of each fault that still applies
// to the controller. A driver applies them again to a restarted process.
func (s *Schedule) ListActiveSteps(id model.NodeID) (steps []Step) {
	for _, current := range s.active {
		if slices.Contains(current.begin.Targets, id) {
			steps = append(steps, current.begin)
		}
	}
	return steps
}

// GetLinkProfile returns the controller's real link, with the active link changes applied in the order of their starts.
func (s *Schedule) GetLinkProfile(id model.NodeID) linkmodel.Profile {
	profile := s.initialProfiles[id]
	for _, step := range s.ListActiveSteps(id) {
		step.Fault.Link.UpdateProfile(&profile)
	}
	return profile
}

// AddChainTarget records that the coordinator_chain with the given Step.ID killed a
// controller, so that draws skip it and the chain's PhaseEnd restarts it.
// It returns false if the chain is not between PhaseBegin and PhaseEnd.
func (s *Schedule) AddChainTarget(stepID int, id model.NodeID) bool {
	index := slices.IndexFunc(s.active, func(current *occurrence) bool { return current.begin.ID == stepID })
	if index < 0 {
		return false
	}
	begin := &s.active[index].begin
	position, _ := slices.BinarySearch(begin.Targets, id)
	begin.Targets = slices.Insert(begin.Targets, position, id)
	s.addKill(id)
	return true
}

func (s *Schedule) addKill(id model.NodeID) (wasRunning bool) {
	state := &s.controllers[id]
	for _, current := range s.active {
		if state.pauseCount > 0 && current.begin.Fault.Action == scenario.ActionPause {
			current.begin.Targets = slices.DeleteFunc(current.begin.Targets, func(other model.NodeID) bool { return other == id })
		}
	}
	state.pauseCount = 0
	state.killCount++
	return state.killCount == 1
}

func isCut(action scenario.Action) bool {
	return slices.Contains([]scenario.Action{scenario.ActionIsolate, scenario.ActionPartition, scenario.ActionWrongKey, scenario.ActionWrongConfig, scenario.ActionMaintenance}, action)
}

// beginOccurrence returns the targets on which the driver must act.
func (s *Schedule) beginOccurrence(current *occurrence, targets []model.NodeID) (changed []model.NodeID) {
	action := current.begin.Fault.Action
	for _, id := range targets {
		state, isChanged := &s.controllers[id], true
		switch {
		case action.EndsProcess():
			isChanged = s.addKill(id)
		case action == scenario.ActionPause && state.killCount > 0:
			continue
		case action == scenario.ActionPause:
			state.pauseCount++
			isChanged = state.pauseCount == 1
		case isCut(action):
			state.cutCount++
		}
		current.begin.Targets = append(current.begin.Targets, id)
		if isChanged {
			changed = append(changed, id)
		}
	}
	if action != scenario.ActionBitFlip && !action.IsCommand() {
		s.active = append(s.active, current)
	}
	return changed
}

// endOccurrence returns the targets on which the driver must act and, for a kill, their disks.
func (s *Schedule) endOccurrence(current *occurrence) (changed []model.NodeID, disks []scenario.Disk) {
	s.active = slices.DeleteFunc(s.active, func(other *occurrence) bool { return other == current })
	fault := current.begin.Fault
	for _, id := range current.begin.Targets {
		state := &s.controllers[id]
		switch {
		case fault.Action.EndsProcess():
			if fault.Disk == scenario.DiskEmpty || fault.Disk == scenario.DiskOld && state.disk != scenario.DiskEmpty {
				state.disk = fault.Disk
			}
			if state.killCount--; state.killCount > 0 {
				continue
			}
			disks = append(disks, cmp.Or(state.disk, scenario.DiskKeep))
			state.disk = ""
		case fault.Action == scenario.ActionPause:
			if state.pauseCount--; state.pauseCount > 0 {
				continue
			}
		case isCut(fault.Action):
			state.cutCount--
		}
		changed = append(changed, id)
	}
	return changed, disks
}
