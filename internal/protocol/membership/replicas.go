package membership

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// ReplicaGroupSize is the number of controllers that store a site's requests, the site included.
	ReplicaGroupSize = 4
	// NarrowCapacity is the link capacity, in datagrams per slot, below which a link is narrow, and stores no requests of other sites.
	// It is about what an acceptor receives in a slot in which each item is requested once from all who may send it.
	NarrowCapacity = 32
	// maxSitesPerCarrier bounds the ratio of all controllers to those that store the requests of other sites.
	maxSitesPerCarrier = 8
)

// GetReplicaGroups returns the replica group of each site: the site itself, then its replicas, in distinct zones where possible.
//
// The controllers on good links, the carriers, form cliques whose members replicate each other. So each has few peers, and few
// combinations of crashes remove a whole group (Cidon et al., "Copysets", 2013). Any other site uses three members of one clique.
func GetReplicaGroups(cluster *model.Cluster) [][]model.NodeID {
	carriers := listCarriers(cluster)
	// Without the shuffle, a fault that hits every k-th ID would remove whole cliques.
	getShuffleKey := func(id model.NodeID) uint64 { return rand.NewPCG(uint64(id), 0).Uint64() }
	slices.SortFunc(carriers, func(a, b model.NodeID) int {
		return cmp.Or(cmp.Compare(cluster.Zones[a], cluster.Zones[b]), cmp.Compare(getShuffleKey(a), getShuffleKey(b)), cmp.Compare(a, b))
	})
	groupSize := min(ReplicaGroupSize, len(carriers))
	groups, cliques := make([][]model.NodeID, cluster.GetSize()), make([][]model.NodeID, len(carriers)/groupSize)
	for index := range cliques {
		for rank := range groupSize {
			cliques[index] = append(cliques[index], carriers[index+rank*len(carriers)/groupSize])
		}
		for rank, id := range cliques[index] {
			groups[id] = rotateLeft(cliques[index], rank)
		}
	}
	attachedCount := 0
	for site := range groups {
		if groups[site] != nil || !cluster.IsMember(model.NodeID(site)) {
			continue
		}
		replicas := rotateLeft(cliques[attachedCount%len(cliques)], attachedCount/len(cliques)%groupSize)
		omitted := max(0, slices.IndexFunc(replicas, func(id model.NodeID) bool { return cluster.Zones[id] == cluster.Zones[site] }))
		groups[site] = append([]model.NodeID{model.NodeID(site)}, slices.Delete(replicas, omitted, omitted+1)...)
		attachedCount++
	}
	return groups
}

func rotateLeft(ids []model.NodeID, count int) []model.NodeID {
	return slices.Concat(ids[count:], ids[:count])
}

// listCarriers returns the controllers with NarrowCapacity. If they are too few, or in too few zones, the next best links qualify too.
func listCarriers(cluster *model.Cluster) []model.NodeID {
	members, allZones := cluster.ListMembers(), map[int]bool{}
	for _, id := range members {
		allZones[cluster.Zones[id]] = true
	}
	size, zoneCount := len(members), len(allZones)
	for capacity := NarrowCapacity; ; capacity-- {
		var carriers []model.NodeID
		zones := map[int]bool{}
		for _, id := range members {
			if cluster.GetLink(id).GetCapacity() >= capacity {
				carriers, zones[cluster.Zones[id]] = append(carriers, id), true
			}
		}
		if len(carriers) >= max(min(ReplicaGroupSize, size), size/maxSitesPerCarrier) && len(zones) >= min(ReplicaGroupSize, zoneCount) {
			return carriers
		}
	}
}
