package requests_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestReplicaThatMissedAWithdrawalDoesNotReviveTheHold(t *testing.T) {
	for variant := range 8 {
		confirmationCount, restarts, hasManyHolders := 1+variant&1, variant&2 != 0, variant&4 != 0
		t.Run(fmt.Sprintf("confirmationCount=%d, restarts=%t, hasManyHolders=%t", confirmationCount, restarts, hasManyHolders), func(t *testing.T) {
			g, stale := newGridWithStaleReplica(t, confirmationCount)
			if g.setCutOff(true, g.groups[0][:3]...); restarts {
				g.restartController(stale)
			}
			g.setCutOff(false, stale)
			g.requireOutput(20, 0)
			g.hasManyHolders = hasManyHolders
			for range 2 {
				g.runEmergency(confirmationCount)
				g.requireOutput(50, 0)
			}
		})
	}
}

// newGridWithStaleReplica returns a grid in which site 0 has withdrawn 80,000 kW and is no holder any more, and the replica that has been cut off since before that.
func newGridWithStaleReplica(t *testing.T, confirmationCount int) (g *grid, stale model.NodeID) {
	g = newGrid(t, 12, model.Policy{ConfirmationCount: confirmationCount})
	g.writeConfirmed(0, 80_000)
	g.runSlots(12)
	g.setCutOff(true, g.groups[0][3])
	g.writeConfirmed(0, 0)
	g.runSlots(50)
	return g, g.groups[0][3]
}

// runEmergency lets siteCount outsiders request 90,000 kW, and then one of them 0 kW.
func (g *grid) runEmergency(siteCount int) {
	g.proposeOnOutsiders(siteCount, 90_000)
	g.runSlots(4)
	g.proposeOnOutsiders(1, 0)
	g.runSlots(12)
}

// Site 0 stores a hold while no offer or census can register it. It fails at once, or after the registration, and so do random replicas.
func TestStoredHoldOutlastsALateRegistration(t *testing.T) {
	for seed := range *seedCount / 4 {
		random := rand.New(rand.NewPCG(seed, 3))
		confirmationCount := 1 + random.IntN(2)
		g := newGrid(t, 8, model.Policy{ConfirmationCount: confirmationCount})
		g.actionDelay, g.isDisarmed, g.controllers[0].losesOffers = 1+model.Slot(random.IntN(3)), true, true
		g.proposeLoad(0, 80_000, 1000)
		g.runSlots(4 + random.IntN(32))
		g.isDisarmed, g.controllers[0].losesOffers = false, false
		// An unregistered hold needs two replicas, or one that does not restart.
		absentCount, restarts := 1+random.IntN(4), random.IntN(3) == 0
		if absentCount == 4 || absentCount == 3 && restarts || random.IntN(2) == 0 {
			g.runSlots(8)
		}
		g.hasManyHolders = random.IntN(2) == 0
		g.setCutOff(true, g.groups[0][:absentCount]...)
		if restarts {
			g.restartControllers(g.groups[0][absentCount:]...)
		}
		g.runSlots(random.IntN(48))
		if g.runEmergency(confirmationCount); g.getOutput() < 80_000 {
			t.Fatalf("seed=%d: output=%d, expected at least 80000", seed, g.getOutput())
		}
	}
}

func TestReplicaThatMissedARegistrationAndAWithdrawalDoesNotReviveTheHold(t *testing.T) {
	g := newGrid(t, 12, model.Policy{})
	stale := &g.controllers[g.groups[0][3]]
	stale.isDeaf = true
	g.isListed = func(id model.NodeID) bool { return g.controllers[id].isReachable() }
	g.writeConfirmed(0, 80_000)
	g.runSlots(12)
	stale.isCutOff = true
	g.writeConfirmed(0, 0)
	g.runSlots(12)
	g.setCutOff(true, g.groups[0][:3]...)
	stale.isDeaf, stale.isCutOff = false, false
	g.runEmergency(1)
	g.requireOutput(4, 0)
}
