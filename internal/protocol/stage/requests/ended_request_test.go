package requests_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// runSlotWithLateWrite runs one slot, and calls submitWrite between its cut-off and its acknowledgements.
func (g *grid) runSlotWithLateWrite(submitWrite func()) {
	g.applyOutputs()
	g.collectOffers()
	learners := g.listLearners()
	anchor := g.decideValue(learners[0])
	g.slot++
	submitWrite()
	g.certifyAnchor(anchor, learners)
}

// getHighestOutput runs slotCount slots.
func (g *grid) getHighestOutput(slotCount int) (kilowatts uint32) {
	for range slotCount {
		g.runSlots(1)
		kilowatts = max(kilowatts, g.getOutput())
	}
	return kilowatts
}

// newGridWithLostOffers has an action delay of 4, and loses the offers of site 1.
func newGridWithLostOffers(t *testing.T) *grid {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.actionDelay = 4
	g.runSlots(8)
	g.controllers[1].losesOffers = true
	return g
}

func TestCensusRaisesTheOutputOnlyForARequestThatStillStands(t *testing.T) {
	for _, nextKilowatts := range []uint32{0, 300, 900} {
		t.Run(fmt.Sprintf("%d kW before the acknowledgement", nextKilowatts), func(t *testing.T) {
			g := newGridWithLostOffers(t)
			g.proposeLoad(1, 900, 1000)
			g.runSlotWithLateWrite(func() { g.proposeLoad(1, nextKilowatts, 1000) })
			testutil.RequireEqual(t, "highest output kW", g.getHighestOutput(12), nextKilowatts)
		})
		for deliveredIndex := range 4 {
			t.Run(fmt.Sprintf("%d kW after it, and only offer %d arrives", nextKilowatts, deliveredIndex), func(t *testing.T) {
				g := newGridWithLostOffers(t)
				g.proposeLoad(1, 900, 1000)
				g.runSlots(1)
				g.proposeLoad(1, nextKilowatts, 1000)
				var highestKilowatts uint32
				for index := range 12 {
					g.controllers[1].losesOffers = index != deliveredIndex
					highestKilowatts = max(highestKilowatts, g.getHighestOutput(1))
				}
				testutil.RequireEqual(t, "highest output kW", highestKilowatts, nextKilowatts)
			})
		}
	}
}

func TestCensusDoesNotRaiseTheOutputForAnExpiredRequest(t *testing.T) {
	g := newGridWithLostOffers(t)
	g.proposeLoad(1, 900, 2)
	g.requireOutput(12, 0)
}

func TestRetractionDelaysTheCensusOfAnotherSiteOnlyOnce(t *testing.T) {
	g := newGridWithLostOffers(t)
	g.controllers[2].losesOffers = true
	g.proposeLoad(1, 900, 1000)
	g.proposeLoad(2, 500, 1000)
	g.runSlots(1)
	g.proposeLoad(1, 0, 1000)
	g.controllers[1].losesOffers = false
	testutil.RequireEqual(t, "highest output kW", g.getHighestOutput(3*int(g.actionDelay)), 500)
}
