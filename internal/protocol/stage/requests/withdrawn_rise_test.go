package requests_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// runWithdrawnRiseDuringSteps returns the last output of a release's steps from 700 kW, during which an outage has a rise that nobody applies.
// Before that, site 1 asks for appliedKilowatts for a moment.
func runWithdrawnRiseDuringSteps(t *testing.T, appliedKilowatts uint32) uint32 {
	g := newGrid(t, 5, model.Policy{RestoresOnlyOnRelease: true, RestoreStepKilowatts: 100, RestoreInterval: 5 * time.Second})
	g.writeRegister(1, 700)
	g.runSlots(10)
	g.writeRegister(1, 0)
	g.submitCommand(0, releaseCommand)
	g.runSlots(10)
	g.writeRegister(1, appliedKilowatts)
	g.runSlots(4)
	g.writeRegister(1, 0)
	g.runSlots(4)
	g.runOutageWithEndedRise()
	g.isDisarmed = false
	outputs := g.listShownOutputs(0, 300)
	testutil.RequireEqual(t, "highest output kW", slices.Max(outputs), max(appliedKilowatts, 600))
	return outputs[len(outputs)-1]
}

func TestWithdrawnRiseKeepsTheLatchOfAnAppliedOne(t *testing.T) {
	testutil.RequireEqual(t, "last output kW", runWithdrawnRiseDuringSteps(t, 650), 650)
}

func TestKnownIssueWithdrawnRiseCancelsARelease(t *testing.T) {
	testutil.ExpectFailure(t, "N1024", "last output kW", runWithdrawnRiseDuringSteps(t, 0), 600, 0)
}

// N1100: the order is decided, and no further slot for longer than its receipt lasts.
func TestUnappliedAdditiveOrderOutlastsAStall(t *testing.T) {
	g := newGrid(t, 5, model.Policy{MinHold: time.Hour, IsOrderAdditive: true})
	g.writeRegister(1, 100)
	g.runSlots(20)
	g.writeRegister(1, 0)
	g.runSlots(20)
	g.isDisarmed = true
	g.submitCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: 50})
	g.runSlots(2)
	for range 60 {
		g.runSlot(false)
	}
	g.isDisarmed = false
	outputs := g.listShownOutputs(0, 40)
	testutil.RequireEqual(t, "outputs", slices.Compact(outputs), []uint32{100, 150})
}

// runWithdrawnRiseBesideAnAdditiveOrder returns the outputs after the outage. 100 kW are latched before it, and 50 kW ordered.
func runWithdrawnRiseBesideAnAdditiveOrder(t *testing.T, isOrderApplied bool, maxKilowatts uint32) []uint32 {
	g := newGrid(t, 5, model.Policy{MinHold: time.Hour, IsOrderAdditive: true})
	g.actionDelay, g.cluster.MaxSetpointKilowatts = 3, maxKilowatts
	g.writeRegister(1, 100)
	g.runSlots(20)
	if g.submitCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: 50}); isOrderApplied {
		g.runSlots(20)
	}
	g.runOutageWithEndedRise()
	g.runSlots(40)
	g.isDisarmed = false
	return slices.Compact(g.listShownOutputs(0, 40))
}

func TestWithdrawnRiseKeepsAnUnappliedAdditiveOrder(t *testing.T) {
	testutil.RequireEqual(t, "outputs", runWithdrawnRiseBesideAnAdditiveOrder(t, false, 10000), []uint32{100, 150})
}

// The latch excludes an additive order, but a site's output includes it. N1101 is the case in which the maximum limits the rise.
func TestKnownIssueWithdrawnRiseCountsAnAdditiveOrderTwice(t *testing.T) {
	for _, maxKilowatts := range []uint32{10000, 800} {
		testutil.ExpectFailure(t, "N1022", "outputs", runWithdrawnRiseBesideAnAdditiveOrder(t, true, maxKilowatts), []uint32{150, 200}, []uint32{150})
	}
}
