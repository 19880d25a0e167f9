package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// N1201: the second write replaces the first before its slot, and is lost.
func TestWriteWithoutASlotHasTheCoverageOfItsReplacement(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	site := &g.controllers[1]
	site.losesOffers = true
	g.proposeLoad(1, 900, 1000)
	writeID := site.GetWriteProgress(operator).NewestID
	g.proposeLoad(1, 900, 1000)
	g.runSlots(1)
	site.losesOffers = false
	g.proposeLoad(1, 0, 1000)
	g.runSlots(4)
	isUncovered, isReplaced := site.CheckWriteCoverage(operator, writeID)
	testutil.RequireEqual(t, "isUncovered and isReplaced", []bool{isUncovered, isReplaced}, []bool{true, true})
}

// N1123.
func TestReplacedHoldIsCoveredOnlyByADecisionOfAtLeastItsValue(t *testing.T) {
	for name, test := range map[string]struct {
		slotCount                int
		nextKilowatts            uint32
		losesOffers, isUncovered bool
	}{
		"lost, then 0 kW":                {1, 0, true, true},
		"lost, then lower":               {1, 300, true, true},
		"lost, then repeated":            {1, 900, true, false},
		"lost, then higher":              {1, 1000, true, false},
		"decided, then 0 kW":             {1, 0, false, false},
		"replaced before its first slot": {0, 0, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGridWithZeroProposer(t, model.Policy{})
			site := &g.controllers[1]
			site.losesOffers = test.losesOffers
			g.proposeLoad(1, 900, 1000)
			writeID := site.GetWriteProgress(operator).NewestID
			g.runSlots(test.slotCount)
			site.losesOffers = false
			g.proposeLoad(1, test.nextKilowatts, 1000)
			g.runSlots(4)
			testutil.RequireEqual(t, "later write", g.describeWrite(1, operator), "confirmed")
			isUncovered, isReplaced := site.CheckWriteCoverage(operator, writeID)
			testutil.RequireEqual(t, "isUncovered", isUncovered, test.isUncovered)
			testutil.RequireEqual(t, "isReplaced", isReplaced, test.slotCount > 0)
		})
	}
}
