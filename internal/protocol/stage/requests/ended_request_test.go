package requests_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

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

func TestLostOffersOfAReplacedRequestNeverRaiseTheOutput(t *testing.T) {
	for _, nextKilowatts := range []uint32{0, 300, 900} {
		for deliveredIndex := range 4 {
			t.Run(fmt.Sprintf("then %d kW, and only offer %d arrives", nextKilowatts, deliveredIndex), func(t *testing.T) {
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

func TestWithdrawnRequestIsNotShedEvenIfEveryOfferIsLost(t *testing.T) {
	g := newGridWithLostOffers(t)
	g.proposeLoad(1, 900, 1000)
	g.runSlots(2)
	g.proposeLoad(1, 0, 1000)
	g.requireOutput(12, 0)
}

func TestRequestStaysUnconfirmedUntilAnOfferArrives(t *testing.T) {
	g := newGridWithLostOffers(t)
	g.writeRegister(1, 900)
	g.requireOutput(6, 0)
	testutil.RequireEqual(t, "write while its offers are lost", g.describeWrite(1, relay), "open")
	g.controllers[1].losesOffers = false
	g.requireOutput(12, 900)
	testutil.RequireEqual(t, "write after an offer", g.describeWrite(1, relay), "confirmed")
}

func TestCensusDoesNotRaiseTheOutputForAnExpiredRequest(t *testing.T) {
	g := newGridWithLostOffers(t)
	g.proposeLoad(1, 900, 2)
	g.requireOutput(12, 0)
}
