package requests_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestEqualRequestInAnOutageKeepsTheWaitForARelease(t *testing.T) {
	g := newGridAwaitingRelease(t, model.Policy{}, 1)
	g.isDisarmed = true
	g.runSlots(12)
	for _, kilowatts := range []uint32{400, 0} {
		g.writeRegister(1, kilowatts)
		g.runSlots(8)
	}
	g.changePolicy(model.Policy{})
	g.isDisarmed = false
	testutil.RequireEqual(t, "output", g.runRoutineProposal(), 400)
}

func TestEqualRequestEndsAReleaseOnlyIfItOutlastsTheOutage(t *testing.T) {
	for kilowattsAfterOutage, expected := range map[uint32]uint32{0: 0, 200: 200} {
		g := newGridAwaitingRelease(t, model.Policy{RestoreStepKilowatts: 200, RestoreInterval: 12 * time.Second}, 1)
		g.submitCommand(2, releaseCommand)
		g.requireOutput(4, 200)
		g.isDisarmed = true
		g.runSlots(12)
		for _, kilowatts := range []uint32{200, kilowattsAfterOutage} {
			g.writeRegister(1, kilowatts)
			g.runSlots(8)
		}
		g.isDisarmed = false
		g.runSlots(20)
		g.writeRegister(1, 0)
		testutil.RequireEqual(t, fmt.Sprintf("kilowattsAfterOutage=%d: output", kilowattsAfterOutage), g.runRoutineProposal(), expected)
	}
}

func TestExpiredOrderAllowsNoFallBelowItsValueUnderALaterPolicy(t *testing.T) {
	policy := model.Policy{MinHold: time.Hour, RestoreStepKilowatts: 100, RestoreInterval: 5 * time.Second}
	g := newGridWithZeroProposer(t, policy)
	g.proposeLoad(1, 400, 1)
	g.runSlots(20)
	g.submitCommand(2, newOrder(200, 4))
	g.requireOutput(10, 300)
	policy.RestoresOnlyOnRelease = true
	g.changePolicy(policy)
	testutil.RequireEqual(t, "output", g.runRoutineProposal(), 300)
}
