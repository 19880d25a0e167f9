package bounds

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// decideUnappliedSlots decides count slots with the proposal of site 0 and outputKilowatts, which get no mark.
func (f *fixture) decideUnappliedSlots(count int, outputKilowatts uint32) {
	for range count {
		seen := NewObservation(f.slot, siteCount)
		seen.Decision, seen.IsDecided = model.Decision{Proposal: f.proposals[0], HasOutput: true, OutputKilowatts: outputKilowatts}, true
		copy(seen.Proposals, f.proposals[:])
		f.slot++
		f.model.Advance(&seen)
	}
}

func TestRequestThatEndedLongAgoMustNotBeApplied(t *testing.T) {
	f := newFixture(t, model.Policy{})
	f.writeRequest(0, 1000, daySlots)
	f.decideUnappliedSlots(4, 1000)
	f.writeRequest(0, 0, daySlots)
	f.decideUnappliedSlots(60, 1000)
	f.requireBounds(f.decideSlots(1, 0, 0), 0, 0)
}

func TestUnappliedSlotsCountForNoStepAndNoMinHold(t *testing.T) {
	for expected, policy := range map[uint32]model.Policy{900: {RestoreStepKilowatts: 100, RestoreInterval: time.Second}, 1000: {MinHold: time.Second}} {
		f := newFixture(t, policy)
		f.proposals[0] = model.Proposal{Kilowatts: 1000, Present: true}
		f.decideUnappliedSlots(20, 1000)
		f.decideSlots(1, 0, 1000)
		f.proposals[0].Kilowatts = 0
		if policy.MinHold == 0 {
			f.decideUnappliedSlots(4, 900)
			f.decideUnappliedSlots(4, 800)
		}
		if low := f.advanceSlot(model.Decision{Proposal: f.proposals[0], HasOutput: true, OutputKilowatts: 700}, true).Output.Low; low != expected {
			t.Errorf("policy=%+v: lower bound=%d kW, expected %d", policy, low, expected)
		}
	}
}

func TestOnlyAnAppliedRiseEndsARelease(t *testing.T) {
	for _, policy := range []model.Policy{{RestoreStepKilowatts: 100, MinHold: time.Hour}, {RestoreStepKilowatts: 100, RestoresOnlyOnRelease: true}} {
		for appliedKilowatts, expected := range map[uint32]uint32{400: 300, 1000: 1000} {
			f := newFixture(t, policy)
			f.proposals[0] = model.Proposal{Kilowatts: 400, Present: true}
			f.decideSlots(1, 0, 400)
			f.model.restoration.authorizeFall(true)
			f.proposals[0].Kilowatts = 1000
			f.decideUnappliedSlots(20, 1000)
			f.proposals[0].Kilowatts = 0
			decision := model.Decision{Proposal: f.proposals[0], HasOutput: true, OutputKilowatts: appliedKilowatts}
			f.advanceSlot(decision, true)
			if low := f.advanceSlot(decision, true).Output.Low; low != expected {
				t.Errorf("policy=%+v appliedKilowatts=%d: lower bound=%d kW, expected %d", policy, appliedKilowatts, low, expected)
			}
		}
	}
}

func TestOnlyAnOutageInItsDueSlotDelaysAMinHold(t *testing.T) {
	for decidedSlotCount, expected := range []uint32{1000, 0} {
		f := newFixture(t, model.Policy{MinHold: 2 * time.Second})
		f.proposals[0] = model.Proposal{Kilowatts: 1000, Present: true}
		f.decideSlots(1, 0, 1000)
		f.proposals[0].Kilowatts = 0
		decision := model.Decision{Proposal: f.proposals[0], HasOutput: true, OutputKilowatts: 1000}
		for range decidedSlotCount {
			f.advanceSlot(decision, true)
		}
		undecided := NewObservation(f.slot, siteCount)
		f.slot++
		f.model.Advance(&undecided)
		for range 8 {
			f.advanceSlot(decision, true)
		}
		if high := f.advanceSlot(decision, true).Output.High; high != expected {
			t.Errorf("decidedSlotCount=%d: upper bound=%d kW, expected %d", decidedSlotCount, high, expected)
		}
		for range 20 {
			f.advanceSlot(decision, true)
		}
		f.requireBounds(f.advanceSlot(decision, true).Output, 0, 0)
	}
}

func TestOnlyAnAppliedStepEndsARelease(t *testing.T) {
	for isStepApplied, expected := range map[bool]uint32{true: 350, false: 250} {
		f := newFixture(t, model.Policy{RestoreStepKilowatts: 100, RestoresOnlyOnRelease: true})
		f.proposals[0] = model.Proposal{Kilowatts: 400, Present: true}
		f.decideSlots(1, 0, 400)
		f.model.restoration.authorizeFall(true)
		if f.proposals[0].Kilowatts = 350; isStepApplied {
			f.decideSlots(1, 0, 350)
		}
		f.decideUnappliedSlots(20, 350)
		f.proposals[0].Kilowatts = 0
		decision := model.Decision{Proposal: f.proposals[0], HasOutput: true, OutputKilowatts: 350}
		f.advanceSlot(decision, true)
		if low := f.advanceSlot(decision, true).Output.Low; low != expected {
			t.Errorf("isStepApplied=%t: lower bound=%d kW, expected %d", isStepApplied, low, expected)
		}
	}
}
