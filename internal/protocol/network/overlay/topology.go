// Package overlay derives the schedule that every controller computes alike from the
// configuration and the agreed roster: the relay tree, the timeouts, and each slot's roles.
package overlay

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
)

const (
	// RotationSlots is how long the relays stay the same. Rotation evens out the metered
	// bytes; a slow one keeps the set of a controller's peers small.
	RotationSlots = 1024
	// defaultStride is how far the coordinators advance in each slot: beyond those of a slot's first nine rounds.
	defaultStride = 37
	// scheduleVersion must rise with any change in how a roster maps to the tree, the roles or the end of a lease. The digest samples only one roster.
	scheduleVersion = 9
	// narrowTrunkScheduleVersion replaces it where the tree follows the zones.
	narrowTrunkScheduleVersion = scheduleVersion + 2000

	cachedShapes, cachedTrees, cachedLayouts, cachedRoles, cachedTopologies = 3, 6, 8, 16, 2
)

// Topology holds a cluster and caches its schedules. It is not safe for concurrent use.
type Topology struct {
	Cluster   model.Cluster
	Committee []model.NodeID
	Quorums   consensus.Quorums
	Term      model.TermID
	// PreparedSetSize is the number of coordinators of consensus.PreparedBallot.
	PreparedSetSize int
	// Initial lists every controller. Its Digest identifies this build's assignment of roles.
	Initial *roster.Roster
	// Fleet is nil without a feeder table.
	Fleet *allocation.Fleet

	isAcceptor   []bool
	nonAcceptors []model.NodeID
	stride       int
	shapes       []*builder
	trees        []*Tree
	rosterTrees  []*rosterTree
	layouts      []*Layout
	roles        []*Roles
	// declaredVoter is Timing.voter while all links are as declared.
	declaredVoter Path
	// hash is the argument of DeriveTopology, or 0. derived caches the results of that method.
	hash    model.ConfigurationHash
	derived []*Topology
	zoneIndex
	cellPlan
	observeUsage UsageObserver
	prefetches   map[prefetchKey]Prefetch
}

// NewTopology requires a validated cluster.
func NewTopology(cluster model.Cluster) *Topology {
	return NewTopologyWithStride(cluster, defaultStride)
}

// NewTopologyWithStride returns the topology of a build with another schedule. Agreement must hold among such builds.
func NewTopologyWithStride(cluster model.Cluster, stride int) *Topology {
	return buildTopology(&model.Configuration{Epoch: 1, ConfigurationContent: model.ConfigurationContent{Cluster: cluster}}, stride, nil)
}

// DeriveTopology returns the topology of another configuration under the same build. Engines that share t share the result too.
func (t *Topology) DeriveTopology(configuration *model.Configuration) *Topology {
	return getCached(&t.derived, cachedTopologies,
		func(derived *Topology) bool { return derived.hash == configuration.Hash },
		func() *Topology {
			derived := buildTopology(configuration, t.stride, t.findFleet(&configuration.Cluster))
			derived.observeUsage = t.observeUsage
			return derived
		})
}

// findFleet returns the Fleet of cluster if t or a topology that was derived from it has the same, and else nil.
func (t *Topology) findFleet(cluster *model.Cluster) *allocation.Fleet {
	for _, held := range slices.Concat(t.derived, []*Topology{t}) {
		if other := &held.Cluster; slices.Equal(other.Zones, cluster.Zones) && slices.Equal(other.Removed, cluster.Removed) &&
			slices.Equal(other.Policy.Feeders, cluster.Policy.Feeders) {
			return held.Fleet
		}
	}
	return nil
}

// GetTopologyOf returns the topology of the epoch in which members was decided, or t for a roster that no decision names.
func (t *Topology) GetTopologyOf(members *roster.Roster) *Topology {
	if own, isBound := members.Topology.(*Topology); isBound {
		return own
	}
	return t
}

// GetShortHash returns the low half of the hash of the configuration from which t was derived, or 0.
func (t *Topology) GetShortHash() uint32 { return uint32(t.hash) }

// ConvertRoster returns members, a roster of previous, as one of t without an ID. The members that t adds are unlisted.
func (t *Topology) ConvertRoster(previous *model.Cluster, members *roster.Roster) *roster.Roster {
	converted := &roster.Roster{
		Digest: t.Initial.Digest, Network: members.Network, Topology: t,
		Unlisted:   slices.DeleteFunc(slices.Clone(members.Unlisted), func(id model.NodeID) bool { return !t.Cluster.IsMember(id) }),
		Conditions: slices.DeleteFunc(slices.Clone(members.Conditions), func(entry roster.Entry) bool { return !t.Cluster.IsMember(entry.ID) }),
	}
	converted.UnlistForTransition(slices.DeleteFunc(t.Cluster.ListMembers(), previous.IsMember))
	return converted
}

// buildTopology takes the result of findFleet, or nil.
func buildTopology(configuration *model.Configuration, stride int, fleet *allocation.Fleet) *Topology {
	cluster := configuration.Cluster
	t := &Topology{
		Cluster: cluster, Committee: membership.GetCommittee(&cluster), Quorums: consensus.NewQuorums(cluster.CountMembers(), cluster.MaxFaults),
		isAcceptor: make([]bool, cluster.GetSize()), stride: stride, hash: configuration.Hash, Term: configuration.Term,
		prefetches: map[prefetchKey]Prefetch{},
	}
	if t.PreparedSetSize, t.Fleet = t.Quorums.GetPreparedSetSize(), fleet; fleet == nil {
		t.Fleet = allocation.NewFleet(&cluster)
	}
	for _, id := range t.Committee {
		t.isAcceptor[id] = true
	}
	t.indexCells()
	t.nonAcceptors = t.listNonAcceptors()
	t.rankFallbacks()
	t.indexZones()
	sample := newLayout(t.buildCompleteTree(1, roster.Roster{}, false).Tree, &roster.Roster{})
	delay, digest := sample.Timing.ActionDelay, t.computeDigest(sample)
	// No roster may belong to two epochs, even if their schedules are equal.
	if configuration.Epoch > 1 {
		digest ^= uint32(configuration.Hash)
	}
	t.Initial = roster.NewInitial(digest, roster.Slowdown{}, delay, delay).AddStride(t.chooseMinStride(sample.Tree))
	t.Initial.Topology, t.declaredVoter = t, sample.Timing.voter
	// No slot has the rotation of the sample.
	t.shapes = nil
	return t
}

// computeDigest hashes what the safety of the prepared ballot, acknowledgements and leases rests on: the roles, the tree and the lease margin.
func (t *Topology) computeDigest(layout *Layout) uint32 {
	ids := slices.Clone(layout.occupants)
	for index := range layout.Positions {
		ids = append(ids, model.NodeID(layout.Positions[index].End))
	}
	for slot := range model.Slot(8) {
		roles := t.buildRoles(RotationSlots+slot, layout)
		ids = slices.Concat(ids, roles.Coordinators, roles.certifiers)
	}
	version := scheduleVersion
	if t.HasNarrowTrunks() {
		version = narrowTrunkScheduleVersion
	}
	return crc32.ChecksumIEEE(fmt.Append(nil, version, RotationSlots, t.stride, int64(layout.Timing.GetLeaseMargin()), ids))
}

// GetMinStride returns the stride that the declared links need.
func (t *Topology) GetMinStride() model.Stride { return t.Initial.GetName().Stride }

// IsAcceptor reports whether id is in the committee.
func (t *Topology) IsAcceptor(id model.NodeID) bool {
	return int(id) < len(t.isAcceptor) && t.isAcceptor[id]
}

// HasQuorumInZoneOf reports whether a majority of the committee is in the zone of id.
func (t *Topology) HasQuorumInZoneOf(id model.NodeID) bool {
	localCount := 0
	for _, acceptor := range t.Committee {
		if t.Cluster.AreInSameZone(id, acceptor) {
			localCount++
		}
	}
	return localCount >= t.Quorums.Majority
}

// HasBareQuorum reports whether members unlists so many acceptors that each quorum needs all the listed ones.
func (t *Topology) HasBareQuorum(members *roster.Roster) bool {
	listedCount := 0
	for _, acceptor := range t.Committee {
		if members.Lists(acceptor) {
			listedCount++
		}
	}
	return listedCount < len(t.Committee) && listedCount <= t.Quorums.Majority
}

// getCached returns the item of cache that matches, or builds it and drops the least recently built one.
func getCached[T any](cache *[]*T, capacity int, matches func(*T) bool, build func() *T) *T {
	for _, item := range slices.Backward(*cache) {
		if matches(item) {
			return item
		}
	}
	item := build()
	if len(*cache) == capacity {
		*cache = slices.Delete(*cache, 0, 1)
	}
	*cache = append(*cache, item)
	return item
}

// GetTree returns the tree that the links of members call for in slot. Like GetLayout and GetRoles, it follows the epoch of the roster.
func (t *Topology) GetTree(slot model.Slot, members *roster.Roster) *Tree {
	cached := t.GetTopologyOf(members).getRosterTree(int(slot/RotationSlots), members)
	t.reportTree(cached.keys, false)
	return cached.Tree
}

// rosterTree is the tree of one roster.
type rosterTree struct {
	id model.RosterID
	*Tree
	keys treeKeys
}

// getRosterTree caches the trees of decided rosters. Each slot asks for one several times, and getTree reads the whole roster.
func (t *Topology) getRosterTree(rotation int, members *roster.Roster) *rosterTree {
	build := func() *rosterTree {
		tree := t.getTree(rotation, members)
		return &rosterTree{members.ID, tree, t.computeTreeKeys(tree)}
	}
	if members.ID == roster.UnknownID || members.Topology == nil {
		return build()
	}
	return getCached(&t.rosterTrees, cachedLayouts,
		func(cached *rosterTree) bool { return cached.id == members.ID && cached.rotation == rotation }, build)
}

func (t *Topology) getTree(rotation int, members *roster.Roster) *Tree {
	var slow roster.Entries
	for _, entry := range members.Conditions {
		if entry.Slowdown != (roster.Slowdown{}) && t.Cluster.IsMember(entry.ID) {
			slow = append(slow, roster.Entry{ID: entry.ID, Condition: roster.Condition{Slowdown: entry.Slowdown}})
		}
	}
	links, hasSlowDisks := roster.Roster{Network: members.Network, Conditions: slow}, t.needsSlowDisks(members)
	tree := t.getTreeForLinks(rotation, links, hasSlowDisks)
	if !t.needsSlowerLinks(tree, members) {
		return tree
	}
	links.Unlisted = slices.Clone(members.Unlisted)
	return t.getTreeForLinks(rotation, links, hasSlowDisks)
}

// needsSlowerLinks reports whether members lists too few of the links that tree is timed for, so that slower ones must coordinate or complete a quorum.
func (t *Topology) needsSlowerLinks(tree *Tree, members *roster.Roster) bool {
	needsReserve := func(regular, reserve []model.NodeID, requiredCount int) bool {
		if len(regular)-len(members.Unlisted) >= requiredCount ||
			countListed(regular[:min(len(regular), 4*requiredCount)], members) >= requiredCount {
			return false
		}
		listedCount := countListed(regular, members)
		return listedCount < requiredCount && listedCount+countListed(reserve, members) >= requiredCount
	}
	return needsReserve(tree.ring, tree.reserve, t.PreparedSetSize) ||
		needsReserve(tree.acceptors[:tree.fastAcceptorCount], tree.acceptors[tree.fastAcceptorCount:], max(t.Quorums.Majority, t.PreparedSetSize))
}

func (t *Topology) getTreeForLinks(rotation int, links roster.Roster, hasSlowDisks bool) *Tree {
	return getCached(&t.trees, cachedTrees,
		func(tree *Tree) bool {
			return tree.rotation == rotation && tree.hasSlowDisks == hasSlowDisks && tree.links.Network == links.Network &&
				slices.Equal(tree.links.Conditions, links.Conditions) && slices.Equal(tree.links.Unlisted, links.Unlisted)
		},
		func() *Tree { return t.buildTree(rotation, links, hasSlowDisks) })
}

// GetLayout returns the layout of slot under members.
func (t *Topology) GetLayout(slot model.Slot, members *roster.Roster) *Layout {
	own, rotation := t.GetTopologyOf(members), int(slot/RotationSlots)
	layout := getCached(&own.layouts, cachedLayouts,
		func(layout *Layout) bool { return layout.Roster.ID == members.ID && layout.rotation == rotation },
		func() *Layout { return own.buildLayout(rotation, members) })
	own.reportLayout(layout)
	return layout
}

// GetRoles returns the rotating roles of slot, given the roster of the slot before it.
func (t *Topology) GetRoles(slot model.Slot, previous *roster.Roster) *Roles {
	own := t.GetTopologyOf(previous)
	roles := getCached(&own.roles, cachedRoles,
		func(roles *Roles) bool { return roles.Slot == slot && roles.Source.Roster.ID == previous.ID },
		func() *Roles {
			own.evictUnusedTrees(slot)
			return own.buildRoles(slot, own.GetLayout(slot-1, previous))
		})
	own.reportLayout(roles.Source)
	return roles
}
