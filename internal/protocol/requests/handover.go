package requests

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// While a configuration is prepared, a controller that it adds to a replica group is an incoming replica. It verifies its copy against
// the group in force, like a member with an empty disk, and gets every later write. Its own answers verify nothing, so it has no mask.

// AdoptConfiguration takes the cluster and the replica groups in force, and the groups of the pending configuration, or nil.
func (r *Registry) AdoptConfiguration(cluster *model.Cluster, groups, pendingGroups [][]model.NodeID) {
	if !cluster.IsMember(r.config.ID) {
		r.sources = nil
		return
	}
	r.config.Cluster, r.config.Groups = cluster, groups
	r.Replicas.setGroups(groups, pendingGroups, true)
}

// IsHandoverComplete reports whether the controller has verified each incoming copy, or has merged those of all outgoing members into it.
// The members that stay can verify it later. An unlisted controller verifies all copies when it returns.
func (r *Replicas) IsHandoverComplete() bool {
	return !r.members.Lists(r.id) || !slices.ContainsFunc(r.copies, func(held *recordCopy) bool {
		return held.isIncoming && !held.isVerified &&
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
func (r *Replicas) setGroups(groups, pendingGroups [][]model.NodeID, isDiskEmpty bool) {
	for _, group := range slices.Concat(groups[r.id:r.id+1], groups, pendingGroups) {
		if slices.Contains(group, r.id) && r.findCopy(group[0]) == nil {
			r.copies = append(r.copies, &recordCopy{site: group[0]})
		}
	}
	previousPeers := r.peers
	r.peers = nil
	for _, held := range r.copies {
		group := findGroup(groups, held.site)
		// A new member is not reachable before its epoch.
		incoming := slices.DeleteFunc(slices.Clone(findGroup(pendingGroups, held.site)), func(id model.NodeID) bool {
			return slices.Contains(group, id) || len(findGroup(groups, id)) == 0
		})
		if held.isFormer() {
			held.isVerified, held.isFromEmptyDisk = false, isDiskEmpty
		}
		held.setMembers(r.id, group, incoming)
		for index, peer := range held.members {
			held.members[index].isOutgoing = held.isIncoming && !slices.Contains(pendingGroups[held.site], peer.id)
			r.peers = r.peers.Union(roster.Set{peer.id})
		}
	}
	// The members of a clique begin with different peers.
	if successor, _ := slices.BinarySearch(r.peers, r.id); !slices.Equal(r.peers, previousPeers) {
		r.nextPeer = successor % len(r.peers)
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
	var members []member
	for _, id := range ids {
		peer := member{id: id}
		if known := c.findMember(id); known != nil {
			peer = *known
		}
		if peer.mask = getMask(id); id != own {
			members = append(members, peer)
		}
	}
	c.members = members
}
