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

// The step that reaches the request is decided in the first slots of the outage, in which the cluster still counts as armed.
func TestKnownIssueUnappliedStepEndsARelease(t *testing.T) {
	runOutage := func(armedSlotCount int) (kilowatts uint32) {
		g := newGridWithZeroProposer(t, model.Policy{RestoresOnlyOnRelease: true, RestoreStepKilowatts: 100, RestoreInterval: 3 * time.Second})
		g.writeRegister(1, 400)
		g.requireOutput(40, 400)
		g.submitCommand(2, releaseCommand)
		g.requireOutput(armedSlotCount, 300)
		g.runDisarmedRequest(250)
		g.runSlots(200)
		return g.getOutput()
	}
	testutil.RequireEqual(t, "output after an earlier outage", runOutage(1), 0)
	testutil.ExpectFailure(t, "N36", "output", runOutage(10), 250, 0)
}

func TestKnownIssueProposalOutlastsTheWaitOfARelease(t *testing.T) {
	testutil.ExpectFailure(t, "N72", "output", runDeferredRelease(t, 14), 400, 0)
}
