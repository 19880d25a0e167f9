package overload

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

type fakeProgress struct{ isStalled bool }

func (p *fakeProgress) IsStalled() bool             { return p.isStalled }
func (p *fakeProgress) HasRecentMark() bool         { return !p.isStalled }
func (p *fakeProgress) CanCertify() bool            { return true }
func (p *fakeProgress) GetStartTime() time.Duration { return firstSlot.GetStart() }

const firstSlot model.Slot = 1000

func TestMachineTransitions(t *testing.T) {
	progress := &fakeProgress{}
	machine, slot, newestDecided := NewMachine(&Backoff{}, progress), firstSlot, firstSlot
	for _, step := range []struct {
		name                  string
		slotCount             int
		outcome               Outcome
		isStalled, isDeciding bool
		expected              State
	}{
		{"slots on time", 8, SlotOnTime, false, true, StateNormal},
		{"late slots of a crash", 3, SlotLate, false, true, StateNormal},
		{"further late slot", 1, SlotLate, false, true, StateLate},
		{"slow links", 4, SlotLateOnSlowLinks, false, true, StateCongested},
		{"outage", 40, SlotLate, true, false, StateStalled},
		{"one burst of stale decisions", 4, SlotLate, true, true, StateStalled},
		{"further stale decision", 1, SlotLate, true, true, StateCollapsed},
		{"second outage", staleDecisionLifetime, SlotLate, true, false, StateStalled},
		{"recent decision", 1, SlotLate, false, true, StateLate},
		{"first stale decision of a new stall", 1, SlotLate, true, true, StateStalled},
		{"recovery", 4, SlotOnTime, false, true, StateNormal},
	} {
		progress.isStalled = step.isStalled
		for range step.slotCount {
			if slot++; step.isDeciding {
				newestDecided++
			}
			machine.StartSlot(slot, newestDecided, step.outcome)
		}
		testutil.RequireEqual(t, "state after "+step.name, machine.GetState(), step.expected)
		testutil.RequireEqual(t, "longest stride after "+step.name, machine.GetMinStride() == model.MaxStride, step.expected == StateCollapsed)
	}
}

func TestAcceptorsTakeTheRolesAfterTheStartupOrTheFirstDecision(t *testing.T) {
	machine := NewMachine(&Backoff{}, &fakeProgress{isStalled: true})
	testutil.RequireEqual(t, "roles during the startup", machine.HasCommitteeRoles(firstSlot+startupSlots-1), false)
	testutil.RequireEqual(t, "roles after the startup", machine.HasCommitteeRoles(firstSlot+startupSlots), true)
	machine.StartSlot(firstSlot+2, firstSlot+1, SlotOnTime)
	testutil.RequireEqual(t, "roles after a decision", machine.HasCommitteeRoles(firstSlot+2), true)
}

func TestPresumptionOfSlowLinksDependsOnlyOnTheSlotNumber(t *testing.T) {
	isPresumed := func(slot, lateCount model.Slot) bool {
		machine := NewMachine(&Backoff{}, &fakeProgress{isStalled: true})
		for current := slot - lateCount + 1; current <= slot; current++ {
			machine.StartSlot(current, 0, SlotLate)
		}
		return machine.presumesSlowLinks()
	}
	presumedCount := 0
	for slot := firstSlot; slot < firstSlot+64; slot++ {
		testutil.RequireEqual(t, "presumption after 15 late slots", isPresumed(slot, 15), false)
		testutil.RequireEqual(t, "presumption after 100 late slots", isPresumed(slot, 100), isPresumed(slot, 16))
		if isPresumed(slot, 16) {
			presumedCount++
		}
	}
	testutil.RequireEqual(t, "presumptions in 64 slots", presumedCount, 32)
}

func TestEachFailedProbeDoublesTheDelayOfTheNext(t *testing.T) {
	machine, slot := NewMachine(&Backoff{}, &fakeProgress{}), firstSlot
	for _, step := range []struct{ stableSlots, expected model.Slot }{
		{10, 0}, {10, 128}, {10, 256}, {10, 512}, {10, 1024}, {10, 1024}, {probeSlots, 0}, {10, 128},
	} {
		slot += step.stableSlots
		machine.StartSlot(slot, slot, SlotOnTime)
		machine.ObserveNewRoster(model.Stride2)
		machine.ObserveNewRoster(model.Stride4)
		riseSlot := slot
		for !machine.IsProbeDue() {
			slot++
			machine.StartSlot(slot, slot, SlotOnTime)
		}
		testutil.RequireEqual(t, "slots until the probe", slot-riseSlot, step.expected)
		machine.ObserveNewRoster(model.Stride1)
	}
}

func TestStrideThatFallsInAStallIsNoProbe(t *testing.T) {
	machine := NewMachine(&Backoff{}, &fakeProgress{isStalled: true})
	machine.StartSlot(firstSlot, firstSlot-10, SlotLate)
	for _, stride := range []model.Stride{model.Stride2, model.Stride1, model.Stride2} {
		machine.ObserveNewRoster(stride)
	}
	testutil.RequireEqual(t, "probe is due", machine.IsProbeDue(), true)
}

func TestStallDoesNotDiscardARosterThatHasJustRepairedAFailure(t *testing.T) {
	machine, slot := NewMachine(&Backoff{}, &fakeProgress{isStalled: true}), firstSlot+startupSlots
	machine.StartSlot(slot, firstSlot, SlotLate)
	testutil.RequireEqual(t, "failure before the new roster", machine.HasRingFailed(), true)
	machine.ObserveNewRoster(model.Stride1)
	for age := model.Slot(1); age <= maxLateCount; age++ {
		machine.StartSlot(slot+age, firstSlot, SlotLate)
		testutil.RequireEqual(t, "failure under the new roster", machine.HasRingFailed(), age == maxLateCount)
	}
}
