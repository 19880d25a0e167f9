package protocol

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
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
// learn of its removal and of the output, and answer this one's requests for the votes of a committee to which it belonged.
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
		lastEpoch := e.findLastReadableEpoch(sender)
		if m.Key.Hash == 0 {
			m.Key.Epoch = min(m.Key.Epoch, lastEpoch)
			return true
		}
		item := e.catalog.FindByHash(m.Key.Hash)
		return item != nil && item.Epoch <= lastEpoch
	case *wire.OutputExchange:
		// Only the question counts, whose answer restores the load of the removed site.
		m.Output = wire.PeerOutput{}
		return !m.IsReply
	case *wire.RecoverReply, *wire.Batch, *wire.Pruned:
		return e.recovery.IsReadingFrom(sender)
	case *wire.RegisterChunk:
		return e.inhibits.IsFetchingFrom(sender)
	case *wire.StateReply:
		return e.transfer.IsReadingHandoverFrom(sender)
	default:
		return false
	}
}

// findLastReadableEpoch returns the newest epoch that the revoked controller id may fetch: the first held one that has
// removed it. A former acceptor needs the current term while the slots of its committee are within the retention.
func (e *Engine) findLastReadableEpoch(id model.NodeID) uint32 {
	committed := e.catalog.ListCommitted()
	index := slices.IndexFunc(committed, func(item *catalog.Item) bool { return slices.Contains(item.Cluster.Removed, id) })
	if index < 0 {
		return 0
	}
	removal, newest := committed[index], e.catalog.GetNewestCommitted()
	wasAcceptor := slices.ContainsFunc(committed[:index], func(item *catalog.Item) bool { return slices.Contains(item.Cluster.Committee, id) })
	if wasAcceptor && e.ctx.Slot < removal.StartSlot+model.Slot(newest.Cluster.RetentionSlots) {
		index += slices.IndexFunc(committed[index:], func(item *catalog.Item) bool { return item.Term == newest.Term })
	}
	return committed[index].Epoch
}
