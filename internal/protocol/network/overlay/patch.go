package overlay

import (
	"cmp"
	"iter"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// Every controller needs the tree of a new slowdown at once, between receiving the decision and forwarding it. In a large
// cluster, that tree is therefore a patch of the one without slowdowns: the slow links swap positions with early leaves, and the
// schedule is derived again only above those positions. A small delay of all links moves no position.
// See journal/tree-patches.md.

const (
	// minPatchedMembers is the size from which a complete tree takes about 2 ms on a server core.
	minPatchedMembers = 2000
	// membersPerPatchedLink bounds the slowdowns of a patch. With more, it would derive most of the tree again.
	membersPerPatchedLink = 20
	// minBaseDelay is the least delay of all links, in roster.DelayUnit, for which a flatter shape can be faster.
	minBaseDelay = 8
)

// patchBase is the tree of a shape without slowdowns, with the indexes that its patches need.
type patchBase struct {
	*Tree
	voter     Path
	positions []uint16
	// hasCopies is indexed by position.
	hasCopies []bool
	// relaysByDepth holds the heads, and the relays of each level below them.
	relaysByDepth map[int][]int
	backupCounts  *backupCounts
	// earlyLeaves holds the first leaves of each link, in order of arrival.
	earlyLeaves map[Path][]int
	// extremes holds the positions that determine the maxima of Timing.
	extremes []int
	// delayed is nil, or the base for the last delay of all links that was added to this one.
	delayed *patchBase
}

// isPatched reports whether the tree for links is a patchBase or a patch of one.
func (t *Topology) isPatched(links *roster.Roster) bool {
	memberCount := t.Cluster.CountMembers()
	return memberCount >= minPatchedMembers && membersPerPatchedLink*len(links.Conditions) <= memberCount && len(links.Unlisted) == 0
}

// getShapeLinks returns the links of the shape from which the tree for links is derived. A delay of all
// links is rounded down to a power of two, or to 0 below minBaseDelay. The patch adds the remainder to the times.
func getShapeLinks(links *roster.Roster) roster.Roster {
	network := roster.Slowdown{Serialization: links.Network.Serialization}
	if delay := links.Network.Delay; delay >= minBaseDelay {
		network.Delay = 1 << (bits.Len16(delay) - 1)
	}
	return roster.Roster{Network: network}
}

// listStale returns the positions whose schedule the builder derives, in ascending order. With each, it holds its parent.
func (b *builder) listStale() []int {
	if b.stale == nil {
		b.stale = make([]int, len(b.Positions))
		for index := range b.stale {
			b.stale[index] = index
		}
	}
	return b.stale
}

// walkToHead yields index and its ancestors.
func (t *Tree) walkToHead(index int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for next := index; next != NoParent && yield(next); next = t.Positions[next].Parent {
		}
	}
}

func (t *Tree) getDepth(index int) int { return len(slices.Collect(t.walkToHead(index))) - 1 }

func newPatchBase(b *builder) *patchBase {
	base := &patchBase{
		Tree: b.Tree, voter: b.voter, positions: b.indexPositions(b.occupants), extremes: b.findExtremes(), earlyLeaves: b.findEarlyLeaves(),
		hasCopies: make([]bool, len(b.Positions)), relaysByDepth: map[int][]int{}, backupCounts: b.countBackupOffers(),
	}
	for index := range b.Positions {
		position := b.Positions[index]
		// The patches share the list until they insert into it.
		position.Receivers = slices.Clip(position.Receivers)
		for _, receiver := range position.Receivers {
			base.hasCopies[receiver] = base.hasCopies[receiver] || b.Positions[receiver].Parent != index
		}
		if !position.IsLeaf() && !position.IsHub {
			depth := b.getDepth(index)
			base.relaysByDepth[depth] = append(base.relaysByDepth[depth], index)
		}
	}
	return base
}

func (b *builder) findEarlyLeaves() map[Path][]int {
	leavesByPath := map[Path][]int{}
	leaves := slices.DeleteFunc(slices.Clone(b.listStale()), func(index int) bool { return !b.Positions[index].IsLeaf() || b.Positions[index].IsEdge })
	for _, index := range sortByDuration(leaves, func(index int) time.Duration { return b.Positions[index].Arrival }) {
		if early := leavesByPath[b.getPathAt(index)]; len(early) <= len(b.Positions)/membersPerPatchedLink {
			leavesByPath[b.getPathAt(index)] = append(early, index)
		}
	}
	return leavesByPath
}

// findExtremes returns the latest position of each kind, and enough long links to exceed maxUnrepairedLossPercent.
func (b *builder) findExtremes() (extremes []int) {
	type kind struct {
		path           Path
		hop, pullFloor time.Duration
		ackCopies      int
		isSlow         bool
	}
	latest, longLinkLossPercent := map[kind]int{}, 0.0
	for index := range b.Positions {
		position := b.Positions[index]
		key := kind{b.getPathAt(index), position.Hop, position.pullFloor, position.AckCopies, position.IsSlow}
		if other, found := latest[key]; !found || position.Arrival > b.Positions[other].Arrival {
			latest[key] = index
		}
		if position.AckCopies > 0 && key.path.LossPercent > 0 && longLinkLossPercent <= maxUnrepairedLossPercent {
			extremes, longLinkLossPercent = append(extremes, index), longLinkLossPercent+key.path.LossPercent
		}
	}
	return append(extremes, slices.Sorted(maps.Values(latest))...)
}

// buildPatch requires isPatched.
func (t *Topology) buildPatch(rotation int, links roster.Roster, hasSlowDisks bool) *Tree {
	shape := t.getShape(rotation, getShapeLinks(&links))
	base := shape.getPatchBase(links.Network)
	if len(links.Conditions) == 0 && !hasSlowDisks {
		return base.Tree
	}
	return shape.applyPatch(base, links, hasSlowDisks).Tree
}

// getPatchBase returns the base of the shape b for a slowdown of all links by network.
func (b *builder) getPatchBase(network roster.Slowdown) *patchBase {
	if b.base == nil {
		b.base = newPatchBase(b.buildCompleteTree(b.rotation, b.links, false))
		b.Positions = b.base.Positions
	}
	if network == b.links.Network {
		return b.base
	}
	if b.base.delayed == nil || b.base.delayed.links.Network != network {
		patch, delayed := b.applyPatch(b.base, roster.Roster{Network: network}, false), *b.base
		delayed.Tree, delayed.voter, delayed.delayed = patch.Tree, patch.voter, nil
		b.base.delayed = &delayed
	}
	return b.base.delayed
}

// applyPatch derives the tree for links from base, which belongs to the shape b.
func (b builder) applyPatch(base *patchBase, links roster.Roster, hasSlowDisks bool) *builder {
	shape := b.Tree
	b.base, b.Tree = base, new(*base.Tree)
	b.links, b.hasSlowDisks, b.Timing, b.votePlan = links, hasSlowDisks, shape.Timing, shape.votePlan
	b.Positions, b.occupants = slices.Clone(b.Positions), slices.Clone(b.occupants)
	// The paths are those of the shape, because a copy would take longer than the patch.
	b.delayAllPaths(b.getAddedDelay())
	b.applySlowdowns()
	defer b.revertSlowdowns()
	b.findToleratedConditions()
	leaves := b.markChangedPositions()
	b.rankAcceptors()
	// The acknowledgement of an acceptor depends on the slowest link of the quorum.
	if b.planVotes(); b.voter != b.base.voter {
		b.markAcceptorsStale()
	}
	b.deriveTiming(func() { b.addLeafCopies(leaves) })
	return &b
}

// getAddedDelay returns the delay of all links for which the shape does not allow.
func (b *builder) getAddedDelay() time.Duration {
	return time.Duration(b.links.Network.Delay-getShapeLinks(&b.links).Network.Delay) * roster.DelayUnit
}

func (b *builder) delayAllPaths(delay time.Duration) {
	if delay == 0 {
		return
	}
	for id := range b.paths {
		b.paths[id].Delay += delay
	}
	if b.core.Delay += delay; b.trunkCost > 0 {
		b.trunkCost += delay
	}
}

func (b *builder) revertSlowdowns() {
	for _, entry := range b.links.Conditions {
		b.paths[entry.ID] = b.GetPath(entry.ID, b.links.Network)
	}
	b.delayAllPaths(-b.getAddedDelay())
}

// markStale adds indexes and their ancestors to listStale. It makes those positions and their children writable.
func (b *builder) markStale(indexes []int) {
	for _, index := range indexes {
		b.stale = slices.AppendSeq(b.stale, b.walkToHead(index))
	}
	slices.Sort(b.stale)
	b.stale = slices.Compact(b.stale)
	b.unsharePositions(b.stale)
	for _, index := range b.stale {
		b.unsharePositions(b.Positions[index].Children)
	}
}

// unsharePositions replaces each position at indexes that belongs to the base with a copy.
func (b *builder) unsharePositions(indexes []int) {
	for _, index := range indexes {
		if b.Positions[index] == b.base.Positions[index] {
			b.Positions[index] = new(*b.Positions[index])
		}
	}
}

// markAcceptorsStale follows markChangedPositions, which has marked both positions of each swap.
func (b *builder) markAcceptorsStale() {
	indexes := make([]int, len(b.Committee))
	for rank, id := range b.Committee {
		indexes[rank] = int(b.base.positions[id])
	}
	b.markStale(indexes)
}

// markChangedPositions replaces the slow relays, and returns the leaves whose links differ from those of the base.
func (b *builder) markChangedPositions() (leaves []int) {
	positions, changed := slices.Clone(b.base.positions), slices.Concat(b.base.extremes, b.Heads)
	// A delay of all links changes only those times of a leaf that its parent derives.
	if b.links.Network != b.base.links.Network {
		changed = append(changed, b.relays...)
	}
	b.replaceHubs(b.occupants, positions, &b.links)
	b.replaceRelays(b.occupants, positions, &b.links)
	var edges []int
	var ids []model.NodeID
	for _, entry := range b.links.Conditions {
		former, index := int(b.base.positions[entry.ID]), int(positions[entry.ID])
		changed = append(append(changed, former, index), b.Positions[former].Children...)
		if b.Positions[index].IsEdge {
			edges = append(edges, index)
		} else if b.Positions[index].IsLeaf() {
			ids = append(ids, entry.ID)
		}
	}
	leaves = append(b.moveToEarlyLeaves(ids, positions), edges...)
	b.markStale(append(changed, leaves...))
	return leaves
}

// moveToEarlyLeaves is placeLeaves for ids, and returns their new positions. Each swaps with a leaf that has
// the link for which the base has timed its position.
func (b *builder) moveToEarlyLeaves(ids []model.NodeID, positions []uint16) (leaves []int) {
	slices.SortStableFunc(ids, func(first, second model.NodeID) int { return cmp.Compare(b.getCost(second), b.getCost(first)) })
	takenCounts := map[Path]int{}
	for _, id := range ids {
		from := positions[id]
		path := b.GetPath(b.base.occupants[from], getShapeLinks(&b.links).Network)
		to := b.base.earlyLeaves[path][takenCounts[path]]
		takenCounts[path]++
		displaced := b.occupants[to]
		b.occupants[from], b.occupants[to], positions[displaced], positions[id] = displaced, id, from, uint16(to)
		leaves = append(leaves, to)
	}
	return leaves
}

// addLeafCopies is addCopies for those of leaves that have no copies in the base. The new copies delay no other receiver.
func (b *builder) addLeafCopies(leaves []int) {
	requestsByDepth := map[int][]copyRequest{}
	for _, index := range leaves {
		if count := b.applyCopyPlan(index); !b.base.hasCopies[index] && !b.Positions[index].IsEdge {
			depth, request := b.getDepth(index)-1, copyRequest{index, new(uint64(1) << b.Positions[index].Group)}
			requestsByDepth[depth] = append(requestsByDepth[depth], slices.Repeat([]copyRequest{request}, count)...)
		}
	}
	for depth := range len(b.base.relaysByDepth) {
		relays := b.base.relaysByDepth[depth]
		b.unsharePositions(relays)
		b.assignCopies(requestsByDepth[depth], relays, false)
		b.markStale(slices.DeleteFunc(slices.Clone(relays), func(index int) bool {
			return len(b.Positions[index].Receivers) == len(b.base.Positions[index].Receivers)
		}))
	}
}
