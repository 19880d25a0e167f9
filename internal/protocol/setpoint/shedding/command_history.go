package shedding

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxRecentCommands bounds commandHistory.recent.
const maxRecentCommands = 32

// commandHistory remembers the applied commands beyond the lifetime of their receipts.
type commandHistory struct {
	// newestIssued bounds receipt.issued of all commands that the slots up to observedSlot have applied.
	newestIssued, observedSlot model.Slot
	// recent holds the last applied commands, oldest first. One that was first observed after its mark has only its receipt.
	recent []command
}

// observeState takes the states in ascending order.
func (h *commandHistory) observeState(observed *State) {
	if observed.slot-h.observedSlot > receiptLifetimeSlots-model.CommandLifetimeSlots {
		// The missed slots can have applied a command whose receipt has expired.
		h.newestIssued = max(h.newestIssued, observed.slot-receiptLifetimeSlots)
	}
	h.newestIssued, h.observedSlot = max(h.newestIssued, observed.lastCommand.issued), observed.slot
	if last := observed.lastCommand; last.issued != 0 && (len(h.recent) == 0 || h.recent[len(h.recent)-1].receipt != last.receipt) {
		h.recent = append(h.recent[max(0, len(h.recent)+1-maxRecentCommands):], last)
	}
}

// markRepetition adds model.ErrCommandRepeated to the failure of c if one of others can be a copy of c.
func markRepetition(failure error, c command, others ...command) error {
	if slices.ContainsFunc(others, func(other command) bool {
		other.origin = c.origin
		return other == c || other == command{receipt: c.receipt}
	}) {
		return fmt.Errorf("%w; %w", failure, model.ErrCommandRepeated)
	}
	return failure
}

// orderCommand returns an issued slot for c, which arrives during slot, under which it undoes no command since sentAfterSlot.
// The observed slots are checked here. The coordinators check the later ones, because the result does not exceed them.
func (h *commandHistory) orderCommand(c command, sentAfterSlot, slot model.Slot) (model.Slot, error) {
	if sentAfterSlot == 0 {
		return c.issued, nil
	}
	// A receipt that is further ahead precedes a backward step of the clocks.
	if h.newestIssued >= sentAfterSlot && h.newestIssued <= slot+maxCommandLead {
		err := fmt.Errorf("%w: it can have been sent in slot=%d, and a command with a slot up to %d can be applied; repeat it if it is current",
			model.ErrCommandSuperseded, sentAfterSlot, h.newestIssued)
		return 0, markRepetition(err, c, h.recent...)
	}
	return min(c.issued, max(sentAfterSlot, h.observedSlot)), nil
}
