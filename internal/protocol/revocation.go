package protocol

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// revocationSlots is for how long a removed controller can still have duties in the slots of its last epoch.
const revocationSlots = 40

// isRevoked reports whether an epoch has removed controller id, and the change is complete.
func (e *Engine) isRevoked(id model.NodeID) bool {
	current := e.catalog.GetCurrent()
	// The cluster file of a site that waits to be added can omit members that only the same change will remove.
	if committed := e.catalog.GetNewestCommitted(); !current.IsCommitted && committed != nil {
		current = committed
	}
	if _, isRemoved := slices.BinarySearch(current.Cluster.Removed, id); !isRemoved {
		return false
	}
	for later := current; ; {
		earlier := e.catalog.FindCommitted(later.Epoch - 1)
		if earlier == nil || e.ctx.Slot >= later.StartSlot+revocationSlots {
			return true
		}
		if later = earlier; earlier.Cluster.IsMember(id) {
			return false
		}
	}
}

// acceptsMessage reports whether message counts although sender may be revoked. Such a controller can still
// learn of its removal, and answer this one's requests for the votes of a committee to which it belonged.
func (e *Engine) acceptsMessage(sender model.NodeID, message wire.Message) bool {
	if !e.isRevoked(sender) {
		return true
	}
	switch m := message.(type) {
	case *wire.Probe:
		// Only the question counts. Its statements would extend the history, change the status, or begin a term early.
		m.Origin, m.IsWaitingForDisks = 0, false
		return m.Term <= e.log.Terms.GetCurrent().ID
	case *wire.ChunkRequest:
		return true
	case *wire.RecoverReply, *wire.Batch, *wire.Pruned:
		return e.recovery.IsReadingFrom(sender)
	case *wire.StateReply:
		return e.transfer.AwaitsHandover()
	default:
		return false
	}
}
