package recovery

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/repair/catchup"
)

// drawFirstSlot returns the slot of gap at which an attempt starts. A promise reports only the votes that fit in one
// datagram, so slots that cannot close would hide the votes after them. Half of the attempts that repeat an earlier
// one therefore start at a random vote of this acceptor.
func (r *Recovery) drawFirstSlot(gap catchup.Gap) model.Slot {
	if r.heldLast < gap.First || r.heldLast > gap.Last {
		return gap.First
	}
	votedSlots := slices.DeleteFunc(r.log.Acceptor.ListSlots(), func(slot model.Slot) bool {
		return slot <= gap.First || slot > gap.Last || !r.log.Acceptor.HasAccepted(slot)
	})
	if len(votedSlots) == 0 || r.ctx.Random.IntN(2) == 0 {
		return gap.First
	}
	return votedSlots[r.ctx.Random.IntN(len(votedSlots))]
}

// compressChosen returns the decisions of as many votes as fit in one batch. Both lists are ordered newest first.
func compressChosen(votes []model.Vote) (runs []wire.DecisionRun) {
	for index, vote := range votes {
		switch {
		case index > 0 && votes[index-1].Slot == vote.Slot+1 && votes[index-1].Value.Proposal == vote.Value.Proposal:
			runs[len(runs)-1].Count++
		case len(runs) == wire.MaxBatchRuns:
			return runs
		default:
			runs = append(runs, wire.DecisionRun{Last: vote.Slot, Count: 1, Decision: model.Decision{Proposal: vote.Value.Proposal}})
		}
	}
	return runs
}
