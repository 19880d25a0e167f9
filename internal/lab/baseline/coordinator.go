package baseline

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
)

// coordinatorOptions selects a variant of the single-coordinator protocol.
type coordinatorOptions struct {
	// advancesEachSlot moves the start of the rotation by one controller per slot.
	advancesEachSlot bool
	// checksClock makes a coordinator give up its round if it wakes late.
	checksClock bool
}

// singleCoordinator is rotating-coordinator consensus in synchronous rounds.
// An undecided coordinator broadcasts its estimate and then a commit. A round
// that ends without a commit means that its coordinator has crashed.
//
// Broadcasts use the engine's tree, with relays that never fail, and nothing is collected, synced or acknowledged.
type singleCoordinator struct {
	*network
	coordinatorOptions
	topology *overlay.Topology
	// idByPosition is indexed by position. The leafCount lowest IDs are the leaves.
	idByPosition []int
	leafCount    int
	roundLength  time.Duration
	// states is indexed by slot and controller.
	states [][]coordinatorState
	// onRoundStart injects faults.
	onRoundStart func(slot model.Slot, round, coordinator int)
}

type coordinatorState struct {
	estimate, estimateRound, decidedRound int
	decidedAt                             time.Duration
}

func newSingleCoordinator(cluster *model.Cluster, options coordinatorOptions, slotCount int, seed uint64) *singleCoordinator {
	size, topology := cluster.GetSize(), overlay.NewTopology(*cluster)
	p := &singleCoordinator{network: newNetwork(size, cluster.Link, seed), coordinatorOptions: options, topology: topology, idByPosition: make([]int, size)}
	var commitDelay time.Duration
	for position, relayID := 0, size-1; position < size; position++ {
		if topology.Tree.IsLeaf(position) {
			p.idByPosition[position], p.leafCount = p.leafCount, p.leafCount+1
		} else {
			p.idByPosition[position], relayID = relayID, relayID-1
		}
		// The commit follows the estimate by at most one sender's burst.
		commitDelay = max(commitDelay, time.Duration(len(topology.Tree.Positions[position].Children))*topology.Timing.Gap)
	}
	p.roundLength = topology.Timing.Spread + max(commitDelay, time.Duration(len(topology.Tree.Root.Children))*topology.Timing.Gap)
	for slot := range model.Slot(slotCount) {
		states := make([]coordinatorState, size)
		for id := range states {
			states[id] = coordinatorState{estimate: id, decidedAt: model.Never}
		}
		p.states = append(p.states, states)
		p.scheduleEvent(slot.GetStart(), func() { p.startRound(slot, 1) })
	}
	return p
}

func (p *singleCoordinator) startRound(slot model.Slot, round int) {
	id, roundStart := round-1, p.now
	if size := len(p.idByPosition); p.advancesEachSlot {
		id = ((id+int(slot)-faultSlot)%size + size) % size
	}
	if round <= p.topology.Cluster.MaxFaults {
		p.scheduleEvent(roundStart+p.roundLength, func() { p.startRound(slot, round+1) })
	}
	p.onRoundStart(slot, round, id)
	p.scheduleHandler(id, roundStart, func() {
		state := &p.states[slot][id]
		if state.decidedAt != model.Never || p.checksClock && p.now > roundStart {
			return
		}
		value := state.estimate
		p.broadcastToSubtree(id, &p.topology.Tree.Root, func(to int) {
			if receiver := &p.states[slot][to]; receiver.decidedAt == model.Never && round > receiver.estimateRound {
				receiver.estimate, receiver.estimateRound = value, round
			}
		})
		handleCommit := func(to int) {
			if receiver := &p.states[slot][to]; receiver.decidedAt == model.Never {
				*receiver = coordinatorState{estimate: value, decidedRound: round, decidedAt: p.now}
			}
		}
		p.broadcastToSubtree(id, &p.topology.Tree.Root, handleCommit)
		handleCommit(id)
	})
}

func (p *singleCoordinator) broadcastToSubtree(from int, position *overlay.Position, handle func(to int)) {
	for _, child := range position.Children {
		to := p.idByPosition[child]
		p.sendDatagram(from, to, valuePayloadBytes, func() {
			handle(to)
			p.broadcastToSubtree(to, &p.topology.Tree.Positions[child], handle)
		})
	}
}

// summarizeSlots leaves out the controllers that have crashed by the end of the run.
func (p *singleCoordinator) summarizeSlots() Result {
	result := Result{SlotCount: len(p.states)}
	var rounds []int
	var onTimeFlags []bool
	for slot, states := range p.states {
		var values []int
		firstDecidedAt, lastDecidedAt, lastRound := model.Never, time.Duration(0), 0
		for id, state := range states {
			if p.resumeTimes[id] != model.Never {
				firstDecidedAt, lastDecidedAt = min(firstDecidedAt, state.decidedAt), max(lastDecidedAt, state.decidedAt)
				lastRound = max(lastRound, state.decidedRound)
			}
			if state.decidedAt != model.Never && !slices.Contains(values, state.estimate) {
				values = append(values, state.estimate)
			}
		}
		start := model.Slot(slot).GetStart()
		rounds, onTimeFlags = append(rounds, lastRound), append(onTimeFlags, lastDecidedAt-start <= model.DecisionDeadline)
		if len(values) > 1 {
			result.SplitSlots++
		}
		// Whoever has decided acts at the end of the slot.
		if end := start + model.SlotDuration; firstDecidedAt <= end {
			result.AppliedFraction++
			if lastDecidedAt > end {
				result.CountedOutSlots++
			}
		}
	}
	result.AppliedFraction /= float64(result.SlotCount)
	result.setRounds(rounds, onTimeFlags)
	result.setTraffic(p.network)
	return result
}
