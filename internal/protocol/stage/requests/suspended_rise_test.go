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

// runOutageWithEndedRise lets site 1 ask for 800 kW in the first slot of an outage, and then for 0 kW.
func (g *grid) runOutageWithEndedRise() {
	g.isDisarmed = true
	g.writeRegister(1, 800)
	g.suspendOutput()
	g.writeRegister(1, 0)
	g.runSlots(20)
}

// N1020, N1021: site 4 has missed the end of an earlier event, and still shows its output.
func TestOutputOfAnEarlierEventIsNoEvidenceOfARise(t *testing.T) {
	for _, policy := range []model.Policy{{}, {MinHold: time.Hour}, {RestoresOnlyOnRelease: true}} {
		for _, earlierKilowatts := range []uint32{300, 800, 900} {
			g := newGrid(t, 5, policy)
			g.actionDelay = 3
			g.runSlots(20)
			staleOutput := model.Actuation{Slot: g.slot - 20, Kilowatts: earlierKilowatts}
			g.runOutageWithEndedRise()
			g.controllers[4].output, g.isDisarmed = staleOutput, false
			if outputs := g.listShownOutputs(0, 40); slices.Max(outputs) != 0 || g.controllers[4].output.Kilowatts != 0 {
				t.Errorf("policy=%+v earlierKilowatts=%d: outputs=%v and %d kW at site 4, expected 0 kW", policy, earlierKilowatts, outputs, g.controllers[4].output.Kilowatts)
			}
		}
	}
}

// After two outages in a row, no site has applied a recent slot. The latched output must not fall to 0 kW.
func TestLatchIsKeptIfNoSiteHasARecentOutput(t *testing.T) {
	g := newGrid(t, 5, model.Policy{MinHold: time.Hour})
	g.actionDelay = 3
	g.writeRegister(1, 100)
	g.runSlots(20)
	oldOutput := g.controllers[0].output
	g.runSlots(20)
	g.runOutageWithEndedRise()
	for index := range g.controllers {
		g.controllers[index].output = oldOutput
	}
	g.isDisarmed = false
	if outputs := g.listShownOutputs(0, 40); slices.Min(outputs) < 100 || g.getOutput() < 100 {
		t.Errorf("outputs=%v, expected at least 100 kW", outputs)
	}
}

// listShownOutputs runs slotCount slots, and returns the output of controller id in each.
func (g *grid) listShownOutputs(id model.NodeID, slotCount int) (outputs []uint32) {
	for range slotCount {
		g.runSlots(1)
		outputs = append(outputs, g.controllers[id].output.Kilowatts)
	}
	return outputs
}

// N1023: no decision of the outage has the end of the request.
func TestRiseIsWithdrawnIfOnlyACensusShowsItsEnd(t *testing.T) {
	for _, slotCount := range []int64{12, 1000} {
		g := newGrid(t, 5, model.Policy{MinHold: time.Hour})
		g.actionDelay = 3
		g.runSlots(20)
		g.isDisarmed = true
		g.proposeLoad(1, 800, slotCount)
		g.runSlots(20)
		g.requireOutput(1, 800)
		g.isDisarmed = false
		expectedKilowatts := map[int64]uint32{12: 0, 1000: 800}[slotCount]
		if outputs := g.listShownOutputs(0, 40); slices.Max(outputs) != expectedKilowatts || outputs[g.actionDelay] != expectedKilowatts {
			t.Errorf("slotCount=%d: outputs=%v, expected at most %d kW, and that at index %d", slotCount, outputs, expectedKilowatts, g.actionDelay)
		}
	}
}

// N1023: the request ends while there is no quorum, and the first slot after the repair is marked.
func TestRiseIsWithdrawnIfTheSuspensionHasOneSlotWithoutAMark(t *testing.T) {
	g := newGrid(t, 5, model.Policy{MinHold: time.Hour})
	g.runSlots(20)
	g.isDisarmed = true
	g.proposeLoad(1, 800, 12)
	g.requireOutput(2, 800)
	for range 20 {
		g.runSlot(false)
	}
	g.isDisarmed = false
	if outputs := g.listShownOutputs(0, 40); slices.Max(outputs) != 0 {
		t.Errorf("outputs=%v, expected 0 kW", outputs)
	}
}
