// Package faults expands a scenario's fault list into timed steps with
// concrete targets. It is pure and seeded; the simulator and the launcher execute the steps.
package faults

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Phase is the part of a fault that a Step performs.
type Phase uint8

// Phases.
const (
	// PhaseEnd restarts, resumes or heals. A permanent fault has none.
	PhaseEnd Phase = iota
	// PhasePrepare has no targets, and comes PreparationLead before PhaseBegin of
	// two kinds of fault. For a kill with disk: old, copy the disk of every controller
	// that the fault can hit. For coordinator_chain, arm every controller for Slot.
	PhasePrepare
	// PhaseBegin starts the fault.
	PhaseBegin
)

// PreparationLead is the age of an old disk at the time of the kill.
const PreparationLead = 8 * model.SlotDuration

// Step is one phase of one occurrence of a fault.
type Step struct {
	// At is the offset from the start of measured slot 0. Only that of PhasePrepare can be negative.
	At    time.Duration
	Phase Phase
	// ID is positive, and the same in all phases of the occurrence.
	ID int
	// Slot is the measured slot in which the occurrence begins.
	Slot int
	// Fault is the entry in the scenario, with the action and its parameters.
	Fault *scenario.Fault
	// Targets is ascending, and can be empty. For kills and pauses it holds only
	// the controllers whose state changes: one that two kills hit is killed by
	// the first and restarted when the last ends, and a kill ends a pause.
	Targets []model.NodeID
	// Disks holds, at the end of a kill, the disk with which each of Targets restarts.
	Disks []scenario.Disk
}

// GetImpairment returns the link impairment that PhaseBegin adds to each target, if the action has one.
func (s *Step) GetImpairment() (linkmodel.Impairment, bool) {
	fault := s.Fault
	impairment := linkmodel.Impairment{Direction: fault.Direction}
	switch fault.Action {
	case scenario.ActionIsolate:
		impairment.Cut = true
	case scenario.ActionPartition:
		impairment.Cut, impairment.Group = true, s.Targets
	case scenario.ActionAddressChange:
		impairment.ChangesAddress = true
	case scenario.ActionLossBurst:
		impairment.LossPercent = fault.LossPercent
	case scenario.ActionReorder:
		impairment.ReorderPercent, impairment.ReorderDelay = fault.ReorderPercent, scenario.ConvertMilliseconds(fault.ReorderMs)
	default:
		return impairment, false
	}
	return impairment, true
}

// GetClockStep returns the size of a clock step, or 0 for another fault.
func (s *Step) GetClockStep() time.Duration { return scenario.ConvertMilliseconds(s.Fault.StepMs) }

// GetEndTime returns beginTime plus the scheduled duration, or model.Never.
func (s *Step) GetEndTime(beginTime time.Duration) time.Duration {
	if s.Fault.DurationMs == nil {
		return model.Never
	}
	return beginTime + scenario.ConvertMilliseconds(*s.Fault.DurationMs)
}
