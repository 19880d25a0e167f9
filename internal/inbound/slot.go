package inbound

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// ConvertToSlot returns the slot of a past time, given the controller's current slot.
func ConvertToSlot(past time.Time, currentSlot model.Slot) model.Slot {
	now := timeutil.GetUnixTime()
	return currentSlot - (model.GetSlot(now) - model.GetSlot(now-time.Since(past)))
}

// GetEarliestSendTime returns a time before which the client cannot have sent w, however the network has delayed it.
func (w Write) GetEarliestSendTime() time.Time {
	if w.SentAfter.After(w.Connection.openedAt) {
		return w.SentAfter
	}
	return w.Connection.openedAt
}

// GetDelayedProposal returns w.Proposal with the slots for which w has waited in this host, as during a stall.
// A wait below one slot does not count, because no release gets its reply in that time.
func (w Write) GetDelayedProposal() model.ProposalRequest {
	proposal := w.Proposal
	if wait := time.Since(w.ReceivedAt); wait >= model.SlotDuration {
		proposal.DelaySlots = model.GetSlot(wait) + 1
	}
	return proposal
}
