package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const unverifiedKilowatts, holderSite = 500, 1

// upgradeWithUnverifiedRise restarts every controller with an output of 0 kW, from a state of unverifiedKilowatts.
// The disks of storingSites have a hold of that value for holderSite, which lasts through last.
func (g *grid) upgradeWithUnverifiedRise(last model.Slot, storingSites ...model.NodeID) {
	g.upgradeCluster(false, last, storingSites...)
}

// upgradeCluster is upgradeWithUnverifiedRise with a given Summary.HasStoredHolds.
func (g *grid) upgradeCluster(hasStoredHolds bool, last model.Slot, storingSites ...model.NodeID) {
	g.base.Value = model.Value{Output: shedding.ConvertState(g.base.Slot, model.Proposal{}, shedding.Summary{
		HasStoredHolds:  hasStoredHolds,
		OutputKilowatts: unverifiedKilowatts, LatchKilowatts: unverifiedKilowatts, FloorKilowatts: unverifiedKilowatts,
		RetainedKilowatts: unverifiedKilowatts, HasUnknownHolds: true, ImplicitSources: model.MigratedSource,
		Verification: shedding.Verification{UnverifiedKilowatts: unverifiedKilowatts},
	})}
	disks, startSlot := map[model.NodeID][]shedding.Request{}, g.slot
	for _, site := range storingSites {
		disks[site] = []shedding.Request{{Site: holderSite, Kilowatts: unverifiedKilowatts, Last: last}}
	}
	g.marked = nil
	for id := range model.NodeID(len(g.controllers)) {
		g.controllers[id] = controller{output: model.Actuation{Slot: g.base.Slot}, Registry: requests.NewRegistry(requests.Config{
			Cluster: g.cluster, ID: id, StoredHolds: shedding.StoredHolds{Requests: disks[id], IsComplete: true},
			FindAnchor:   func(slot model.Slot) requests.Anchor { return g.anchors[slot] },
			IsAfterStart: func(slot model.Slot) bool { return slot >= startSlot },
		})}
	}
}

// requireAppliedOutput requires that the suspension ends, and that every later slot has the expected output.
func (g *grid) requireAppliedOutput(expected uint32) {
	g.t.Helper()
	for index := range 20 {
		g.runSlots(1)
		if state := shedding.DecodeState(g.base.Slot, g.base.Value); state.IsSuspended() && index < 8 {
			continue
		} else if state.IsSuspended() || g.getOutput() != expected {
			g.t.Fatalf("index=%d: output=%d isSuspended=%t, expected %d", index, g.getOutput(), state.IsSuspended(), expected)
		}
	}
}

// requireWithheldRise requires that no controller with an output of 0 kW may apply any of the next slots.
func (g *grid) requireWithheldRise() {
	g.t.Helper()
	for range 50 {
		g.requireOutput(1, unverifiedKilowatts)
		state := shedding.DecodeState(g.base.Slot, g.base.Value)
		if !state.IsWithheld(g.cluster, &model.Actuation{}, g.controllers[0].GetEvidence(g.slot)) {
			g.t.Fatalf("slot=%d: the state can be applied, expected it to be withheld", g.base.Slot-firstTestSlot)
		}
	}
}

func TestUnverifiedRiseIsShedOnlyIfItWasAppliedOrItsHoldStands(t *testing.T) {
	const expiredSlot = firstTestSlot - 1
	for name, runCase := range map[string]func(*grid){
		"expired hold": func(g *grid) {
			g.upgradeWithUnverifiedRise(expiredSlot, holderSite, 2, 3)
			g.requireAppliedOutput(0)
		},
		"expired hold above an applied output": func(g *grid) {
			g.upgradeWithUnverifiedRise(expiredSlot, holderSite, 2, 3)
			g.controllers[4].output.Kilowatts = 200
			g.requireAppliedOutput(200)
		},
		"applied only by the site that starts last": func(g *grid) {
			g.upgradeWithUnverifiedRise(expiredSlot, holderSite, 2, 3)
			g.controllers[4].output.Kilowatts, g.controllers[4].isDown = unverifiedKilowatts, true
			g.requireWithheldRise()
			g.controllers[4].isDown = false
			g.requireAppliedOutput(unverifiedKilowatts)
		},
		"standing hold": func(g *grid) {
			g.upgradeWithUnverifiedRise(shedding.Forever, holderSite)
			g.controllers[4].isDown = true
			g.requireAppliedOutput(unverifiedKilowatts)
		},
		"standing hold of an absent site": func(g *grid) {
			g.upgradeWithUnverifiedRise(shedding.Forever, 2)
			g.controllers[holderSite].isDown = true
			g.requireAppliedOutput(unverifiedKilowatts)
		},
		"old disk at the holder, which rewrites": func(g *grid) {
			g.upgradeWithUnverifiedRise(shedding.Forever, 2)
			g.requireWithheldRise()
			g.writeRegister(holderSite, unverifiedKilowatts)
			g.requireAppliedOutput(unverifiedKilowatts)
		},
		"second restart, and a partial release": func(g *grid) {
			g.upgradeWithUnverifiedRise(expiredSlot, holderSite, 2, 3)
			g.restartController(2)
			g.requireWithheldRise()
			g.submitCommand(0, releaseAbsentCommand)
			g.requireAppliedOutput(0)
		},
		"absent site, and a release": func(g *grid) {
			g.upgradeWithUnverifiedRise(expiredSlot, holderSite, 2, 3)
			g.controllers[4].isDown = true
			g.requireWithheldRise()
			g.submitCommand(0, releaseCommand)
			g.requireAppliedOutput(0)
		},
		"new hold during the wait": func(g *grid) {
			g.upgradeWithUnverifiedRise(expiredSlot, holderSite, 2, 3)
			g.controllers[4].isDown = true
			g.requireWithheldRise()
			g.writeRegister(3, 100)
			g.requireAppliedOutput(100)
			g.controllers[4].isDown = false
			g.requireOutput(20, 100)
		},
		"new order during the wait": func(g *grid) {
			g.upgradeWithUnverifiedRise(expiredSlot, holderSite, 2, 3)
			g.controllers[4].isDown = true
			g.requireWithheldRise()
			g.submitCommand(0, newOrder(100, 0))
			g.requireAppliedOutput(100)
		},
		"new hold, and a standing one on the disk of an absent site only": func(g *grid) {
			g.upgradeWithUnverifiedRise(shedding.Forever, holderSite)
			g.controllers[holderSite].isDown = true
			g.writeRegister(3, 100)
			g.requireAppliedOutput(100)
			g.controllers[holderSite].isDown = false
			g.runSlots(2)
			g.requireOutput(20, unverifiedKilowatts)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, policy := range []model.Policy{{}, {RestoresOnlyOnRelease: true}, {RestoreStepKilowatts: 10}} {
				g := newGrid(t, 5, policy)
				runCase(g)
				testutil.RequireEqual(t, "is unverified", g.controllers[0].GetObserved().IsUnverified(), false)
			}
		})
	}
}

func TestStoredHoldKeepsItsExpiryAfterAnUpgrade(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	last := g.slot + 60
	g.upgradeCluster(true, last, holderSite, 2)
	g.writeRegister(3, 100)
	g.requireAppliedOutput(unverifiedKilowatts)
	g.requireOutput(int(last+1-g.slot), unverifiedKilowatts)
	g.requireFall(100)
	g.writeRegister(3, 0)
	g.requireFall(0)
}

func TestUpgradeKeepsAHoldThatAnUnreadDiskCanHave(t *testing.T) {
	for name, hideDisk := range map[string]func(*grid){
		"absent site":    func(g *grid) { g.controllers[4].isDown = true },
		"second restart": func(g *grid) { g.restartController(4) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGrid(t, 5, model.Policy{})
			g.upgradeCluster(true, g.slot+30, holderSite)
			hideDisk(g)
			g.requireAppliedOutput(unverifiedKilowatts)
			g.requireOutput(100, unverifiedKilowatts)
		})
	}
}
