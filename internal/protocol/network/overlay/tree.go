package overlay

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// NoParent is the parent of a head.
const NoParent = -1

// Position is one node of the relay tree. Positions are numbered in preorder, so the subtree of
// index p is the range [p, End). The top positions are the heads. Their occupants rotate in
// every slot, and have a position below a head too, like every controller.
type Position struct {
	Parent, End int
	// Group is the index of the head above the position.
	Group    int
	Children []int
	// Receivers are the children, and the positions that get a copy of the decision from here, in send order.
	Receivers []int
	// Hop is the longest time between the position and its parent.
	Hop time.Duration
	// Arrival is the latest time after the announcement at which the decision arrives without loss.
	Arrival time.Duration
	// AckTime is how long after that the position has all acknowledgements of its subtree. AckTimeout also allows for a poll.
	AckTime, AckTimeout time.Duration
	// OfferDeadline is the offset by which the offers of the subtree arrive if none queues, and OfferLimit the same if every site offers.
	OfferDeadline, OfferLimit time.Duration
	// Lead is how long before the slot's start the occupant's cut-off is.
	Lead time.Duration
	// IsSlow is set for a leaf whose link is far slower than its parent's.
	IsSlow bool
	// IsNarrow, IsLossy and Capacity describe the occupant's link.
	IsNarrow, IsLossy bool
	Capacity          int
	// CanHaveOutages is set if the link declares more loss than the reference link. That loss can come in bursts.
	CanHaveOutages bool
	// CopyUrgency is the lowest urgency of a slot in which the occupant gets its copies of the decision.
	CopyUrgency Urgency
	// HasCopies is unset if it gets none in any slot.
	HasCopies bool
	// hasOptionalCopy is set if IsOptionalCopy holds for lastCopySender, the position that sends the second copy.
	hasOptionalCopy bool
	lastCopySender  int
	// pullFloor is the earliest offset at which the occupant asks its peers for the decision.
	pullFloor time.Duration
	// AckCopies is how often the occupant repeats its acknowledgement, because a poll would take too long.
	AckCopies int
	// IsHub is set for the position of a cell, whose children are its edge sites. IsEdge is set for those.
	IsHub, IsEdge bool
}

// IsHead reports whether the position is at the top.
func (p *Position) IsHead() bool { return p.Parent == NoParent }

// IsLeaf reports whether the position belongs to a controller that relays nothing.
func (p *Position) IsLeaf() bool { return len(p.Children) == 0 && !p.IsHead() }

// countSends returns the position's decisions, verdicts, offer and acknowledgement in one slot.
func (p *Position) countSends() int {
	return max(len(p.Receivers), len(p.Children)) + len(p.Children) + 2
}

// Tree is the relay tree and the schedule for one set of links. It is immutable.
type Tree struct {
	// Positions shares its unchanged elements with the tree of which this one is a patch.
	Positions []*Position
	// Heads holds the position of each head.
	Heads  []int
	Timing Timing
	// Collectors holds the roots of the collection, by group. They are copies of the heads' positions, unless directCollectorCount is set.
	Collectors []Position

	// directCollectorCount is 0 if offers go up the tree. Otherwise every controller offers directly to one of so many collectors.
	directCollectorCount int
	rotation             int
	// links holds the slowdowns for which the tree was built. Its Unlisted is empty unless Topology.needsSlowerLinks holds.
	links        roster.Roster
	hasSlowDisks bool
	occupants    []model.NodeID
	// relays holds the positions with children, other than the heads, in order of arrival.
	relays []int
	// ring holds the candidates for the rotating roles, and reserve those that follow once it is used up.
	ring, reserve []model.NodeID
	// isInReserve is indexed by controller.
	isInReserve []bool
	// isRingIdle is set if the ring is large enough to do without relays.
	isRingIdle bool
	// spares holds the leaves that can replace a relay, best first. The first idleSpareCount are equally fit.
	spares         []model.NodeID
	idleSpareCount int
	// budgets is indexed by controller.
	budgets []int
	// trunkZones holds the zone of each controller if the trunks are narrow, and is nil otherwise.
	trunkZones []int
	// fitSlowLinks holds the controllers that keep their roles despite a slowdown.
	fitSlowLinks roster.Set
	// toleratedDefects cost no role either.
	toleratedDefects roster.Defects
	votePlan
	*cellPlan
	// hubPositions holds the position of each cell.
	hubPositions []int
}

// builder holds the state of one call of buildTree.
type builder struct {
	*Topology
	*Tree
	// cellPlan is that of both.
	*cellPlan
	// paths is indexed by controller. core is the worst path of the ring, and voter the worst that a quorum needs.
	paths []Path
	// lastVoter is the worst that a quorum needs with t acceptors down.
	core, voter, lastVoter Path
	// hasSmallCore is set if the rotating roles can need the acceptors, because relays take up to half of the others.
	hasSmallCore bool
	// hasExclusiveCore keeps the rotating roles from links that are up to a quarter worse than the best.
	hasExclusiveCore bool
	// maxRelayBudget caches getMaxRelayBudget.
	maxRelayBudget int
	// trunkCost caches getTrunkCost.
	trunkCost time.Duration
	// base is set in a shape by its first patch. stale caches listStale.
	base  *patchBase
	stale []int
}

// buildShape returns a builder that has the positions and the ring for links, and no schedule yet.
func (t *Topology) buildShape(rotation int, links roster.Roster) *builder {
	tree := &Tree{rotation: rotation, links: links, budgets: make([]int, t.Cluster.GetSize()), cellPlan: &t.cellPlan}
	b := &builder{Topology: t, Tree: tree, cellPlan: tree.cellPlan, paths: make([]Path, t.Cluster.GetSize())}
	for id := range b.paths {
		b.paths[id] = t.GetPath(model.NodeID(id), links.Network)
		b.budgets[id] = b.paths[id].Budget
	}
	if t.HasNarrowTrunks() {
		b.trunkZones = t.Cluster.Zones
	}
	b.applySlowdowns()
	b.trunkCost = b.getTrunkCost()
	order := b.rankControllers()
	best := b.chooseCandidate(order)
	capable := b.selectCore(order, best.hasExclusiveCore)
	b.directCollectorCount = best.directCollectorCount
	b.numberPositions(best.forest, b.reserveCore(order, capable))
	b.chooseRing(order, capable)
	return b
}

func (b *builder) applySlowdowns() {
	for _, entry := range b.links.Conditions {
		b.paths[entry.ID] = b.GetPath(entry.ID, b.links.GetSlowdown(entry.ID))
	}
}

func (t *Topology) hasManySlowdowns(links *roster.Roster) bool {
	return 3*len(links.Conditions) >= t.Cluster.CountMembers()
}

// getShape leaves out a few slowdowns, which then move only the controllers that have them, so that the other roles stay where they are.
// Many count like declared links, because the rest may be too few for the roles.
func (t *Topology) getShape(rotation int, links roster.Roster) *builder {
	if t.hasManySlowdowns(&links) {
		return t.buildShape(rotation, links)
	}
	return getCached(&t.shapes, cachedShapes,
		func(shape *builder) bool { return shape.rotation == rotation && shape.links.Network == links.Network },
		func() *builder { return t.buildShape(rotation, roster.Roster{Network: links.Network}) })
}

func (t *Topology) buildTree(rotation int, links roster.Roster, hasSlowDisks bool) *Tree {
	if t.isPatched(&links) {
		return t.buildPatch(rotation, links, hasSlowDisks)
	}
	return t.buildCompleteTree(rotation, links, hasSlowDisks).Tree
}

func (t *Topology) buildCompleteTree(rotation int, links roster.Roster, hasSlowDisks bool) *builder {
	// A decision takes the previous roster's tree, so the positions must not depend on who is unlisted.
	unlisted := links.Unlisted
	links.Unlisted = nil
	b := *t.getShape(rotation, links)
	b.Tree, b.paths = new(*b.Tree), slices.Clone(b.paths)
	b.links, b.hasSlowDisks, b.Positions, b.occupants = links, hasSlowDisks, copyStructure(b.Positions), slices.Clone(b.occupants)
	b.applySlowdowns()
	b.findToleratedConditions()
	positions := b.indexPositions(b.occupants)
	b.replaceHubs(b.occupants, positions, &links)
	b.replaceRelays(b.occupants, positions, &links)
	b.placeLeaves()
	if b.links.Unlisted = unlisted; len(unlisted) > 0 {
		b.replaceRing()
	}
	b.rankAcceptors()
	b.planVotes()
	for index := range b.Positions {
		b.Positions[index].Receivers = slices.Clone(b.Positions[index].Children)
	}
	b.deriveTiming(b.addCopies)
	return &b
}

// copyStructure returns new positions with the same parents and children, and no schedule.
func copyStructure(positions []*Position) []*Position {
	copies := allocatePositions(len(positions))
	for index, source := range positions {
		*copies[index] = Position{
			Parent: source.Parent, End: source.End, Group: source.Group, Children: source.Children,
			IsHub: source.IsHub, IsEdge: source.IsEdge,
		}
	}
	return copies
}

// allocatePositions returns count adjacent zero positions.
func allocatePositions(count int) []*Position {
	values, positions := make([]Position, count), make([]*Position, count)
	for index := range values {
		positions[index] = &values[index]
	}
	return positions
}

// findToleratedConditions keeps the roles with controllers that can still fill them, if the budgets of the others have no room for more.
func (b *builder) findToleratedConditions() {
	if !b.core.HasTightBudget() {
		return
	}
	b.toleratedDefects = roster.DefectSlowDisk
	for _, entry := range b.links.Conditions {
		if b.getCost(entry.ID) <= b.core.getCost() && b.paths[entry.ID].Budget >= b.core.Budget {
			b.fitSlowLinks = append(b.fitSlowLinks, entry.ID)
		}
	}
}

// CountRelays returns the number of positions with children, other than the heads.
func (t *Tree) CountRelays() int { return len(t.relays) }

// IsFit reports whether id should get roles under members.
func (t *Tree) IsFit(members *roster.Roster, id model.NodeID) bool {
	condition := members.Conditions.Find(id)
	return members.Lists(id) && condition.Defects&^t.toleratedDefects == 0 && (condition.Slowdown == roster.Slowdown{} || t.fitSlowLinks.Contains(id))
}

// getPathAt returns the path of a position's occupant.
func (b *builder) getPathAt(index int) Path {
	if b.Positions[index].IsHead() {
		return b.core
	}
	return b.paths[b.occupants[index]]
}

// indexPositions returns the position of each controller. That of a removed one is 0, which is a head's.
func (t *Tree) indexPositions(occupants []model.NodeID) []uint16 {
	positions := make([]uint16, len(t.budgets))
	for _, head := range t.Heads {
		for index, end := head+1, t.Positions[head].End; index < end; index++ {
			positions[occupants[index]] = uint16(index)
		}
	}
	return positions
}

// replaceRelays swaps each relay that is neither fit nor a hub with a spare. Each relay has its own
// sequence of spares, so rosters that differ in one controller give nearly the same tree.
func (t *Tree) replaceRelays(occupants []model.NodeID, positions []uint16, members *roster.Roster) {
	t.swapRelaysWithinZones(occupants, positions, members)
	t.swapRelays(occupants, positions, func(id model.NodeID) bool { return t.IsFit(members, id) })
	// Without a fit spare, a slow one must do. An unlisted relay forwards no offer, and both paths of a site can have one.
	t.swapRelays(occupants, positions, members.Lists)
}

// swapRelays replaces each relay for which isAvailable is false, as far as it is true for a spare.
func (t *Tree) swapRelays(occupants []model.NodeID, positions []uint16, isAvailable func(model.NodeID) bool) {
	for rank, index := range t.relays {
		relay, position := occupants[index], t.Positions[index]
		// The first pass skips the spares whose budget is too small for the position.
		datagramCount := position.countSends()
		for attempt := 0; attempt < 2*len(t.spares) && !position.IsHub && !isAvailable(occupants[index]); attempt++ {
			step := attempt % len(t.spares)
			spare := t.spares[step]
			if step < t.idleSpareCount {
				spare = t.spares[(rank*3+step)%t.idleSpareCount]
			}
			if leaf := positions[spare]; t.Positions[leaf].IsLeaf() && isAvailable(spare) && (attempt > step || t.budgets[spare] >= datagramCount) {
				occupants[index], occupants[leaf], positions[spare], positions[relay] = spare, relay, uint16(index), leaf
			}
		}
	}
}
