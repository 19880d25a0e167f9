package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// A census names no source. So the restarted site attributes its whole bound to the operator, whose name site 2 has used.
func TestKnownIssueLoweringIsConfirmedWhileItsBoundIsInherited(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.proposeLoad(2, 100, shedding.MaxStandingSlots)
	g.controllers[1].losesOffers = true
	g.writeRegister(1, 800)
	g.runSlots(4)
	g.requireOutput(2, 800)
	g.restartController(1)
	g.requireOutput(10, 800)
	g.writeRegister(1, 0)
	g.runSlots(40)
	progress := g.controllers[1].GetWriteProgress(relay)
	isConfirmedWithoutFall := progress.ConfirmedID == progress.NewestID && g.getOutput() == 800
	testutil.ExpectFailure(t, "N520", "0 kW is confirmed without a fall", isConfirmedWithoutFall, true, false)
}
