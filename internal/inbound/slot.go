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

// ErrInhibitOrderUnknown is ErrOrderUnknown for the end of an inhibit that another connection has set, on any interface.
var ErrInhibitOrderUnknown error = inhibitOrderError{}

type inhibitOrderError struct{}

func (inhibitOrderError) Error() string {
	return "the inhibit was set after this request can have been sent; repeat it if it is current"
}

func (inhibitOrderError) Unwrap() error { return ErrOrderUnknown }

// EstimateEarliestSendTime is GetEarliestSendTime, except that a new connection follows what the kernel's times cannot order with its opening.
// A client that connects directly after the reply to another write is then not taken for a delayed one.
func (w Write) EstimateEarliestSendTime() time.Time {
	if w.SentAfter.IsZero() && w.IsCurrent() {
		return w.Connection.establishedAt.Add(kernelTick)
	}
	return w.GetEarliestSendTime()
}

// GetDelayedProposal returns w.Proposal with the time for which w has waited in this host.
func (w Write) GetDelayedProposal() model.ProposalRequest {
	proposal := w.Proposal
	proposal.Delay = max(0, time.Since(w.ReceivedAt))
	return proposal
}
