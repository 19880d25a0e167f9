package specification

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// decideOneSlotProposals is decideSlots for proposals of site 0 that leave no floor.
func (f *fixture) decideOneSlotProposals(slotCount int, setpointKilowatts, outputKilowatts uint32) Range {
	f.t.Helper()
	f.proposals[0] = model.Proposal{Kilowatts: setpointKilowatts, Present: true}
	bounds := f.decideSlots(slotCount, 0, outputKilowatts)
	f.proposals[0] = model.Proposal{}
	return bounds
}

// decideUnappliedSlots is decideSlots for the proposal of site 0, in slots that get no mark.
func (f *fixture) decideUnappliedSlots(slotCount int, outputKilowatts uint32) Range {
	f.t.Helper()
	f.markDelay, f.actionDelay = 0, 0
	bounds := f.decideSlots(slotCount, 0, outputKilowatts)
	f.markDelay, f.actionDelay = 1, 1
	return bounds
}

func TestRequestWithinAnOutageMustNotBeShed(t *testing.T) {
	for _, policy := range []model.Policy{{}, {RestoresOnlyOnRelease: true}, {MinHold: time.Hour}} {
		f := newFixture(t, policy)
		f.decideUnappliedSlots(8, 0)
		f.writeRequest(0, 1000, daySlots)
		f.requireBounds(f.decideUnappliedSlots(4, 0), 0, 0)
		f.writeRequest(0, 0, daySlots)
		f.decideUnappliedSlots(60, 0)
		f.requireBounds(f.decideSlots(1, 0, 0), 0, 0)
	}
}

// N820: the slot has a setpoint of 500 kW, and keeps an unapplied output of 1,000 kW. The offers of sites 2 and 3 are lost.
func TestSuspendedSlotMayKeepAnUnappliedRiseOnlyWhileItIsProposed(t *testing.T) {
	for name, test := range map[string]struct {
		confirmationCount     int
		lostKilowatts         [2]uint32
		expectedHighKilowatts uint32
	}{
		"still proposed":           {1, [2]uint32{1000, 0}, 1000},
		"raised":                   {1, [2]uint32{2000, 0}, 1000},
		"lowered by 1 kW":          {1, [2]uint32{999, 0}, 999},
		"no longer proposed":       {1, [2]uint32{0, 0}, 500},
		"proposed by 2 of 2 sites": {2, [2]uint32{1000, 1000}, 1000},
		"proposed by 1 of 2 sites": {2, [2]uint32{1000, 0}, 500},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, model.Policy{ConfirmationCount: test.confirmationCount})
			setProposals := func(kilowatts ...uint32) {
				for id, value := range kilowatts {
					f.proposals[id] = model.Proposal{Kilowatts: value, Proposer: model.NodeID(id), Present: value > 0}
				}
			}
			setProposals(300, 300)
			f.decideSlots(responseSlots, 0, 300)
			setProposals(1000, 1000)
			f.decideUnappliedSlots(armedSlots, 1000)
			setProposals(500, 500, test.lostKilowatts[0], test.lostKilowatts[1])
			f.raisesOutput = true
			decision := model.Decision{Proposal: f.proposals[0], HasOutput: true, OutputKilowatts: 1000}
			f.requireBounds(f.advanceSlot(decision, true).Output, 500, test.expectedHighKilowatts)
		})
	}
}

func TestUnappliedSlotsCountForNoStepAndNoMinHold(t *testing.T) {
	for expected, policy := range map[uint32]model.Policy{
		900: {RestoreStepKilowatts: 100, RestoreInterval: time.Second}, 1000: {MinHold: time.Second},
	} {
		f := newFixture(t, policy)
		f.decideSlots(1, refused, 0)
		f.proposals[0] = model.Proposal{Kilowatts: 1000, Present: true}
		f.decideUnappliedSlots(20, 1000)
		f.decideSlots(1, 0, 1000)
		if f.proposals[0].Kilowatts = 0; policy.MinHold == 0 {
			f.decideUnappliedSlots(4, 900)
			f.decideUnappliedSlots(4, 800)
		}
		decision := model.Decision{Proposal: f.proposals[0], HasOutput: true, OutputKilowatts: 700}
		if low := f.advanceSlot(decision, true).Output.Low; low != expected {
			t.Errorf("policy=%+v: lower bound=%d kW, expected %d", policy, low, expected)
		}
	}
}

func TestOnlyAnOutageJustAfterARiseDelaysItsMinHold(t *testing.T) {
	for decidedSlotCount, expected := range map[int]uint32{0: 1000, armedSlots + 1: 0} {
		f := newFixture(t, model.Policy{MinHold: 2 * time.Second})
		f.decideOneSlotProposals(1, 1000, 1000)
		f.decideOneSlotProposals(decidedSlotCount, 0, 1000)
		f.proposals[0] = model.Proposal{Present: true}
		f.decideUnappliedSlots(1, 1000)
		f.decideSlots(6-decidedSlotCount, 0, 1000)
		f.requireBounds(f.decideSlots(1, 0, expected), 0, expected)
		f.requireBounds(f.decideSlots(8, 0, 0), 0, 0)
	}
}

func TestOrderActsOnTheDemandOfItsSlot(t *testing.T) {
	for setpointKilowatts, expected := range map[uint32]uint32{0: 1000, 70_000: 70_000} {
		f := newFixture(t, model.Policy{RestoresOnlyOnRelease: true})
		f.decideOneSlotProposals(1, 70_000, 70_000)
		f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 1000, SlotCount: 4})
		f.decideOneSlotProposals(1, setpointKilowatts, expected)
		f.requireBounds(f.decideSlots(10, refused, expected), expected, expected)
	}
}

func TestOrderLiftsTheMinHoldOnlyDownToItsValue(t *testing.T) {
	f := newFixture(t, model.Policy{MinHold: time.Hour})
	f.decideOneSlotProposals(1, 800, 800)
	f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 400, SlotCount: 1})
	f.requireBounds(f.decideOneSlotProposals(10, 0, 400), 400, 400)
}

func TestExpiredOrderEndsItsStepsAtItsValue(t *testing.T) {
	f := newFixture(t, model.Policy{RestoresOnlyOnRelease: true, RestoreStepKilowatts: 100, RestoreInterval: model.SlotDuration})
	f.decideOneSlotProposals(10, 450, 450)
	f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 100, SlotCount: 1})
	for _, output := range []uint32{350, 250, 150, 100, 100, 100} {
		f.requireBounds(f.decideOneSlotProposals(1, 0, output), output, output)
	}
}

func TestAdditiveOrderAddsToTheLatchAndEndsWithItsSlots(t *testing.T) {
	f := newFixture(t, model.Policy{IsOrderAdditive: true, RestoresOnlyOnRelease: true})
	f.decideOneSlotProposals(1, 245, 245)
	f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 300, SlotCount: 4})
	f.requireBounds(f.decideOneSlotProposals(3, 0, 545), 545, 545)
	f.requireBounds(f.decideOneSlotProposals(10, 0, 245), 245, 245)
}

func TestAbsentReleaseMustEndOnlyTheHoldsOfAbsentSites(t *testing.T) {
	f := newHoldingFixture(t, model.Policy{})
	f.killSites(0)
	f.decideSlots(2, 7, 80_000)
	f.executeCommand(model.Command{Kind: model.CommandReleaseAbsent})
	f.requireBounds(f.decideSlots(responseSlots, 7, 10_000), 10_000, 10_000)
}

func TestRestartedSiteMustKeepItsHoldUntilItsSourceWrites(t *testing.T) {
	f := newHoldingFixture(t, model.Policy{})
	f.killSites(0)
	f.decideSlots(1, 7, 80_000)
	f.absent = nil
	f.requireBounds(f.decideSlots(100, 7, 80_000), 80_000, 80_000)
	f.writeRequest(0, 0, daySlots)
	f.requireBounds(f.decideSlots(responseSlots, 7, 10_000), 10_000, 10_000)
}
