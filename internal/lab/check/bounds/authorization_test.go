package bounds

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestOrderMustLowerTheOutputAfterTheSetpointOfItsOwnSlot(t *testing.T) {
	f := newFixture(t, model.Policy{RestoresOnlyOnRelease: true})
	f.proposals[0] = model.Proposal{Kilowatts: 70_000, Present: true}
	f.decideSlots(1, 0, 70_000)
	f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 1000, SlotCount: 4})
	f.requireBounds(f.decideSlots(1, 0, 70_000), 70_000, 70_000)
	f.proposals[0] = model.Proposal{}
	f.requireBounds(f.decideSlots(1, refused, 1000), 1000, 1000)
	f.requireBounds(f.decideSlots(10, refused, 1000), 1000, 1000)
}

func TestOrderAllowsNoFallAfterTheDemandHasReachedTheOutput(t *testing.T) {
	for name, test := range map[string]struct {
		orderKilowatts, setpointKilowatts uint32
		setpointSlotCount                 int
	}{
		"repeated setpoint":      {1000, 70_000, 2},
		"order above the output": {80_000, 90_000, 1},
		"order at the setpoint":  {70_000, 70_000, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, model.Policy{RestoresOnlyOnRelease: true})
			f.decideOneSlotProposals(1, 70_000, 70_000)
			f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: test.orderKilowatts, SlotCount: 1})
			output := test.setpointKilowatts
			f.decideOneSlotProposals(test.setpointSlotCount, output, output)
			f.requireBounds(f.decideSlots(1, refused, output), output, output)
		})
	}
}

// decideOneSlotProposals is decideSlots for proposals of site 0 that leave no floor.
func (f *fixture) decideOneSlotProposals(slotCount int, setpointKilowatts, outputKilowatts uint32) Range {
	f.t.Helper()
	f.proposals[0] = model.Proposal{Kilowatts: setpointKilowatts, Present: true}
	bounds := f.decideSlots(slotCount, 0, outputKilowatts)
	f.proposals[0] = model.Proposal{}
	return bounds
}

func TestOnlyAnOrderWithinARiseMayOutlastItsSlots(t *testing.T) {
	for orderKilowatts, expected := range map[uint32]uint32{400: 0, 401: 401} {
		f := newFixture(t, model.Policy{MinHold: time.Hour})
		f.decideOneSlotProposals(1, 400, 400)
		f.decideOneSlotProposals(10, 0, 400)
		f.decideOneSlotProposals(1, 800, 800)
		f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: orderKilowatts, SlotCount: 1})
		f.decideOneSlotProposals(1, 0, orderKilowatts)
		f.requireBounds(f.decideOneSlotProposals(1, 0, expected), 0, expected)
		f.requireBounds(f.decideOneSlotProposals(1, 0, 0), 0, 0)
	}
}

func TestOrderWithinAnUnappliedRiseAllowsNoFall(t *testing.T) {
	for orderKilowatts, expected := range map[uint32]uint32{400: 0, 800: 400} {
		f := newFixture(t, model.Policy{RestoresOnlyOnRelease: true})
		f.decideOneSlotProposals(1, 400, 400)
		f.proposals[0] = model.Proposal{Kilowatts: 800, Present: true}
		f.decideUnappliedSlots(1, 800)
		f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: orderKilowatts, SlotCount: 4})
		f.decideUnappliedSlots(20, 800)
		f.proposals[0].Kilowatts = 0
		if low := f.advanceSlot(model.Decision{Proposal: f.proposals[0], HasOutput: true, OutputKilowatts: 400}, true).Output.Low; low != expected {
			t.Errorf("orderKilowatts=%d: lower bound=%d kW, expected %d", orderKilowatts, low, expected)
		}
	}
}

func TestExpiredOrderEndsItsStepsAtItsValue(t *testing.T) {
	f := newFixture(t, model.Policy{RestoresOnlyOnRelease: true, RestoreStepKilowatts: 100, RestoreInterval: model.SlotDuration})
	f.decideOneSlotProposals(10, 450, 450)
	f.executeCommand(model.Command{Kind: model.CommandOrder, Kilowatts: 100, SlotCount: 1})
	for _, output := range []uint32{350, 250, 150, 100, 100, 100} {
		f.requireBounds(f.decideOneSlotProposals(1, 0, output), output, output)
	}
}
