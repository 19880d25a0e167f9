package faults

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// DutyLister returns Topology.ListDuties for a measured slot, under the roster
// in the Status of a controller that is not down.
type DutyLister func(measuredSlot int) []model.Duty

// Schedule yields the steps of a scenario in time order. Its memory does not
// grow with the repeats of a fault that ends. It is not safe for concurrent use.
//
// Offsets and the order of each draw depend on the seed alone. Two schedules of
// one scenario therefore select the same controllers for a target without a
// role, unless the draw meets one that is down in only one of them.
type Schedule struct {
	scenario        *scenario.Scenario
	zones           []int
	initialProfiles []linkmodel.Profile
	// ordinals holds, for each fault, the number of earlier ones with the same at_slot.
	ordinals []int
	// pending is in descending order, so that the next step is the last element.
	pending []pendingStep
	// active holds the occurrences that have begun and not ended.
	active      []*occurrence
	controllers []controllerState
	lastID      int
}

type occurrence struct {
	// begin is the PhaseBegin step, with every controller that the occurrence holds.
	begin      Step
	faultIndex int
}

type pendingStep struct {
	at         time.Duration
	phase      Phase
	occurrence *occurrence
}

// NewSchedule requires a validated scenario. No fault begins after the last measured slot.
func NewSchedule(source *scenario.Scenario) *Schedule {
	schedule := &Schedule{
		scenario: source, zones: source.ListZones(), initialProfiles: source.ListLinkProfiles(), controllers: make([]controllerState, source.Controllers),
	}
	countBySlot := map[int]int{}
	for index, fault := range source.Faults {
		schedule.ordinals = append(schedule.ordinals, countBySlot[fault.AtSlot])
		countBySlot[fault.AtSlot]++
		schedule.addOccurrence(index, fault.AtSlot)
	}
	for _, change := range source.PlanChanges() {
		schedule.deferStart(change.Added, change.StartSlot)
	}
	return schedule
}

// deferStart holds controllers down from the beginning, as a kill does that ends in startSlot. A driver must not launch them with the others.
func (s *Schedule) deferStart(ids []model.NodeID, startSlot int) {
	if len(ids) == 0 {
		return
	}
	s.lastID++
	deferred := &occurrence{faultIndex: len(s.scenario.Faults), begin: Step{Phase: PhaseBegin, ID: s.lastID, Fault: &scenario.Fault{Action: scenario.ActionKill}}}
	s.beginOccurrence(deferred, ids)
	s.addStep(model.Slot(startSlot).GetStart(), PhaseEnd, deferred)
}

// GetNextTime returns the At of the next step, or false if no step remains.
func (s *Schedule) GetNextTime() (time.Duration, bool) {
	if len(s.pending) == 0 {
		return 0, false
	}
	return s.pending[len(s.pending)-1].at, true
}

// PopStep removes the next step, which must exist, and draws its targets. Call it
// when the step is due. It calls listDuties only for a role target.
func (s *Schedule) PopStep(listDuties DutyLister) Step {
	next := s.pending[len(s.pending)-1]
	s.pending = s.pending[:len(s.pending)-1]
	current := next.occurrence
	step := current.begin
	step.At, step.Phase = next.at, next.phase
	fault := step.Fault
	if isFirstStep := next.phase == PhasePrepare || next.phase == PhaseBegin && !needsPreparation(fault); isFirstStep && fault.EverySlots != nil {
		s.addOccurrence(current.faultIndex, step.Slot+*fault.EverySlots)
	}
	switch next.phase {
	case PhasePrepare:
		s.addStep(current.begin.At, PhaseBegin, current)
	case PhaseBegin:
		step.Targets = s.beginOccurrence(current, s.selectTargets(current, listDuties))
		if fault.DurationMs != nil {
			s.addStep(step.At+scenario.ConvertMilliseconds(*fault.DurationMs), PhaseEnd, current)
		}
	case PhaseEnd:
		step.Targets, step.Disks = s.endOccurrence(current)
	}
	return step
}

// newRandom identifies a fault by its at_slot, not by its index, so that removing
// a fault from a scenario leaves the draws of faults in other slots unchanged.
func (s *Schedule) newRandom(stream scenario.Stream, faultIndex, slot int) *rand.Rand {
	return s.scenario.NewRandom(stream, s.scenario.Faults[faultIndex].AtSlot, s.ordinals[faultIndex], slot)
}

func needsPreparation(fault *scenario.Fault) bool {
	return fault.Disk == scenario.DiskOld || fault.Action == scenario.ActionCoordinatorChain
}

func (s *Schedule) addOccurrence(faultIndex, slot int) {
	fault := &s.scenario.Faults[faultIndex]
	if slot >= s.scenario.Slots || fault.UntilSlot != nil && slot > *fault.UntilSlot {
		return
	}
	offset := scenario.ConvertMilliseconds(fault.OffsetMs.Value)
	if fault.OffsetMs.Random {
		offset = time.Duration(s.newRandom(scenario.StreamFaultOffsets, faultIndex, slot).Int64N(int64(model.SlotDuration)))
	}
	s.lastID++
	at := model.Slot(slot).GetStart() + offset
	created := &occurrence{faultIndex: faultIndex, begin: Step{At: at, Phase: PhaseBegin, ID: s.lastID, Slot: slot, Fault: fault}}
	if needsPreparation(fault) {
		s.addStep(at-PreparationLead, PhasePrepare, created)
	} else {
		s.addStep(at, PhaseBegin, created)
	}
}

// addStep orders simultaneous steps by phase, then by their order in the scenario.
func (s *Schedule) addStep(at time.Duration, phase Phase, owner *occurrence) {
	added := pendingStep{at, phase, owner}
	index, _ := slices.BinarySearchFunc(s.pending, added, func(a, b pendingStep) int {
		return cmp.Or(cmp.Compare(b.at, a.at), cmp.Compare(b.phase, a.phase), cmp.Compare(b.occurrence.faultIndex, a.occurrence.faultIndex))
	})
	s.pending = slices.Insert(s.pending, index, added)
}

func (s *Schedule) selectTargets(current *occurrence, listDuties DutyLister) []model.NodeID {
	target := current.begin.Fault.Target
	if target == nil {
		return nil
	}
	random := s.newRandom(scenario.StreamFaultTargets, current.faultIndex, current.begin.Slot)
	var holders []model.NodeID
	if target.Role != "" {
		duties := slices.Clone(listDuties(int(model.GetSlot(current.begin.At))))
		if target.Role != model.RoleCoordinator {
			// Coordinators act round by round. The holders of other roles act in parallel, so any can be drawn.
			random.Shuffle(len(duties), func(a, b int) { duties[a], duties[b] = duties[b], duties[a] })
		}
		for _, stillToAct := range []bool{true, false} {
			for _, duty := range duties {
				if duty.Role == target.Role && (duty.End > current.begin.At%model.SlotDuration) == stillToAct {
					holders = append(holders, duty.ID)
				}
			}
		}
	}
	return target.Select(random, s.zones, holders, s.IsDown)
}
