package succession

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// CoversEarlierTerms reports whether state derives from every slot before firstSlot that can ever have an output.
func CoversEarlierTerms(state consensus.Predecessor, firstSlot model.Slot) bool {
	return state.Slot >= firstSlot || state.Slot == firstSlot-1 && state.Ballot == consensus.DecidedBallot
}

// Handover is a read of the output state from which a term continues if the previous committee has not decided one in its last slot.
// Each member of that committee makes its further votes late before it answers.
type Handover struct {
	previous  consensus.Quorums
	firstSlot model.Slot
	tally     consensus.DiskTally
	// reported holds the last answer of each member of the previous committee.
	reported map[model.NodeID]consensus.Predecessor
	newest   consensus.Predecessor
}

// NewHandover starts the read for the term that begins with firstSlot. previous holds the quorums of the term before it.
func NewHandover(previous consensus.Quorums, firstSlot model.Slot) *Handover {
	return &Handover{previous: previous, firstSlot: firstSlot, reported: map[model.NodeID]consensus.Predecessor{}}
}

// HandleAnswer takes the newest state of a member of the previous committee. A member answers again after it has stored GetNewest.
func (h *Handover) HandleAnswer(acceptor model.NodeID, disk model.DiskStatus, state consensus.Predecessor) {
	if _, hasAnswered := h.reported[acceptor]; !hasAnswered {
		h.tally.AddAnswer(disk)
	}
	h.reported[acceptor] = state
	h.newest.Merge(state)
}

// GetNewest returns the newest state of all answers.
func (h *Handover) GetNewest() consensus.Predecessor { return h.newest }

// NeedsWriteBack reports whether GetNewest is the result, but is a vote that recovery of its slot could miss.
func (h *Handover) NeedsWriteBack() bool {
	holderCount := 0
	for _, state := range h.reported {
		if state.GetVote() == h.newest.GetVote() {
			holderCount++
		}
	}
	return h.tally.CoversEveryMajority(h.previous) && h.newest.Ballot != 0 && h.newest.Ballot != consensus.DecidedBallot && holderCount < h.previous.Majority
}

// NeedsAnswer reports whether acceptor should be asked, or asked again.
func (h *Handover) NeedsAnswer(acceptor model.NodeID) bool {
	state, hasAnswered := h.reported[acceptor]
	return !hasAnswered || state.GetVote() != h.newest.GetVote() && h.NeedsWriteBack()
}

// IsComplete reports whether the new term may continue from GetNewest.
func (h *Handover) IsComplete() bool {
	return CoversEarlierTerms(h.newest, h.firstSlot) || h.tally.CoversEveryMajority(h.previous) && !h.NeedsWriteBack()
}
