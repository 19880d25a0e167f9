package requests_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// newDelayedRelease returns a release that arrives now, and whose client can have sent it in sentAfterSlot.
func (g *grid) newDelayedRelease(sentAfterSlot model.Slot) model.Command {
	return model.Command{Kind: model.CommandRelease, Slot: g.slot - 1, SentAfterSlot: sentAfterSlot}
}

func TestDelayedCommandDoesNotUndoOneSinceItsEarliestSendTime(t *testing.T) {
	const site, otherSite = 3, 0
	// The longest delay outlasts the receipt of the order.
	for _, delaySlots := range []int{3, 12, 100} {
		for _, test := range []struct{ missesOrder, hasCaughtUp bool }{{false, true}, {true, false}, {true, true}} {
			t.Run(fmt.Sprintf("%d slots %+v", delaySlots, test), func(t *testing.T) {
				g := newGridWithZeroProposer(t, model.Policy{})
				sentAfterSlot := g.slot - 1
				g.controllers[site].isDeaf = test.missesOrder
				g.submitCommand(otherSite, newOrder(900, 0))
				g.requireOutput(delaySlots, 900)
				if g.controllers[site].isDeaf = false; test.hasCaughtUp {
					g.runSlots(1)
				}
				err := g.tryCommand(site, g.newDelayedRelease(sentAfterSlot))
				g.requireOutput(8, 900)
				if results := g.controllers[site].results; err == nil && len(results) == 1 {
					err = results[0].Error
				}
				if !errors.Is(err, model.ErrCommandSuperseded) && !errors.Is(err, model.ErrCommandExpired) {
					t.Errorf("error=%v, expected a superseded or expired command", err)
				}
				g.submitCommand(site, g.newDelayedRelease(g.slot-2))
				g.requireOutput(3, 0)
			})
		}
	}
}

func TestCommandLongAfterItsSelectionIsAppliedIfNoOtherCameBetween(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.submitCommand(0, newOrder(900, 0))
	g.requireOutput(2, 900)
	sentAfterSlot := g.slot - 1
	g.runSlots(100)
	g.submitCommand(3, g.newDelayedRelease(sentAfterSlot))
	g.requireOutput(3, 0)
}

func TestFailureOfACopyOfACommandNamesTheRepetition(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	order, other := newOrder(900, 0), newOrder(700, 0)
	order.Slot, other.Slot = g.slot-1, g.slot-1
	requireRepetition := func(description string, command model.Command, expected bool) {
		t.Helper()
		if err := g.tryCommand(0, command); err == nil || errors.Is(err, model.ErrCommandRepeated) != expected {
			t.Errorf("%s: error=%v, expected a failure with repetition=%t", description, err, expected)
		}
	}
	g.submitCommand(0, order)
	g.submitCommand(1, order)
	g.submitCommand(2, other)
	requireRepetition("pending", order, true)
	g.requireOutput(3, 900)
	g.requireResults(1, model.ErrCommandRepeated)
	requireRepetition("another command of that slot", other, false)
	g.submitCommand(3, releaseCommand)
	g.requireOutput(100, 0)
	requireRepetition("applied, superseded and expired", order, true)
}
