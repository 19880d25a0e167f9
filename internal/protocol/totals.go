package protocol

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// The wave of each slot sums the cost of the slot before it, and the
// certificate takes the total to everyone. A total that no certificate carried,
// or that late acknowledgements completed, travels with a later one.

// maxQueuedTotals bounds the totals that wait for a certificate. The oldest are dropped.
const maxQueuedTotals = 2 * wire.MaxTotals

// getTotal returns the counts of a statement about the whole tree.
func getTotal(statement *knowledge.Statement) model.Counts {
	total := statement.Counts
	total.Complete = total.Complete && len(statement.Missing) == 0
	return total
}

func isBetterTotal(candidate, known model.Counts) bool {
	return !known.Complete && (candidate.Complete || candidate.Datagrams > known.Datagrams)
}

func (e *Engine) queueTotals(totals ...wire.Total) {
	queue := &e.gossip.queuedTotals
	for _, total := range totals {
		index := slices.IndexFunc(*queue, func(other wire.Total) bool { return other.Slot == total.Slot })
		if index < 0 {
			*queue = append(*queue, total)
		} else if isBetterTotal(total.Counts, (*queue)[index].Counts) {
			(*queue)[index] = total
		}
	}
	*queue = (*queue)[max(0, len(*queue)-maxQueuedTotals):]
}

// takeQueuedTotals removes up to limit totals that are news to this controller from the queue.
func (e *Engine) takeQueuedTotals(limit int) []wire.Total {
	queue := slices.DeleteFunc(e.gossip.queuedTotals, func(total wire.Total) bool {
		state := e.findSlotState(total.Slot)
		return state == nil || !isBetterTotal(total.Counts, state.record.Counts)
	})
	count := min(limit, len(queue))
	e.gossip.queuedTotals = queue[count:]
	return slices.Clone(queue[:count])
}

// passOnTotals ends a certifier's wave, and hands its unpublished totals to the next slot's certifiers.
func (e *Engine) passOnTotals(state *slotState) {
	wave := state.work.certifier
	statement := wave.tally.Merge()
	if total := getTotal(&statement); wave.published == nil || total.Complete && !wave.published.Complete {
		e.queueTotals(wire.Total{Slot: state.getSlot() - 1, Counts: total})
	}
	if totals := e.takeQueuedTotals(wire.MaxTotals); len(totals) > 0 {
		e.sendToAll(e.getRoundLayout(e.slot+1).Certifiers, e.getClass(state.getSlot()), &wire.Totals{Totals: totals})
	}
}

func (e *Engine) recordTotals(totals []wire.Total) {
	for _, total := range totals {
		if state := e.findSlotState(total.Slot); state != nil && isBetterTotal(total.Counts, state.record.Counts) {
			state.record.Counts, state.isDirty = total.Counts, state.isDecided
			e.emit(model.Event{Kind: model.EventCounts, Slot: total.Slot, Counts: total.Counts})
		}
	}
}
