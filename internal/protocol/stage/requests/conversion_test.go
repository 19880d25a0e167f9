package requests_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
)

// writeRegisters writes kilowatts at each of sites in one slot.
func (g *grid) writeRegisters(kilowatts uint32, sites ...model.NodeID) {
	for _, site := range sites {
		g.writeRegister(site, kilowatts)
	}
}

// resumeCluster restarts every controller from checkpoint and the present output.
func (g *grid) resumeCluster(checkpoint shedding.Base) {
	checkpoint.Value = model.Value{Output: shedding.RecoverState(checkpoint, checkpoint.Slot, checkpoint.Value.Output.Kilowatts)}
	g.base.Value = model.Value{Output: shedding.RecoverState(checkpoint, g.base.Slot, g.getOutput())}
	g.restartCluster()
	g.requireOutput(10, g.getOutput())
}

func TestEachRiseKeepsItsConfirmationCount(t *testing.T) {
	for name, convertState := range map[string]func(*grid){
		"no conversion": func(*grid) {},
		"rewind":        func(g *grid) { g.base.Value.Output = shedding.DetachState(g.base.Slot, g.base.Value, g.base.Slot) },
		"resume":        func(g *grid) { g.base.Value.Output = shedding.RecoverState(g.base, g.base.Slot, g.getOutput()) },
	} {
		t.Run(name, func(t *testing.T) {
			g, sites := newGridWithZeroProposer(t, model.Policy{}), []model.NodeID{1, 2, 3}
			for count := 1; count <= len(sites); count++ {
				g.changePolicy(model.Policy{ConfirmationCount: count})
				g.runSlots(2)
				g.writeRegisters(uint32(100*count), sites[:count]...)
				g.requireOutput(12, uint32(100*count))
			}
			convertState(g)
			g.requireOutput(6, 300)
			for index, expected := range []uint32{200, 100, 0} {
				g.writeRegister(sites[index], 0)
				g.requireFall(expected)
			}
		})
	}
}

func TestLowerConfirmationCountAppliesToEveryEarlierRise(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.writeRegister(1, 100)
	g.requireOutput(12, 100)
	g.changePolicy(model.Policy{ConfirmationCount: 3})
	g.writeRegisters(300, 1, 2, 3)
	g.requireOutput(12, 300)
	g.changePolicy(model.Policy{ConfirmationCount: 2})
	g.writeRegister(1, 0)
	g.requireOutput(12, 300)
	g.writeRegister(2, 0)
	g.requireFall(100)
}

func TestEventAfterAResumeEndsWithoutACommand(t *testing.T) {
	for count := 1; count <= 3; count++ {
		g := newGrid(t, 5, model.Policy{ConfirmationCount: count})
		g.resumeCluster(g.base)
		g.writeRegisters(500, 1, 2, 3)
		g.requireOutput(12, 500)
		g.writeRegisters(0, 1, 2, 3)
		g.requireFall(0)
	}
}

func TestResumeDuringAnEventKeepsNoHigherEventShed(t *testing.T) {
	g := newGrid(t, 5, model.Policy{ConfirmationCount: 2})
	g.writeRegisters(100, 0, 1)
	g.requireOutput(12, 100)
	g.resumeCluster(g.base)
	g.writeRegisters(500, 2, 3)
	g.requireOutput(12, 500)
	g.writeRegisters(0, 2, 3)
	g.requireFall(100)
}

func TestResumeKeepsAHoldAboveTheFloor(t *testing.T) {
	for name, isCheckpointCurrent := range map[string]bool{"current checkpoint": true, "checkpoint before the fall": false} {
		t.Run(name, func(t *testing.T) {
			g := newGrid(t, 5, model.Policy{ConfirmationCount: 2, SourceNames: []string{"modbus"}})
			g.writeRegisters(300, 0, 1)
			g.requireOutput(12, 300)
			checkpoint := g.base
			g.writeRegister(1, 0)
			g.requireFall(0)
			if isCheckpointCurrent {
				checkpoint = g.base
			}
			g.resumeCluster(checkpoint)
			g.writeRegisters(500, 1, 2, 3, 4)
			g.requireOutput(12, 500)
			g.writeRegisters(0, 2, 3, 4)
			g.requireFall(300)
			g.writeRegister(0, 0)
			g.requireFall(0)
		})
	}
}

// resumeWithCheckpoints resumes from recovered. Each site but those of emptySites has a checkpoint of the newest state.
func (g *grid) resumeWithCheckpoints(recovered shedding.Base, emptySites ...model.NodeID) {
	newest, startSlot := shedding.DecodeState(g.base.Slot, g.base.Value), g.slot
	checkpoint := model.Checkpoint{Slot: g.base.Slot, Value: model.Value{Proposal: g.base.Value.Proposal, Output: newest.EncodeCheckpoint(0)}}
	g.base.Value = model.Value{Output: shedding.RecoverState(recovered, g.base.Slot, g.getOutput())}
	for id := range model.NodeID(len(g.controllers)) {
		config := requests.Config{
			Cluster: g.cluster, ID: id, FindAnchor: func(slot model.Slot) requests.Anchor { return g.anchors[slot] },
			IsAfterStart: func(slot model.Slot) bool { return slot >= startSlot },
		}
		if !slices.Contains(emptySites, id) {
			config.StoredBound = shedding.ReadStoredBound(checkpoint, id)
		}
		g.controllers[id] = controller{Registry: requests.NewRegistry(config)}
	}
	g.requireOutput(10, g.getOutput())
}

func TestResumeKeepsTheOwnerAndTheExpiryOfEachHold(t *testing.T) {
	const maxPostponementSlots = 256
	g := newGrid(t, 5, model.Policy{})
	g.writeRegister(1, 500)
	g.proposeLoad(2, 300, 100)
	g.requireOutput(12, 500)
	g.resumeWithCheckpoints(g.base)
	g.writeRegister(1, 0)
	g.requireFall(300)
	g.requireOutput(75, 300)
	g.runSlots(maxPostponementSlots)
	g.requireOutput(1, 0)
}

func TestResumeFromAnOlderStateKeepsALaterHold(t *testing.T) {
	for expected, emptySites := range map[uint32][]model.NodeID{300: nil, 500: {2}} {
		g := newGrid(t, 5, model.Policy{})
		g.writeRegister(1, 500)
		g.requireOutput(12, 500)
		recovered := g.base
		g.writeRegister(2, 300)
		g.requireOutput(12, 500)
		g.resumeWithCheckpoints(recovered, emptySites...)
		g.writeRegister(1, 0)
		g.requireFall(expected)
		g.withdrawAllSources(2)
		g.requireFall(0)
	}
}
