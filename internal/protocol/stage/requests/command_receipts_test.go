package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestCommandIsAppliedAfterAStartWithTheClockAhead(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.restartController(2)
	g.controllers[2].PassCutOff(g.slot+shedding.MaxStandingSlots, model.Proposal{}, 1)
	g.runSlots(4)
	g.submitCommand(2, newOrder(700, 0))
	g.requireOutput(1, 700)
}

func TestResultNamesTheSlotThatAppliedTheCommand(t *testing.T) {
	for _, lostOfferCount := range []int{0, 3} {
		g := newGrid(t, 5, model.Policy{})
		origin := &g.controllers[2]
		g.submitCommand(2, releaseCommand)
		origin.losesOffers = true
		g.runSlots(lostOfferCount)
		expectedSlot := g.slot
		origin.losesOffers, origin.isDeaf = false, true
		g.runSlots(8)
		origin.isDeaf = false
		g.runSlots(1)
		testutil.RequireEqual(t, "results", origin.results, []shedding.CommandResult{{ID: 1, Slot: expectedSlot}})
	}
}
