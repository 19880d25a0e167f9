package requests

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// maxUnansweredAttempts is the highest member.attemptCount that records can reach without a timeout.
const maxUnansweredAttempts = 2

// expectsWriteQuorum reports whether a write quorum has synced the site's record, or is listed and answers.
func (r *Replicas) expectsWriteQuorum() bool {
	return r.getOwn().hasWriteQuorum(true, r.expectsSync)
}

// expectsSync reports whether peer has synced the site's record, or is listed and answers.
func (r *Replicas) expectsSync(peer *member) bool {
	return peer.syncedChecksum == r.getOwn().checksum || r.members.Lists(peer.id) && peer.attemptCount <= maxUnansweredAttempts
}

// buildOwnHolder returns what the state must have about this site in slot.
func (r *Registry) buildOwnHolder(slot model.Slot, state *shedding.State) shedding.Holders {
	var recorded []shedding.Request
	for _, request := range r.Replicas.getOwn().record.Rewind(state.GetRewoundSlots()).Requests {
		request.First = min(request.First, slot)
		recorded = append(recorded, request)
	}
	standing := r.sources.listStanding(recorded, slot, state)
	return shedding.NewHolder(standing, r.Replicas.expectsWriteQuorum() && !r.hasUnboundedHold(standing, slot, state))
}

// hasUnboundedHold reports whether one of standing is not stored yet, and exceeds the bound that
// state lists for this site, or the one that a coordinator would derive from the site's highest active hold in slot.
func (r *Registry) hasUnboundedHold(standing []shedding.Request, slot model.Slot, state *shedding.State) bool {
	listed, isListed := state.GetHolders().FindUnstoredWrite(r.config.ID)
	return slices.ContainsFunc(standing, func(hold shedding.Request) bool {
		if hold.Kilowatts == 0 || slices.Contains(r.Replicas.getOwn().record.Requests, hold) && r.Replicas.isOwnRecordStored() {
			return false
		}
		active := r.sources.listActive(slot, state)
		index := slices.IndexFunc(active, func(request shedding.Request) bool { return request.IsStanding() && request.Kilowatts > 0 })
		return isListed && !listed.Bound.CoversHold(hold) || index >= 0 && hold.Kilowatts > active[index].Kilowatts
	})
}

// mayHaveLostWrite reports whether the site has started without an intact record, and no source has written since. If state lists a write that the
// record lacks, the site then counts with its bound, as it does while it is absent. With an unknown bound, that lasts only until all replicas have answered.
func (r *Registry) mayHaveLostWrite(state *shedding.State) bool {
	write, _ := state.GetHolders().FindUnstoredWrite(r.config.ID)
	return r.hasLostRecord && len(r.sources) == 0 && write.Bound.Last > state.GetSlot() &&
		(!write.Bound.IsUnknown() || r.Replicas.getOwn().selectMembers(func(peer member) bool { return !peer.hasAnswered }) != 0)
}

// stateRegistration adds the site's registration to a census of state, and how far the controller's copies reflect the registered writes.
func (r *Registry) stateRegistration(stated *shedding.Statement, state *shedding.State) {
	stated.AddHolder(state.SelectUnregistered(r.config.Cluster, r.buildOwnHolder(state.GetSlot(), state), false))
	registered := state.GetHolders()
	if !registered.HasUnstoredWrite() {
		return
	}
	for _, held := range r.Replicas.copies {
		switch _, isListed := registered.FindUnstoredWrite(held.site); {
		case held.ownMask == 0:
		case (held.site != r.config.ID || r.mayHaveLostWrite(state)) && registered.IsRecordStale(held.site, held.record.Rewind(state.GetRewoundSlots())):
			stated.AddStaleCopy(held.site, held.ownMask)
		case held.site != r.config.ID && isListed && !r.Replicas.isSynced(held), registered.OmitsUnstoredWrites() && r.Replicas.isSpreadingHold(held):
			stated.AddUnsyncedHold()
		}
	}
}

// isSpreadingHold reports whether this controller sends held to the other members, and a hold in it has not reached a write quorum. The site counts as one of those.
func (r *Replicas) isSpreadingHold(held *recordCopy) bool {
	return (held.site == r.id || !r.members.Lists(held.site)) && slices.ContainsFunc(held.record.Requests, func(request shedding.Request) bool { return request.Kilowatts > 0 }) &&
		!held.hasWriteQuorum(r.isSynced(held), func(peer *member) bool { return peer.id == held.site || peer.syncedChecksum == held.checksum })
}

// listStoredWrites returns shedding.Evidence.Stored, given the holders, the silent controllers and the census of the anchor.
func (r *Registry) listStoredWrites(holders *shedding.Holders, silent roster.Set, census *shedding.Census) []shedding.UnstoredWrite {
	if census.HasUnsyncedHold() || census.GetUnverified().IsFull() {
		return nil
	}
	return holders.SelectUnstoredWrites(func(site model.NodeID) bool {
		groupSize := len(findGroup(r.config.Groups, site))
		return groupSize == 0 || (r.selectCurrentMembers(site, silent, census)|shedding.SiteMask).CountMembers() >= shedding.GetWriteQuorum(groupSize)
	})
}
