package requests_test

import (
	"slices"
	"testing"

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
