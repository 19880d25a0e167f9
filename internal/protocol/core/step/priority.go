package step

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Priority orders the datagrams that wait for the link. A lower value leaves first.
type Priority uint8

const (
	// PriorityOffer is for offers, which have one attempt to reach their collection.
	PriorityOffer Priority = iota
	// PriorityClock is for clock probes, because each wait widens the measured interval.
	PriorityClock
	// PriorityRepair is for the pulls of a certificate or a roster, and for waiting acknowledgements that cover their sender. Behind
	// its broadcasts and polls on a saturated link they would expire, and the sender's own output would differ, or its lease would end.
	PriorityRepair
	// PriorityDecision is for the rounds and the decision, for which the next instance waits.
	PriorityDecision
	// PriorityKnowledge is for acknowledgements, certificates and the pulls of decisions.
	PriorityKnowledge
	// PriorityBackground is for catch-up, recovery and configurations.
	PriorityBackground
)

func getPriority(class budget.Class, message wire.Message) Priority {
	if pull, isPull := message.(*wire.Pull); isPull && pull.Item != wire.ItemDecision {
		return PriorityRepair
	}
	switch message.(type) {
	case *wire.Offer:
		return PriorityOffer
	case *wire.Probe, *wire.ProbeReply:
		return PriorityClock
	case *wire.Ack, *wire.Verdict, *wire.ActionCertificate, *wire.Timeout, *wire.Pull, *wire.Delegation:
		return PriorityKnowledge
	}
	if class <= budget.Old {
		return PriorityDecision
	}
	return PriorityBackground
}

// GetQueuePriority returns Priority, or PriorityRepair once an acknowledgement that covers the sender has waited since before slot.
// An earlier promotion would delay the decisions of every busy slot.
func (b *Bundle) GetQueuePriority(slot model.Slot) Priority {
	if b.QueuedSlot != 0 && b.QueuedSlot < slot && b.Priority > PriorityRepair && slices.ContainsFunc(b.GetMessages(), coversSender) {
		return PriorityRepair
	}
	return b.Priority
}

func coversSender(message wire.Message) bool {
	ack, isAck := message.(*wire.Ack)
	return isAck && !ack.ForGroup && ack.Leaves.Count == 0
}

// mayAwaitBudget reports whether message waits for the next slot's budget if the present one is exhausted.
// Repairs, copies and background requests do not, because their senders retry by themselves.
func mayAwaitBudget(bundle *Bundle, class budget.Class, message wire.Message) bool {
	if class > budget.Old || bundle.CopyIndex > 0 {
		return false
	}
	switch typed := message.(type) {
	case *wire.Offer, *wire.Pull, *wire.Delegation:
		return false
	case *wire.Ack:
		return true
	case *wire.Decide:
		return !typed.IsPoll && !bundle.IsReply
	default:
		return !bundle.IsReply
	}
}

// isCommitteeBroadcast reports whether a coordinator sends message to all acceptors.
func isCommitteeBroadcast(message wire.Message) bool {
	switch message.(type) {
	case *wire.Propose, *wire.Horizon, *wire.Adopt:
		return true
	default:
		return false
	}
}

// supersedes reports whether a receiver of newer has no use for older.
func supersedes(newer, older wire.Message) bool {
	switch next := newer.(type) {
	case *wire.Propose:
		last, isSameKind := older.(*wire.Propose)
		return isSameKind && last.Slot == next.Slot && last.Ballot < next.Ballot
	case *wire.Decide:
		last, isSameKind := older.(*wire.Decide)
		return isSameKind && last.Slot == next.Slot && (next.IsPoll == last.IsPoll)
	case *wire.Roster:
		last, isSameKind := older.(*wire.Roster)
		return isSameKind && last.ID == next.ID && last.BaseID == next.BaseID && last.Part == next.Part
	case *wire.Draft:
		last, isSameKind := older.(*wire.Draft)
		return isSameKind && last.ID == next.ID
	case *wire.Ack:
		last, isSameKind := older.(*wire.Ack)
		return isSameKind && last.Anchor == next.Anchor && last.ForSubtree == next.ForSubtree && last.Leaves == next.Leaves &&
			last.ForGroup == next.ForGroup && last.Group == next.Group && last.IsBypass == next.IsBypass && last.ForIssuer == next.ForIssuer
	case *wire.Verdict:
		last, isSameKind := older.(*wire.Verdict)
		return isSameKind && last.Slot == next.Slot && !last.ToHead && !next.ToHead &&
			last.Certificate.Anchor <= next.Certificate.Anchor
	case *wire.Pull:
		last, isSameKind := older.(*wire.Pull)
		return isSameKind && *last == *next
	default:
		return false
	}
}
