package requests

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// A copy is verified if it is known to hold its site's requests, so that its statement may lower the floor. No copy is verified
// after a start, because the disk may be old or empty. A replica also loses the verification while it is unlisted, because it misses writes.

// ObserveRoster takes a current roster, and verifies the copies. A replica that it lists again asks the other members again.
func (r *Replicas) ObserveRoster(members *roster.Roster) {
	isListed := members.Lists(r.id)
	hasReturned := isListed && !r.members.Lists(r.id)
	if r.members = members; hasReturned {
		r.hasSeenRelease, r.hasCurrentState = false, false
	}
	for _, held := range r.copies {
		if held.site != r.id {
			if held.isVerified = held.isVerified && isListed; hasReturned {
				held.resetVerification()
			}
		}
		if !held.isVerified && isListed && r.hasEnoughAnswers(held) {
			held.isVerified, held.isFromEmptyDisk = true, false
		}
	}
}

// observeState takes the state of a timely slot. previous is that of the last call, or the zero value.
func (r *Replicas) observeState(state, previous *shedding.State) {
	r.hasSeenRelease = r.hasSeenRelease || state.GetReleaseSlot() > cmp.Or(previous.GetSlot(), state.GetSlot()-1)
	r.hasCurrentState, r.hasFloor, r.omitsStaleReplicas = true, state.GetFloor() > 0, state.OmitsStaleReplicas()
	for _, held := range r.copies {
		stale := state.GetStaleReplicas().GetMembers(held.site)
		// The controller can have missed every roster that unlisted it. An answer can be from a replica that was stale when it answered.
		if stale&^held.staleMembers&held.ownMask != 0 || stale != held.staleMembers && !held.isVerified {
			held.resetVerification()
		}
		held.staleMembers = stale
	}
}

func (c *recordCopy) resetVerification() {
	c.isVerified = false
	for index := range c.members {
		peer := &c.members[index]
		peer.hasAnswered, peer.attemptCount, peer.retrySlot = false, 0, 0
	}
}

// isAwaitingAnswer reports whether a listed member has not sent its copy yet.
func (r *Replicas) isAwaitingAnswer(held *recordCopy) bool {
	return slices.ContainsFunc(held.members, func(peer member) bool { return peer.mask != 0 && !peer.hasAnswered && r.members.Lists(peer.id) })
}

// hasEnoughAnswers reports whether the copies that were merged into held include one with the site's requests.
func (r *Replicas) hasEnoughAnswers(held *recordCopy) bool {
	if r.isAwaitingAnswer(held) {
		return false
	}
	answerCount := held.selectMembers(func(peer member) bool { return peer.hasAnswered }).CountMembers()
	hasVerifiedAnswer := held.selectMembers(func(peer member) bool { return peer.hasAnswered && peer.isVerified }) != 0
	if hasVerifiedAnswer || answerCount == held.selectMembers(func(member) bool { return true }).CountMembers() || r.hasSeenRelease {
		return true
	}
	if answerCount == 0 || !r.hasCurrentState {
		return false
	}
	// Unverified members must be able to verify each other, or one that stays down after a restart of the cluster would prevent every fall.
	// Without a floor, no shed load depends on the result. Otherwise it takes the site's disk, or two replicas' disks that are not both stale.
	withDisk := held.selectMembers(func(peer member) bool { return peer.hasAnswered && !peer.isFromEmptyDisk })
	if !held.isFromEmptyDisk {
		withDisk |= held.ownMask
	}
	// If the state omits stale replicas, any two can be stale.
	hasCurrentReplica := withDisk&^held.staleMembers != 0 && (!r.omitsStaleReplicas || withDisk.CountMembers() > shedding.ReplicaQuorum)
	return !r.hasFloor || withDisk&shedding.SiteMask != 0 || withDisk.CountMembers() >= shedding.ReplicaQuorum && hasCurrentReplica
}

// IsVerifying reports whether an unverified copy, which can prevent a fall, waits for the answer of a listed member.
func (r *Replicas) IsVerifying() bool {
	return slices.ContainsFunc(r.copies, func(held *recordCopy) bool { return !held.isVerified && r.isAwaitingAnswer(held) })
}
