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

// The request is no rise, but the step that is decided while the cluster is disarmed reaches it.
func TestKnownIssueEndedRequestWithinOneStepEndsARelease(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{RestoresOnlyOnRelease: true, RestoreStepKilowatts: 100, RestoreInterval: 3 * time.Second})
	g.writeRegister(1, 400)
	g.requireOutput(4, 400)
	g.submitCommand(2, releaseCommand)
	g.requireOutput(1, 300)
	g.runDisarmedRequest(250)
	testutil.ExpectFailure(t, "N36", "lowest output kW", slices.Min(g.listAppliedOutputs(300, 200)), 250, 0)
}

func TestKnownIssueDroppedRiseRestartsTheMinHold(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{MinHold: 15 * time.Second})
	g.proposeLoad(1, 400, 1)
	g.requireOutput(40, 400)
	g.runDisarmedRequest(800)
	testutil.ExpectFailure(t, "N36", "lowest output kW", slices.Min(g.listAppliedOutputs(400, 40)), 400, 0)
	testutil.RequireEqual(t, "lowest output kW after another minimum hold", slices.Min(g.listAppliedOutputs(400, 30)), 0)
}
