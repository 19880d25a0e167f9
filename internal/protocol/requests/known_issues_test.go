package requests_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestKnownIssueEndedRequestIsShedWhileAGroupIsAbsent(t *testing.T) {
	testutil.ExpectFailure(t, "W1", "highest output kW", runEndedRequestWithAnAbsentGroup(newGridWithOutsider(t)), 800, 0)
}

func TestKnownIssueOneSlotProposalIsShedAfterAnOutage(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.isDisarmed = true
	g.runSlots(20)
	g.proposeLoad(1, 800, 1)
	g.runSlots(400)
	g.isDisarmed = false
	testutil.ExpectFailure(t, "W1", "highest output kW", slices.Max(g.listAppliedOutputs(0, 40)), 800, 0)
}

func TestKnownIssueProposalOutlastsTheWaitOfARelease(t *testing.T) {
	testutil.ExpectFailure(t, "N72", "output", runDeferredRelease(t, 14), 400, 0)
}

func TestKnownIssueOrderOutlastsItsSlotsAfterARise(t *testing.T) {
	runOrder := func(earlierKilowatts uint32, riseAgeSlots int) (kilowatts uint32) {
		g := newGridWithZeroProposer(t, model.Policy{MinHold: time.Hour})
		g.actionDelay = 4
		g.proposeLoad(1, earlierKilowatts, 1)
		g.runSlots(40)
		g.proposeLoad(1, 800, 1)
		g.requireOutput(riseAgeSlots, 800)
		g.submitCommand(2, newOrder(600, 1))
		g.requireOutput(1, 600)
		g.runSlots(1)
		return g.getOutput()
	}
	testutil.RequireEqual(t, "output after an order that follows the mark", runOrder(400, 10), 0)
	testutil.RequireEqual(t, "output after an order that follows a rise from 0 kW", runOrder(0, 1), 0)
	testutil.ExpectFailure(t, "N238", "output after the order's only slot", runOrder(400, 1), 600, 0)
}
