package requests_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Each set-up sheds 50,000 kW for 200 slots.
var timedSetUps = map[string]func(*testing.T) *grid{
	"hold": func(t *testing.T) *grid {
		g := newGridWithZeroProposer(t, model.Policy{})
		g.proposeLoad(1, 50_000, 200)
		return g
	},
	"hold of an absent site": func(t *testing.T) *grid {
		g := newGridWithZeroProposer(t, model.Policy{})
		g.proposeLoad(1, 50_000, 200)
		g.runSlots(4)
		g.controllers[1].isDown = true
		return g
	},
	"inherited hold": func(t *testing.T) *grid {
		g := newGridWithZeroProposer(t, model.Policy{})
		g.proposeLoad(1, 50_000, 200)
		g.runSlots(4)
		g.restartController(1)
		return g
	},
	"order": func(t *testing.T) *grid {
		g := newGridWithZeroProposer(t, model.Policy{})
		g.submitCommand(1, model.Command{Kind: model.CommandOrder, Source: operator, Kilowatts: 50_000, SlotCount: 200})
		return g
	},
	"minimum hold": func(t *testing.T) *grid {
		g := newGridWithZeroProposer(t, model.Policy{MinHold: 50 * time.Second})
		g.proposeLoad(1, 50_000, 1)
		return g
	},
}

func TestCommonClockStepKeepsEveryDuration(t *testing.T) {
	for name, setUp := range timedSetUps {
		for _, skippedSlots := range []model.Slot{30, 14_400, 30 * 365 * 345_600} {
			t.Run(fmt.Sprint(name, "/", skippedSlots), func(t *testing.T) {
				g := setUp(t)
				for range 2 {
					g.requireOutput(50, 50_000)
					g.slot, g.skippedSlots = g.slot+skippedSlots, g.skippedSlots+skippedSlots
				}
				g.requireOutput(90, 50_000)
				g.runSlots(20)
				g.requireOutput(4, 0)
			})
		}
	}
}

func TestOutageCountsForEveryDuration(t *testing.T) {
	for name, setUp := range timedSetUps {
		t.Run(name, func(t *testing.T) {
			g := setUp(t)
			g.requireOutput(50, 50_000)
			g.slot += 300
			g.runSlots(8)
			g.requireOutput(4, 0)
		})
	}
}

func TestWriteAfterAClockStepIsNotProlonged(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.slot, g.skippedSlots = g.slot+14_400, 14_400
	g.proposeLoad(1, 50_000, 40)
	g.runSlots(8)
	g.requireOutput(30, 50_000)
	g.runSlots(8)
	g.requireOutput(4, 0)
}

func TestHolderThatMissesTwoClockStepsKeepsItsHold(t *testing.T) {
	g := timedSetUps["hold"](t)
	g.runSlots(4)
	g.controllers[1].isCutOff = true
	for range 2 {
		g.slot, g.skippedSlots = g.slot+14_400, g.skippedSlots+14_400
		g.requireOutput(20, 50_000)
	}
	g.controllers[1].isCutOff = false
	g.requireOutput(150, 50_000)
	g.runSlots(20)
	g.requireOutput(4, 0)
}
