package baseline

import (
	"context"
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// budgetPolicy is how all-to-all consensus deals with the link budget.
type budgetPolicy int

const (
	// budgetExceeded sends each round at once, and the link drops what is over budget.
	budgetExceeded budgetPolicy = iota
	// budgetLifted gives the protocol links without a budget.
	budgetLifted
	// budgetRespected spreads each round over as many slots as the budget requires.
	budgetRespected
)

// allToAll is one slot of early-stopping consensus in synchronous rounds. In each round,
// every controller sends the highest value that it has seen to all. If it hears
// from as many as in the previous round, it sends once more and decides: round f+2.
type allToAll struct {
	*network
	maxFaults int
	// burstSize datagrams are sent in each slot of a round.
	burstSize   int
	roundLength time.Duration
	states      []allToAllState
}

type allToAllState struct {
	value, round, receivedCount, previousReceivedCount int
	// isFinal is set once value is known to be the highest. hasReceivedFinal is set if a peer's was.
	isFinal, hasReceivedFinal bool
	decidedAt                 time.Duration
}

func runAllToAll(ctx context.Context, cluster *model.Cluster, policy budgetPolicy, seed uint64) Result {
	size, link := cluster.GetSize(), cluster.Link
	burstSize := size - 1
	switch policy {
	case budgetLifted:
		link.BudgetPerSlot = math.MaxInt32
	case budgetRespected:
		burstSize = min(burstSize, link.BudgetPerSlot)
	case budgetExceeded:
	}
	protocol := &allToAll{network: newNetwork(size, link, seed), maxFaults: cluster.MaxFaults, burstSize: burstSize, states: make([]allToAllState, size)}
	// Jitter can delay the first datagram of a burst, and the rest then queue behind it.
	protocol.roundLength = time.Duration(burstSize+2)*link.GetSerializationTime(valuePayloadBytes) + link.Delay + link.Jitter
	if policy == budgetRespected && 2*(size-1) > link.BudgetPerSlot {
		protocol.roundLength = (model.Slot((size-2)/burstSize) + model.GetSlot(protocol.roundLength) + 1).GetStart()
	}
	for id := range size {
		protocol.states[id] = allToAllState{value: id, previousReceivedCount: size, decidedAt: model.Never}
		protocol.startRound(id)
	}
	protocol.runEvents(ctx)

	result, latency := Result{SlotCount: 1}, time.Duration(0)
	for _, state := range protocol.states {
		if latency = max(latency, state.decidedAt); state.decidedAt == model.Never {
			result.Stragglers++
		} else if state.value != protocol.states[0].value {
			result.SplitSlots = 1
		}
		result.MaxRounds = max(result.MaxRounds, state.round)
	}
	result.Latency = getMedian([]time.Duration{latency})
	result.setTraffic(protocol.network)
	return result
}

func (p *allToAll) startRound(id int) {
	state, size := &p.states[id], len(p.states)
	state.round++
	state.receivedCount = 1
	value, isFinal := state.value, state.isFinal
	for first := 1; first < size; first += p.burstSize {
		p.scheduleEvent(p.now+model.Slot((first-1)/p.burstSize).GetStart(), func() {
			// Each sender starts at its successor, so that no ingress gets two datagrams at once.
			for offset := first; offset < min(size, first+p.burstSize); offset++ {
				to := (id + offset) % size
				p.sendDatagram(id, to, valuePayloadBytes, func() { p.states[to].handleValue(value, isFinal) })
			}
		})
	}
	p.scheduleEvent(p.now+p.roundLength, func() { p.endRound(id) })
}

func (s *allToAllState) handleValue(value int, isFinal bool) {
	s.receivedCount++
	if !s.isFinal {
		s.value, s.hasReceivedFinal = max(s.value, value), s.hasReceivedFinal || isFinal
	}
}

func (p *allToAll) endRound(id int) {
	state := &p.states[id]
	switch {
	case !state.isFinal && !state.hasReceivedFinal && state.receivedCount < len(p.states)-p.maxFaults:
		// More than max_faults peers are silent. Another round could split the decision.
	case state.isFinal || state.round == p.maxFaults+1:
		state.decidedAt = p.now
	default:
		state.isFinal = state.hasReceivedFinal || state.receivedCount == state.previousReceivedCount
		state.previousReceivedCount = state.receivedCount
		p.startRound(id)
	}
}
