package epochs

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/distribution"
)

// This file chooses the configuration that the controller fetches next.

// GetNeed implements distribution.Receiver.
func (t *Tracker) GetNeed(isStalled bool) distribution.Need {
	current, pending, committedEpoch := t.Catalog.GetCurrent(), t.Catalog.GetPending(), t.getCommittedEpoch()
	need := distribution.Need{Base: current.Hash, IsUrgent: isStalled}
	switch {
	case t.GetKnownEpoch() > committedEpoch:
		need.Key.Epoch, need.IsUrgent = t.GetKnownEpoch(), true
	case t.successor.Epoch > committedEpoch+1:
		need.Key.Epoch, need.IsUrgent = t.successor.Epoch-1, true
	case t.successor.Epoch > committedEpoch && t.Catalog.GetScheduled() == nil:
		need.Key, need.IsUrgent = wire.ConfigurationKey{Epoch: t.successor.Epoch, Hash: t.successor.Hash}, true
	case t.ctx.Slot < t.requiredSlot+requiredSlots && t.required.GetEpoch() > committedEpoch && t.findItem(t.required) == nil:
		if need.Key.Epoch = t.required.GetEpoch(); t.required.Stage == model.StageStarting {
			need.Key.Hash = t.required.Hash
		}
	case t.newest.Stage.IsPending() && t.newest.GetEpoch() == committedEpoch && t.GetPending() == nil && !isStalled && !t.isRefused(t.newest):
		need.Key, need.Announcement = wire.ConfigurationKey{Epoch: committedEpoch + 1, Hash: t.newest.Hash}, t.newest
	case t.NeedsPreviousTerm && t.Catalog.FindCommitted(uint32(current.Term)) == nil:
		need.Key.Epoch = uint32(current.Term)
	case isStalled && pending != nil && slices.Contains(current.Cluster.Committee, t.ctx.ID):
		// The roles of a stall follow the configuration in force, so all acceptors must learn whether another one has committed this.
		need.Key.Epoch = pending.Epoch
	case isStalled:
		need.Key.Epoch = t.GetUnavailableEpoch()
	default:
		need.Key.Epoch, need.Base = t.findMissingEpoch()
	}
	if pending != nil && pending.Epoch == need.Key.Epoch && need.Key.Hash == 0 {
		need.Base = pending.Hash
	}
	return need
}

// findMissingEpoch returns the newest earlier epoch within the retention that the catalog lacks, or 0, and the hash of its successor.
func (t *Tracker) findMissingEpoch() (uint32, model.ConfigurationHash) {
	retentionStart := t.ctx.Slot - model.Slot(t.Catalog.GetCurrent().Cluster.RetentionSlots)
	for later := t.Catalog.GetNewestCommitted(); later != nil && later.Epoch > 1 && later.StartSlot > retentionStart; {
		earlier := t.Catalog.FindCommitted(later.Epoch - 1)
		if earlier == nil {
			return later.Epoch - 1, later.Hash
		}
		later = earlier
	}
	return 0, 0
}
