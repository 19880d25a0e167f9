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

// GetDelayedProposal returns w.Proposal with the time for which w has waited in this host.
func (w Write) GetDelayedProposal() model.ProposalRequest {
	proposal := w.Proposal
	proposal.Delay = max(0, time.Since(w.ReceivedAt))
	return proposal
}
