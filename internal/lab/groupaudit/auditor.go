// Package groupaudit checks the levels of the load groups against what clients have sent and got back.
// It shares no code with package groups: from each command it derives a lower and an upper limit for each level.
// docs/protocol/groups.md lists the invariants.
package groupaudit

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Outcome is what the client of a command has been told.
type Outcome uint8

const (
	// OutcomeUnknown means that the command may have been applied.
	OutcomeUnknown Outcome = iota
	OutcomeConfirmed
	OutcomeRefused
)

// Command is a command for groups as its client sees it.
type Command struct {
	model.Command
	Origin  model.NodeID
	Outcome Outcome
	// ConfirmedSlot is the slot that a confirmation names.
	ConfirmedSlot model.Slot
}

// Observation is an output that a controller has applied, or has returned as valid, at the time At.
type Observation struct {
	Controller model.NodeID
	Slot       model.Slot
	Output     model.Output
	At         time.Duration
}

// appliedSlot is the first application of a slot.
type appliedSlot struct {
	Observation
	cluster *model.Cluster
}

// Auditor collects a whole run. Its exported fields must be set before Check.
type Auditor struct {
	// Files holds every configuration that can have been in force.
	Files    []model.Cluster
	Commands []*Command
	// ClockTolerance is how long a valid output can outlast another controller's change.
	ClockTolerance time.Duration
	// MaxShiftSlots bounds the slots by which steps of the clocks can have postponed the schedule.
	MaxShiftSlots model.Slot

	applied map[model.Slot]appliedSlot
	// validReads has the last valid read of each slot's output.
	validReads map[model.Slot]Observation
	problem    error
}

// Coverage counts what Check has verified.
type Coverage struct {
	ConfirmedCommands, RefusedCommands, UnknownCommands, LevelChanges, Handovers int64
	// LevelCount counts each group in each applied slot in which its upper limit is above 0 kW.
	// ExactLevelCount is the part whose limits are equal.
	LevelCount, ExactLevelCount int64
}

// Add adds the counts of other.
func (c *Coverage) Add(other Coverage) {
	c.ConfirmedCommands += other.ConfirmedCommands
	c.RefusedCommands += other.RefusedCommands
	c.UnknownCommands += other.UnknownCommands
	c.LevelChanges += other.LevelChanges
	c.Handovers += other.Handovers
	c.LevelCount += other.LevelCount
	c.ExactLevelCount += other.ExactLevelCount
}

func (a *Auditor) reportProblem(format string, arguments ...any) {
	if a.problem == nil {
		a.problem = fmt.Errorf(format, arguments...)
	}
}

func describeLevels(levels model.GroupLevels) string {
	return fmt.Sprint(maps.Collect(levels.ListLevels()))
}

// ObserveApplication takes each application of a slot, in any order. cluster is that of the slot's epoch.
func (a *Auditor) ObserveApplication(application Observation, cluster *model.Cluster) {
	if a.applied == nil {
		a.applied = map[model.Slot]appliedSlot{}
	}
	first, isKnown := a.applied[application.Slot]
	if isKnown && first.Output != application.Output {
		a.reportProblem("two controllers have applied different outputs; slot=%d has the levels %s at controller %d, "+
			"and %s at controller %d", application.Slot, describeLevels(first.Output.Levels), first.Controller,
			describeLevels(application.Output.Levels), application.Controller)
	}
	if !isKnown || application.At < first.At {
		a.applied[application.Slot] = appliedSlot{application, cluster}
	}
}

// ObserveValidRead takes a read of an output that is flagged valid, in any order.
func (a *Auditor) ObserveValidRead(read Observation) {
	if a.validReads == nil {
		a.validReads = map[model.Slot]Observation{}
	}
	if read.At > a.validReads[read.Slot].At {
		a.validReads[read.Slot] = read
	}
}

// Check returns the first violation of the run, or nil.
func (a *Auditor) Check() (coverage Coverage, err error) {
	slots := slices.Sorted(maps.Keys(a.applied))
	var previous appliedSlot
	for index, slot := range slots {
		current := a.applied[slot]
		a.checkValidRead(slots[index:])
		a.checkLevels(&current, &coverage)
		if current.Output != previous.Output || current.cluster != previous.cluster {
			a.checkShares(&current)
		}
		if current.Output.Levels != previous.Output.Levels {
			coverage.LevelChanges++
		}
		previous = current
	}
	for _, command := range a.Commands {
		counts := [...]*int64{&coverage.UnknownCommands, &coverage.ConfirmedCommands, &coverage.RefusedCommands}
		*counts[command.Outcome]++
		a.checkPermission(command)
	}
	return coverage, a.problem
}

// checkValidRead requires that the output of slots[0] was not valid after a later slot with other levels was applied.
func (a *Auditor) checkValidRead(slots []model.Slot) {
	read, wasRead := a.validReads[slots[0]]
	if !wasRead {
		return
	}
	// A valid output is only a few slots old.
	const maxComparedSlots = 128
	for _, slot := range slots[:min(len(slots), maxComparedSlots)] {
		later := a.applied[slot]
		if later.Output.Levels != read.Output.Levels && read.At > later.At+a.ClockTolerance {
			a.reportProblem("two valid outputs differ; controller %d shows the levels %s of slot=%d, "+
				"%v after controller %d has applied %s of slot=%d", read.Controller, describeLevels(read.Output.Levels),
				read.Slot, read.At-later.At, later.Controller, describeLevels(later.Output.Levels), slot)
		}
	}
}
