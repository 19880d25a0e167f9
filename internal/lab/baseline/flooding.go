package baseline

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// floodingWindow is the time after which a slot's gossip is abandoned.
const floodingWindow = 4 * time.Second

// floodingOptions selects a variant of knowledge flooding.
type floodingOptions struct {
	// replies makes each call a push and a pull.
	replies bool
	// finalCalls is how many calls a controller makes after it has reached the depth.
	finalCalls int
	// callLimit bounds a controller's calls in a slot, unless it is 0.
	callLimit int
}

// knowledgeState is a level, and the controllers known to have reached it. When all have, the level rises.
type knowledgeState struct {
	level   int
	holders *bitset.BitSet
}

type floodingState struct {
	knowledgeState
	callCount, finalCallCount int
	doneAt                    time.Duration
}

// flooding is random gossip of knowledge. Every controller starts with the
// decision, and calls a random peer as often as the budget allows.
type flooding struct {
	*network
	floodingOptions
	depth  int
	period time.Duration
	random *rand.Rand
	states []floodingState
}

// runFlooding gives each slot the links to itself.
func runFlooding(ctx context.Context, cluster *model.Cluster, options floodingOptions, slotCount int, seed uint64) Result {
	size, link := cluster.GetSize(), cluster.Link
	p := &flooding{network: newNetwork(size, link, seed), floodingOptions: options, depth: cluster.Depth, random: rand.New(rand.NewPCG(seed, 0))}
	// A call and its reply take two datagrams of each direction. The mean load is half of the budget and of the rate.
	p.period = 4 * max(model.SlotDuration/time.Duration(link.BudgetPerSlot), link.GetSerializationTime(levelPayloadBytes+(size+7)/8))
	result := Result{SlotCount: slotCount}
	var latencies []time.Duration
	for range slotCount {
		start := (model.GetSlot(p.now) + 1).GetStart()
		p.states = make([]floodingState, size)
		for id := range size {
			p.states[id] = floodingState{knowledgeState: knowledgeState{0, bitset.New(uint(size)).Set(uint(id))}, doneAt: model.Never}
			p.scheduleEvent(start+time.Duration(p.random.Int64N(int64(p.period))), func() { p.callPeer(id, start+floodingWindow) })
		}
		p.runEvents(ctx)
		var latency time.Duration
		for _, state := range p.states {
			result.Calls += float64(state.callCount)
			if state.doneAt == model.Never {
				result.Stragglers++
				latency = model.Never
			} else {
				latency = max(latency, state.doneAt-start)
			}
		}
		latencies = append(latencies, latency)
	}
	result.Calls, result.Stragglers, result.Latency = result.Calls/float64(slotCount), result.Stragglers/float64(slotCount), getMedian(latencies)
	result.setTraffic(p.network)
	return result
}

func (p *flooding) callPeer(id int, deadline time.Duration) {
	state := &p.states[id]
	if state.level == p.depth {
		state.finalCallCount++
	}
	if state.finalCallCount > p.finalCalls || p.callLimit > 0 && state.callCount == p.callLimit || p.now >= deadline {
		return
	}
	state.callCount++
	p.sendKnowledge(id, (id+1+p.random.IntN(len(p.states)-1))%len(p.states), p.replies)
	p.scheduleEvent(p.now+p.period, func() { p.callPeer(id, deadline) })
}

// sendKnowledge sends only the sender's highest level, which implies the lower ones.
func (p *flooding) sendKnowledge(from, to int, expectsReply bool) {
	sent, payloadBytes := knowledgeState{p.states[from].level, p.states[from].holders.Clone()}, levelPayloadBytes
	if sent.level < p.depth {
		// The set is a bitmap, or a list of its members or of the others, whichever is shortest.
		size, holderCount := len(p.states), int(sent.holders.Count())
		payloadBytes += min((size+7)/8, 2*holderCount, 2*(size-holderCount))
	}
	p.sendDatagram(from, to, payloadBytes, func() {
		p.mergeKnowledge(to, sent)
		if expectsReply {
			p.sendKnowledge(to, from, false)
		}
	})
}

func (p *flooding) mergeKnowledge(id int, received knowledgeState) {
	state := &p.states[id]
	if received.level > state.level {
		state.knowledgeState = knowledgeState{received.level, received.holders.Clone().Set(uint(id))}
	} else if received.level == state.level {
		state.holders.InPlaceUnion(received.holders)
	}
	if state.level < p.depth && state.holders.All() {
		state.level++
		state.holders.ClearAll().Set(uint(id))
	}
	if state.level == p.depth {
		state.doneAt = min(state.doneAt, p.now)
	}
}
