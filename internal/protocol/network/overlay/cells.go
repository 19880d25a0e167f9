package overlay

import (
	"cmp"
	"iter"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// A cell is a relay position whose children are its edge sites. The occupant of that position is the cell's active hub.
// A core site is the active hub of at most one cell, and can be the standby hub of several. Both hubs are a function of
// the configuration and the roster. See journal/cells.md.

// NoCell is the cell index of a core site.
const NoCell = -1

// cellPlan is the part of a Topology that concerns the cells. It is immutable.
type cellPlan struct {
	cells []model.Cell
	// cellIndexes and isConfiguredHub are indexed by controller, and are nil without cells.
	cellIndexes     []int16
	isConfiguredHub []bool
	// fallbackTiers partitions the core sites by their fitness to replace a hub, best first.
	fallbackTiers [][]model.NodeID
	// coreSiteCount is the number of members that are no edge sites, and maxCellSize the size of the largest cell.
	coreSiteCount, maxCellSize int
}

// indexCells sets t.cellPlan, except for the result of rankFallbacks.
func (t *Topology) indexCells() {
	t.cells, t.coreSiteCount = t.Cluster.Cells, t.Cluster.CountMembers()
	if len(t.cells) == 0 {
		return
	}
	t.cellIndexes = slices.Repeat([]int16{NoCell}, t.Cluster.GetSize())
	t.isConfiguredHub = make([]bool, t.Cluster.GetSize())
	for index, cell := range t.cells {
		for _, id := range cell.Edges {
			t.cellIndexes[id] = int16(index)
		}
		for _, id := range cell.Hubs {
			t.isConfiguredHub[id] = true
		}
		t.coreSiteCount, t.maxCellSize = t.coreSiteCount-len(cell.Edges), max(t.maxCellSize, len(cell.Edges))
	}
}

// rankFallbacks sets t.fallbackTiers. The sites whose links are as good as the worst hub's come first, and among them
// those without another duty. The others follow in descending order of their budgets.
func (t *Topology) rankFallbacks() {
	if len(t.cells) == 0 {
		return
	}
	worstHub := t.getDeclaredPath(t.cells[0].Hubs[0])
	for _, cell := range t.cells {
		for _, id := range cell.Hubs {
			worstHub = worstHub.getWorst(t.getDeclaredPath(id))
		}
	}
	getTier := func(id model.NodeID) int {
		const idleTier, busyTier, slowTier = 0, 1, 2
		path := t.getDeclaredPath(id)
		switch {
		case path.Budget < worstHub.Budget || path.getCost() > worstHub.getCost():
			return slowTier + max(0, worstHub.Budget-path.Budget)
		case t.isAcceptor[id] || t.isConfiguredHub[id]:
			return busyTier
		default:
			return idleTier
		}
	}
	ids := slices.Concat(t.nonAcceptors, t.Committee)
	slices.SortStableFunc(ids, func(first, second model.NodeID) int {
		return cmp.Compare(getTier(first), getTier(second))
	})
	first := 0
	for end := 1; end <= len(ids); end++ {
		if end == len(ids) || getTier(ids[end]) != getTier(ids[first]) {
			t.fallbackTiers, first = append(t.fallbackTiers, ids[first:end]), end
		}
	}
}

func (t *Topology) getDeclaredPath(id model.NodeID) Path { return t.GetPath(id, roster.Slowdown{}) }

// GetCellIndex returns the index in model.Cluster.Cells of the cell of id, or NoCell.
func (p *cellPlan) GetCellIndex(id model.NodeID) int {
	if int(id) >= len(p.cellIndexes) {
		return NoCell
	}
	return int(p.cellIndexes[id])
}

// IsEdge reports whether id is a member of a cell.
func (p *cellPlan) IsEdge(id model.NodeID) bool { return p.GetCellIndex(id) != NoCell }

// GetMaxCellSize returns the number of edge sites in the largest cell, or 0.
func (p *cellPlan) GetMaxCellSize() int { return p.maxCellSize }

// CountCoreSites returns the number of members that are no edge sites.
func (p *cellPlan) CountCoreSites() int { return p.coreSiteCount }

// IsConfiguredHub reports whether the configuration names id as a hub of any cell.
func (p *cellPlan) IsConfiguredHub(id model.NodeID) bool {
	return int(id) < len(p.isConfiguredHub) && p.isConfiguredHub[id]
}

// WalkHubCandidates yields each core site once, in the order in which they become hubs of the cell at cellIndex: the
// configured hubs, and then the fallbacks. Each cell starts at another offset of a tier, so that few cells compete.
func (p *cellPlan) WalkHubCandidates(cellIndex int) iter.Seq[model.NodeID] {
	return func(yield func(model.NodeID) bool) {
		configured := p.cells[cellIndex].Hubs
		for _, id := range configured {
			if !yield(id) {
				return
			}
		}
		for _, tier := range p.fallbackTiers {
			start := cellIndex * len(tier) / len(p.cells)
			for step := range tier {
				id := tier[(start+step)%len(tier)]
				if !slices.Contains(configured, id) && !yield(id) {
					return
				}
			}
		}
	}
}

// findHub returns the best candidate for the cell at cellIndex for which isFree holds: a configured hub that is fit,
// or else the first candidate that members lists.
func (t *Tree) findHub(cellIndex int, members *roster.Roster, isFree func(model.NodeID) bool) (model.NodeID, bool) {
	for _, id := range t.cells[cellIndex].Hubs {
		if isFree(id) && t.IsFit(members, id) {
			return id, true
		}
	}
	for id := range t.WalkHubCandidates(cellIndex) {
		if isFree(id) && members.Lists(id) {
			return id, true
		}
	}
	return 0, false
}

// replaceHubs swaps the occupant of each cell's position with the cell's active hub under members. A first hub that is
// fit keeps its cell, so that no failure moves the hub of another cell.
func (t *Tree) replaceHubs(occupants []model.NodeID, positions []uint16, members *roster.Roster) {
	isActive := make(map[model.NodeID]bool, len(t.cells))
	activate := func(cellIndex int, hub model.NodeID) {
		index, other := t.hubPositions[cellIndex], positions[hub]
		displaced := occupants[index]
		occupants[other], positions[displaced] = displaced, other
		occupants[index], positions[hub], isActive[hub] = hub, uint16(index), true
	}
	var vacantCells []int
	for cellIndex, cell := range t.cells {
		if t.IsFit(members, cell.Hubs[0]) {
			activate(cellIndex, cell.Hubs[0])
		} else {
			vacantCells = append(vacantCells, cellIndex)
		}
	}
	for _, cellIndex := range vacantCells {
		if hub, isFound := t.findHub(cellIndex, members, func(id model.NodeID) bool { return !isActive[id] }); isFound {
			activate(cellIndex, hub)
		}
	}
}

// chooseStandbyHubs sets l.standbyHubs. A cell's standby is the site that would replace its active hub.
// If all listed core sites are active hubs, it is one of those, which still answers pulls.
func (l *Layout) chooseStandbyHubs() {
	isInactive := func(id model.NodeID) bool { return !l.GetPosition(id).IsHub }
	for cellIndex, index := range l.hubPositions {
		isOther := func(id model.NodeID) bool { return id != l.occupants[index] }
		standby, isFound := l.findHub(cellIndex, l.Roster, isInactive)
		if !isFound {
			standby, isFound = l.findHub(cellIndex, l.Roster, isOther)
		}
		if configured := l.cells[cellIndex].Hubs; !isFound {
			standby = configured[slices.IndexFunc(configured, isOther)]
		}
		l.standbyHubs = append(l.standbyHubs, standby)
	}
}

// GetCellHubs returns the hubs of the cell at cellIndex.
func (l *Layout) GetCellHubs(cellIndex int) (active, standby model.NodeID) {
	return l.occupants[l.hubPositions[cellIndex]], l.standbyHubs[cellIndex]
}

// GetHubs returns the hubs of edge, for which l.IsEdge must hold.
func (l *Layout) GetHubs(edge model.NodeID) (active, standby model.NodeID) {
	return l.GetCellHubs(l.GetCellIndex(edge))
}

// ListStandbyPositions returns the position of each cell of which id is the standby hub.
func (l *Layout) ListStandbyPositions(id model.NodeID) (indexes []int) {
	for cellIndex, standby := range l.standbyHubs {
		if standby == id {
			indexes = append(indexes, l.hubPositions[cellIndex])
		}
	}
	return indexes
}

// CountStandbyEdges returns the number of edge sites of which id is the standby hub.
func (l *Layout) CountStandbyEdges(id model.NodeID) (edgeCount int) {
	for _, index := range l.ListStandbyPositions(id) {
		edgeCount += len(l.Positions[index].Children)
	}
	return edgeCount
}
