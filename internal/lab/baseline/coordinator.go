package baseline

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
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
// Broadcasts use a tree with relays that never fail, and nothing is collected, synced or acknowledged.
type singleCoordinator struct {
	*network
	coordinatorOptions
	tree        broadcastTree
	maxFaults   int
	roundLength time.Duration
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
	size := cluster.GetSize()
	p := &singleCoordinator{network: newNetwork(size, cluster.Link, seed), coordinatorOptions: options, tree: newBroadcastTree(size), maxFaults: cluster.MaxFaults}
	// The commit follows the estimate by at most one sender's burst.
	burst := time.Duration(p.tree.fanOut) * cluster.Link.GetSerializationTime(valuePayloadBytes)
	p.roundLength = treeDepth*(burst+cluster.Link.Delay+cluster.Link.Jitter+cluster.Link.GetSerializationTime(valuePayloadBytes)) + burst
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
	if size := p.tree.size; p.advancesEachSlot {
		id = ((id+int(slot)-faultSlot)%size + size) % size
	}
	if round <= p.maxFaults {
		p.scheduleEvent(roundStart+p.roundLength, func() { p.startRound(slot, round+1) })
	}
	p.onRoundStart(slot, round, id)
	p.scheduleHandler(id, roundStart, func() {
		state := &p.states[slot][id]
		if state.decidedAt != model.Never || p.checksClock && p.now > roundStart {
			return
		}
		value := state.estimate
		p.broadcastToSubtree(id, rootPosition, func(to int) {
			if receiver := &p.states[slot][to]; receiver.decidedAt == model.Never && round > receiver.estimateRound {
				receiver.estimate, receiver.estimateRound = value, round
			}
		})
		handleCommit := func(to int) {
			if receiver := &p.states[slot][to]; receiver.decidedAt == model.Never {
				*receiver = coordinatorState{estimate: value, decidedRound: round, decidedAt: p.now}
			}
		}
		p.broadcastToSubtree(id, rootPosition, handleCommit)
		handleCommit(id)
	})
}

func (p *singleCoordinator) broadcastToSubtree(from, position int, handle func(to int)) {
	for child, end := p.tree.getChildRange(position); child < end; child++ {
		to := p.tree.getOccupant(child)
		p.sendDatagram(from, to, valuePayloadBytes, func() {
			handle(to)
			p.broadcastToSubtree(to, child, handle)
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
