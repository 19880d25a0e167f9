package requests

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// While a configuration is prepared, a controller that it adds to a replica group is an incoming replica. It verifies its copy against
// the group in force, like a member with an empty disk, and every later write needs a quorum of both groups. Its own answers verify nothing, so it has no mask.

// AdoptConfiguration takes the cluster and the replica groups in force, and the groups of the pending configuration, or nil.
func (r *Registry) AdoptConfiguration(cluster *model.Cluster, groups, pendingGroups [][]model.NodeID) {
	if !cluster.IsMember(r.config.ID) {
		r.sources = nil
		return
	}
	r.config.Cluster, r.config.Groups = cluster, groups
	r.Replicas.setGroups(cluster, groups, pendingGroups)
	clear(r.stored[:])
}

// IsHandoverComplete reports whether the controller has verified each incoming copy, or has merged those of all outgoing members into it.
// The members that stay can verify it later. An unlisted controller verifies all copies when it returns. No change waits for a copy that lacks no hold.
func (r *Replicas) IsHandoverComplete() bool {
	return !r.members.Lists(r.id) || !slices.ContainsFunc(r.copies, func(held *recordCopy) bool {
		return held.isIncoming && !held.isVerified && !held.isReleased && !held.lacksNoHold && !held.isDisregarded &&
			(r.isAwaitingAnswer(held) || slices.ContainsFunc(held.members, func(peer member) bool { return peer.isOutgoing && !peer.hasAnswered }))
	})
}

// findGroup returns nil unless site is a member.
func findGroup(groups [][]model.NodeID, site model.NodeID) []model.NodeID {
	if int(site) >= len(groups) {
		return nil
	}
	return groups[site]
}

// setGroups adds the copies that groups and pendingGroups give this controller, and updates the members of all copies.
func (r *Replicas) setGroups(cluster *model.Cluster, groups, pendingGroups [][]model.NodeID) {
	if pendingGroups == nil {
		pendingGroups = groups
	}
	load := membership.GetReplicaLoad(cluster, groups, r.id)
	r.hasBusyReplica, r.publicationPeriod = load > maxBurstLoad, 1+int(load/turnSlots/maxPacedLoad)
	for _, group := range slices.Concat(groups[r.id:r.id+1], groups, pendingGroups) {
		if slices.Contains(group, r.id) && r.findCopy(group[0]) == nil {
			r.copies = append(r.copies, &recordCopy{site: group[0]})
		}
	}
	previousPeers := r.peers
	r.peers = nil
	for _, held := range r.copies {
		group, pendingGroup := findGroup(groups, held.site), findGroup(pendingGroups, held.site)
		// A new member is not reachable before its epoch.
		incoming := slices.DeleteFunc(slices.Clone(pendingGroup), func(id model.NodeID) bool {
			return slices.Contains(group, id) || len(findGroup(groups, id)) == 0 || len(group) == 0
		})
		wasMember, wasOfAddedSite := held.ownMask != 0, held.isOfAddedSite
		held.setMembers(r.id, group, incoming)
		held.groupSize, held.pendingGroupSize, held.isOfAddedSite = len(group), len(pendingGroup), len(group) == 0 && slices.Contains(pendingGroup, r.id)
		if !wasMember && held.ownMask != 0 || held.isFormer() {
			held.tenure = tenure{}
		}
		// A former replica misses writes without counting as the one member that a quorum may lack. An added site has no writes yet.
		if held.isFormer() || wasOfAddedSite {
			held.isVerified = held.ownMask != 0
			r.setIntact(held, held.isVerified)
		}
		for index, peer := range held.members {
			held.members[index].isOutgoing = len(pendingGroup) > 0 && !slices.Contains(pendingGroup, peer.id)
			r.peers = r.peers.Union(roster.Set{peer.id})
		}
	}
	// The members of a clique begin with different peers, and so do the added sites that share their replicas.
	if successor, _ := slices.BinarySearch(r.peers, r.id); !slices.Equal(r.peers, previousPeers) {
		if r.nextPeer = successor % len(r.peers); r.hasBusyReplica {
			r.nextPeer = int(r.clock.base % uint32(len(r.peers)))
		}
	}
}

// isFormer reports whether the controller is neither a member nor an incoming replica of the copy's group.
func (c *recordCopy) isFormer() bool { return c.ownMask == 0 && !c.isIncoming }

// setMembers keeps what is known of the members that remain.
func (c *recordCopy) setMembers(own model.NodeID, group, incoming []model.NodeID) {
	getMask := func(id model.NodeID) shedding.MemberMask {
		if rank := slices.Index(group, id); rank >= 0 {
			return 1 << rank
		}
		return 0
	}
	var ids []model.NodeID
	if c.ownMask, c.isIncoming = getMask(own), slices.Contains(incoming, own); c.isIncoming {
		ids = group
	} else if c.ownMask != 0 {
		ids = slices.Concat(group, incoming)
	}
	// Answers from another group need not intersect the write quorums of this one.
	hasGroupChanged := slices.ContainsFunc(c.members, func(peer member) bool { return (peer.mask == 0) != (getMask(peer.id) == 0) })
	var members []member
	for _, id := range ids {
		peer := member{id: id}
		if known := c.findMember(id); known != nil {
			peer = *known
		}
		if hasGroupChanged && !c.isVerified {
			peer.answer = answer{}
		}
		if peer.mask = getMask(id); id != own {
			members = append(members, peer)
		}
	}
	c.members = members
}
