// Package overlay derives the schedule that every controller computes alike:
// the committee, the relay tree, the timeouts, and each slot's roles.
package overlay

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxRootFanOut bounds the top level, where every datagram is sent three times.
const maxRootFanOut = 16

// Topology is the schedule derived from a cluster. It caches layouts, so it is
// not safe for concurrent use.
type Topology struct {
	Cluster model.Cluster
	// Committee holds the acceptors, spread evenly over the zones.
	Committee []model.NodeID
	Quorums   consensus.Quorums
	// ProposeFanOut is how many acceptors a coordinator's budget lets it address.
	ProposeFanOut int
	Tree          Tree
	Timing        Timing

	isAcceptor []bool
	// rings hold the candidates for heavy roles. Neighbors are in different
	// zones. If the cluster is large enough, the acceptors form a second ring.
	rings   [][]model.NodeID
	stride  int
	layouts []*Layout
}

// NewTopology requires a validated cluster.
func NewTopology(cluster model.Cluster) *Topology {
	size, link := cluster.GetSize(), cluster.Link
	t := &Topology{Cluster: cluster, Quorums: consensus.NewQuorums(size, cluster.MaxFaults), isAcceptor: make([]bool, size)}
	t.ProposeFanOut = min(t.Quorums.CommitteeSize, max(t.Quorums.Majority, link.BudgetPerSlot*3/4))

	t.Timing.Gap = link.GetSerializationTime(TypicalPayloadBytes)
	t.Timing.Hop = max(minHop, link.Delay+link.Jitter+2*t.Timing.Gap+handlingAllowance)
	// A relay receives up to two offers and one acknowledgement per child, besides repairs.
	t.Tree = buildTree(size, treeShape{gap: t.Timing.Gap, hop: t.Timing.Hop, rootFanOut: min(link.BudgetPerSlot/8, maxRootFanOut), fanOutLimit: link.BudgetPerSlot / 5})
	t.deriveTiming()

	order := interleaveZones(cluster.Zones)
	t.Committee = order[:t.Quorums.CommitteeSize]
	for _, id := range t.Committee {
		t.isAcceptor[id] = true
	}
	t.rings = [][]model.NodeID{order}
	if others := order[len(t.Committee):]; len(others) >= len(t.Tree.relays)+relayOffset {
		t.rings = [][]model.NodeID{others, t.Committee}
	}
	t.stride = minStride
	for computeGCD(t.stride, len(t.rings[0])) != 1 {
		t.stride++
	}
	return t
}

// IsAcceptor reports whether id is in the committee.
func (t *Topology) IsAcceptor(id model.NodeID) bool { return t.isAcceptor[id] }

// interleaveZones returns the first controller of each zone, then the second of each, and so on.
func interleaveZones(zones []int) []model.NodeID {
	order, ranks, memberCounts := make([]model.NodeID, len(zones)), make([]int, len(zones)), map[int]int{}
	for id, zone := range zones {
		order[id], ranks[id] = model.NodeID(id), memberCounts[zone]
		memberCounts[zone]++
	}
	slices.SortStableFunc(order, func(a, b model.NodeID) int {
		return cmp.Or(cmp.Compare(ranks[a], ranks[b]), cmp.Compare(zones[a], zones[b]))
	})
	return order
}

func computeGCD(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
