package requests

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// A copy is verified if it has every confirmed write that its controller has acknowledged. That lasts until the process exits. No copy is verified
// after a start, because the disk may be old or empty. All members but one have acknowledged a confirmed write, so it is on the verified
// site, on one of any two verified replicas, and on two of any three disks, of which one may therefore be old. spec/quorums.pml checks this.

const (
	// diskQuorum is the number of members whose intact disks verify a copy.
	diskQuorum = 3
	// maxWriteLeadSlots bounds by how many slots a write that a member acknowledges begins after the member's current slot.
	maxWriteLeadSlots = 2
	// minHolderSlots is the least number of states that have a site as a holder, from a confirmed hold to its confirmed withdrawal.
	minHolderSlots = 2
	// maxConfirmationSlots bounds the slots from an acknowledgement to the decision that confirms its write.
	maxConfirmationSlots = model.Slot(ackLifetime/model.SlotDuration) + storedLifetimeSlots + maxWriteLeadSlots
)

// ObserveRoster takes a current roster during slot, and verifies the copies.
func (r *Replicas) ObserveRoster(members *roster.Roster, slot model.Slot) {
	if r.members = members; r.clock.HasFrame() {
		r.timeBase.observeSlot(slot)
		r.convertRecords()
	}
	for _, held := range r.copies {
		if held.heldSince == 0 && !held.isFormer() && r.clock.HasFrame() {
			held.heldSince = slot
		}
		if !held.isVerified && held.hasEnoughAnswers() {
			held.isVerified = true
		}
		if held.isVerified {
			r.setIntact(held, !held.lacksLostWrite)
		}
		r.restoreDemotedRecord(held)
	}
}

// observeState takes the state of a timely slot.
func (r *Replicas) observeState(state *shedding.State, cluster *model.Cluster) {
	hasMissedStates := state.GetSlot()-r.timeBase.stateSlot > minHolderSlots
	r.timeBase.stateSlot, r.timeBase.rewoundSlots = state.GetSlot(), state.GetRewoundSlots()
	for _, held := range r.copies {
		held.hasNoHold = !state.MayHaveHold(cluster, held.site)
	}
	r.convertRecords()
	for _, held := range r.copies {
		held.isDisregarded = state.IsBlocked(held.site) || state.IsWaived(held.site)
		hasNoHold := held.hasNoHold
		// A state from before the rewind of the copy says nothing about the holds that the site has had since.
		if held.isMigrated && hasNoHold && held.record.RewindSlot == 0 {
			r.setIntact(held, true)
		}
		if hasMissedStates || !hasNoHold && !held.isDisregarded {
			held.holderSlot = state.GetSlot()
		}
		if held.heldSince != 0 {
			held.isReleased = held.isReleased || state.GetReleaseSlot() >= held.heldSince+maxWriteLeadSlots
			// The acknowledgement of a replica's earlier process can still confirm a write. The site's earlier process confirms nothing more.
			if age := state.GetSlot() - held.heldSince; hasNoHold && (age >= maxConfirmationSlots || age >= 0 && held.site == r.id) {
				held.lacksNoHold = true
			}
		}
	}
}

// isIntactFor reports whether receiver may count the copy for diskQuorum. A hold of data format 3 can be on its site's
// disk alone. So only the site counts another member's migrated copy, until a state shows that the site has no hold.
func (c *recordCopy) isIntactFor(receiver model.NodeID) bool {
	return c.isIntact || c.isMigrated && receiver == c.site
}

// isAwaitingAnswer reports whether a listed member has not sent its copy yet.
func (r *Replicas) isAwaitingAnswer(held *recordCopy) bool {
	return slices.ContainsFunc(held.members, func(peer member) bool { return peer.mask != 0 && !peer.hasAnswered && r.members.Lists(peer.id) })
}

// isUnused reports whether the copy looks like one of a first start: no answer shows that the site has ever published a record, and a state has shown no hold.
func (c *recordCopy) isUnused() bool { return c.record.Version == 0 && c.lacksNoHold }

// hasEnoughAnswers reports whether the copies that were merged into held include one with every confirmed write.
func (c *recordCopy) hasEnoughAnswers() bool {
	if c.isFormer() {
		return false
	}
	verified := c.selectMembers(func(peer member) bool { return peer.isVerified })
	intact := c.selectMembers(func(peer member) bool { return peer.isIntact })
	// A replica's own migrated copy is the only migrated one that it counts. Of the two intact copies beside it, one is not old, and has the holds of data format 3.
	if c.isIntact || c.isMigrated && c.ownMask != shedding.SiteMask {
		intact |= c.ownMask
	}
	missingCount := c.selectMembers(func(peer member) bool { return !peer.hasAnswered }).CountMembers()
	// The site can confirm a write without an incoming replica until it knows of that, also after a release.
	return verified.HasReadQuorum(c.groupSize) || intact.CountMembers() >= diskQuorum || missingCount == 0 || missingCount == 1 && c.isUnused() || c.isReleased && !c.isIncoming
}

// IsVerifying reports whether an unverified copy, which can prevent a fall, waits for the answer of a listed member.
func (r *Replicas) IsVerifying() bool {
	return slices.ContainsFunc(r.copies, func(held *recordCopy) bool { return !held.isVerified && r.isAwaitingAnswer(held) })
}
