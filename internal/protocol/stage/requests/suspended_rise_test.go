package requests_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
)

// A rise is decided in the first slot of an outage, so nobody applies it. Its hold stands, or ends just before the repair.
func TestFirstMarkAppliesASuspendedRiseOnlyIfItsHoldStands(t *testing.T) {
	for _, heldKilowatts := range []uint32{800, 0} {
		g := newGrid(t, 5, model.Policy{})
		g.actionDelay = 3
		g.runSlots(20)
		g.writeRegister(1, 800)
		g.suspendOutput()
		g.runSlots(10)
		g.requireOutput(1, 800)
		g.writeRegister(1, heldKilowatts)
		g.isDisarmed = false
		if outputs := g.listAppliedOutputs(0, 20); outputs[g.actionDelay-1] != heldKilowatts || slices.Max(outputs) != heldKilowatts {
			t.Errorf("outputs=%v, expected at most %d kW, and that from index %d on", outputs, heldKilowatts, g.actionDelay-1)
		}
	}
}

// The same rise under a restoration policy. Its hold ends early in the outage.
func TestPolicyKeepsASuspendedRiseOnlyIfASiteCanHaveAppliedIt(t *testing.T) {
	for policyName, policy := range map[string]model.Policy{
		"minimum hold": {MinHold: time.Hour},
		"release":      {RestoresOnlyOnRelease: true},
		"steps":        {RestoreStepKilowatts: 1, RestoreInterval: time.Hour},
	} {
		for name, test := range map[string]struct {
			injectFault       func(*grid)
			absentSlotCount   int
			expectedKilowatts uint32
		}{
			"all sites are present": {func(*grid) {}, 0, 100},
			"a site returns late":   {func(*grid) {}, 6, 100},
			"a site stays absent":   {func(*grid) {}, 100, 800},
			"a site has applied it": {func(g *grid) { g.controllers[2].output.Kilowatts = 800 }, 0, 800},
			"a site has restarted":  {func(g *grid) { g.restartWithStoredOutput(2) }, 0, 800},
		} {
			t.Run(policyName+"/"+name, func(t *testing.T) {
				g := newGrid(t, 5, policy)
				g.actionDelay = 3
				g.writeRegister(1, 100)
				g.runSlots(20)
				g.isDisarmed = true
				g.writeRegister(1, 800)
				g.suspendOutput()
				g.writeRegister(1, 100)
				g.runSlots(20)
				g.requireOutput(1, 800)
				test.injectFault(g)
				g.isDisarmed = false
				var outputs []uint32
				for index := range 30 {
					g.controllers[4].isCutOff = index < test.absentSlotCount
					g.runSlots(1)
					outputs = append(outputs, g.controllers[0].output.Kilowatts)
				}
				// The first restoration step needs no interval.
				if slices.Max(outputs) > test.expectedKilowatts || outputs[len(outputs)-1] < test.expectedKilowatts-policy.RestoreStepKilowatts {
					t.Errorf("outputs=%v, expected %d kW as the highest and the last", outputs, test.expectedKilowatts)
				}
			})
		}
	}
}

// restartWithStoredOutput starts a process that has applied no slot.
func (g *grid) restartWithStoredOutput(id model.NodeID) {
	g.controllers[id].Registry = requests.NewRegistry(requests.Config{
		Cluster: g.cluster, ID: id, FindAnchor: func(slot model.Slot) requests.Anchor { return g.anchors[slot] },
		IsAfterStart: func(model.Slot) bool { return true }, HasAppliedSlot: func() bool { return false },
	})
}

// runEndedRise returns the output after an outage in whose third slot site 1 has asked for 800 kW, and later for 0 kW.
// injectFault precedes the repair. The policy has a minimum hold.
func runEndedRise(t *testing.T, injectFault func(*grid)) uint32 {
	g := newGrid(t, 5, model.Policy{MinHold: time.Hour})
	g.isDisarmed = true
	g.runSlots(2)
	g.writeRegister(1, 800)
	g.suspendOutput()
	g.writeRegister(1, 0)
	g.runSlots(20)
	g.requireOutput(1, 800)
	injectFault(g)
	g.isDisarmed = false
	g.runSlots(40)
	return g.controllers[0].output.Kilowatts
}

func TestEndedRiseIsWithdrawnIfAllSitesArePresent(t *testing.T) {
	if kilowatts := runEndedRise(t, func(*grid) {}); kilowatts != 0 {
		t.Errorf("output=%d kW, expected 0", kilowatts)
	}
}
