package hubs

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

const (
	// preferredCellSize is what a gateway's CPU carries. It is exceeded only if the core is too small for more cells.
	preferredCellSize = 64
	// maxFastLatency is the largest delay plus jitter of a link that counts as fast.
	maxFastLatency = 15 * time.Millisecond
)

// isSlow separates the links that must not share a cell, because a cell is timed by its slowest link.
// It also marks the links that are a last resort for a hub.
func isSlow(link model.Link) bool { return link.IsMetered || link.Delay+link.Jitter > maxFastLatency }

// AssignCells returns the cells of cluster, or nil if it has no edge site. It changes cluster.Cells, which can be
// empty or stem from an earlier configuration, as little as possible: it drops the entries that the members and their
// links no longer allow, adds each new edge site to a cell, and fills the vacant hub positions. It does not write to
// cluster. If the core cannot carry the edge sites, the result fails CheckCapacity.
func AssignCells(cluster *model.Cluster) []model.Cell {
	var coreSites, edges []model.NodeID
	for _, id := range cluster.ListMembers() {
		if cluster.IsEdge(id) {
			edges = append(edges, id)
		} else {
			coreSites = append(coreSites, id)
		}
	}
	maxCellCount := cluster.GetMaxCellCount()
	if len(edges) == 0 || len(coreSites) < model.MinCellHubs || maxCellCount < 1 || cluster.MaxFaults < 0 {
		return nil
	}
	// The committee is known only if the core can hold it.
	var committee []model.NodeID
	if len(coreSites) >= model.GetCommitteeSize(cluster.CountMembers(), cluster.MaxFaults) {
		committee = membership.GetCommittee(cluster)
	}
	var best *assignment
	// Large cells keep the tree small. Smaller ones fit hubs with less capacity.
	for cellSize := preferredCellSize; cellSize > 0; cellSize = cellSize * 7 / 8 {
		attempt := &assignment{cluster: cluster, coreSites: coreSites, committee: committee, maxCellCount: maxCellCount}
		attempt.copyCells()
		attempt.addCells(attempt.fillCells(edges), cellSize)
		attempt.addHubs()
		if best == nil || attempt.sumOverloads() < best.sumOverloads() {
			best = attempt
		}
		if best.sumOverloads() == 0 {
			break
		}
	}
	return best.cells
}

// assignment is one attempt of AssignCells.
type assignment struct {
	cluster              *model.Cluster
	coreSites, committee []model.NodeID
	maxCellCount         int
	// A hub position of cells is vacantHub until addHubs fills it.
	cells []model.Cell
	// isAssigned marks the edge sites of cells and their first hubs. It and loads are indexed by ID.
	isAssigned []bool
	loads      []Load
	// zoneHubCounts holds the number of hub positions in each zone.
	zoneHubCounts map[int]int
}

// vacantHub is no controller's ID.
const vacantHub = model.NodeID(model.MaxControllers)

func listVacantHubs(count int) []model.NodeID { return slices.Repeat([]model.NodeID{vacantHub}, count) }

// copyCells copies the valid entries of cluster.Cells.
func (a *assignment) copyCells() {
	a.isAssigned = make([]bool, a.cluster.GetSize())
	for _, previous := range a.cluster.Cells {
		edges := slices.DeleteFunc(slices.Clone(previous.Edges), func(id model.NodeID) bool {
			return !a.cluster.IsEdge(id) || !a.cluster.IsMember(id)
		})
		if len(edges) == 0 || len(a.cells) == a.maxCellCount {
			continue
		}
		for _, id := range edges {
			a.isAssigned[id] = true
		}
		hubs := append(slices.Clone(previous.Hubs), listVacantHubs(max(0, model.MinCellHubs-len(previous.Hubs)))...)
		for rank, id := range hubs {
			if !a.cluster.IsCoreSite(id) {
				hubs[rank] = vacantHub
			} else if rank == 0 {
				a.isAssigned[id] = true
			}
		}
		a.cells = append(a.cells, model.Cell{Hubs: hubs[:min(len(hubs), len(a.coreSites))], Edges: edges})
	}
	a.updateLoads()
}

func (a *assignment) updateLoads() {
	a.loads, a.zoneHubCounts = make([]Load, a.cluster.GetSize()), map[int]int{}
	for _, cell := range a.cells {
		for _, hub := range cell.Hubs {
			if hub != vacantHub {
				a.addLoad(hub, len(cell.Edges))
			}
		}
	}
}

func (a *assignment) addLoad(hub model.NodeID, edgeCount int) {
	a.loads[hub] = a.loads[hub].addCell(edgeCount)
	a.zoneHubCounts[a.cluster.Zones[hub]]++
}

// getOverload returns by how many datagrams per slot load exceeds the link of hub.
func (a *assignment) getOverload(hub model.NodeID, load Load) int {
	return max(0, load.GetDatagrams()-a.cluster.GetLink(hub).GetCapacity())
}

func (a *assignment) sumOverloads() (datagramCount int) {
	for _, id := range a.coreSites {
		datagramCount += a.getOverload(id, a.loads[id])
	}
	return datagramCount
}

// hasRoom reports whether the hubs of cell can carry another edge site.
func (a *assignment) hasRoom(cell *model.Cell) bool {
	return !slices.ContainsFunc(cell.Hubs, func(hub model.NodeID) bool {
		return hub != vacantHub && a.loads[hub].GetDatagrams()+activeDatagrams > a.cluster.GetLink(hub).GetCapacity()
	})
}

// fillCells adds each unassigned one of edges to a cell that has room and a similar edge site, and returns the rest.
// If there can be no further cell, it adds them all.
func (a *assignment) fillCells(edges []model.NodeID) (unassigned []model.NodeID) {
	for _, edge := range edges {
		if a.isAssigned[edge] {
			continue
		}
		isSimilar := func(other model.NodeID) bool { return a.compareEdges(edge, other) == 0 }
		index := slices.IndexFunc(a.cells, func(cell model.Cell) bool {
			return len(cell.Edges) < preferredCellSize && a.hasRoom(&cell) && slices.ContainsFunc(cell.Edges, isSimilar)
		})
		if index < 0 && len(a.cells) < a.maxCellCount {
			unassigned = append(unassigned, edge)
			continue
		}
		if index < 0 {
			index = a.findLeastLoadedCell()
		}
		cell := &a.cells[index]
		cell.Edges = slices.Sorted(slices.Values(append(cell.Edges, edge)))
		a.updateLoads()
	}
	return unassigned
}

func (a *assignment) findLeastLoadedCell() (best int) {
	for index := range a.cells {
		cell, bestCell := &a.cells[index], &a.cells[best]
		roomOrder := convertToInt(a.hasRoom(bestCell)) - convertToInt(a.hasRoom(cell))
		if cmp.Or(roomOrder, len(cell.Edges)-len(bestCell.Edges)) < 0 {
			best = index
		}
	}
	return best
}

func convertToInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (a *assignment) compareLinks(first, second model.NodeID) int {
	return convertToInt(isSlow(a.cluster.GetLink(first))) - convertToInt(isSlow(a.cluster.GetLink(second)))
}

// compareEdges orders by the class of the link, and then by zone.
func (a *assignment) compareEdges(first, second model.NodeID) int {
	return cmp.Or(a.compareLinks(first, second), cmp.Compare(a.cluster.Zones[first], a.cluster.Zones[second]))
}

// splitEvenly returns partCount cells without hubs.
func splitEvenly(edges []model.NodeID, partCount int) (cells []model.Cell) {
	for index := range partCount {
		part := edges[index*len(edges)/partCount : (index+1)*len(edges)/partCount]
		cells = append(cells, model.Cell{
			Hubs: listVacantHubs(model.MinCellHubs), Edges: slices.Sorted(slices.Values(part)),
		})
	}
	return cells
}

// addCells divides edges into new cells of up to cellSize, or into as many as the core allows. A cell spans zones only
// if they have few edge sites, so that its traffic stays off the trunks, and the loss of a zone affects few others.
func (a *assignment) addCells(edges []model.NodeID, cellSize int) {
	slices.SortStableFunc(edges, a.compareEdges)
	var added []model.Cell
	for rest := edges; len(rest) > 0; {
		groupSize := 1
		for groupSize < len(rest) && a.compareLinks(rest[0], rest[groupSize]) == 0 &&
			(groupSize < cellSize/4 || a.compareEdges(rest[groupSize-1], rest[groupSize]) == 0) {
			groupSize++
		}
		added, rest = append(added, splitEvenly(rest[:groupSize], (groupSize+cellSize-1)/cellSize)...), rest[groupSize:]
	}
	if limit := a.maxCellCount - len(a.cells); len(added) > limit {
		added = splitEvenly(edges, limit)
	}
	a.cells = append(a.cells, added...)
}

// addHubs fills the first position of all cells before the second, so that the first hubs get the cells' own zones.
func (a *assignment) addHubs() {
	for rank := range model.MaxCellHubs {
		for index := range a.cells {
			cell := &a.cells[index]
			if rank >= len(cell.Hubs) || cell.Hubs[rank] != vacantHub {
				continue
			}
			hub := a.selectHub(cell, rank == 0)
			// A core with as many cells as sites can leave only a further hub of the cell for its first position.
			if otherRank := slices.Index(cell.Hubs, hub); otherRank >= 0 {
				cell.Hubs[otherRank] = vacantHub
			} else {
				a.addLoad(hub, len(cell.Edges))
			}
			cell.Hubs[rank], a.isAssigned[hub] = hub, a.isAssigned[hub] || rank == 0
		}
	}
}

// selectHub returns the best core site for a vacant position of cell.
func (a *assignment) selectHub(cell *model.Cell, isFirst bool) model.NodeID {
	zones, edgeCount := a.cluster.Zones, len(cell.Edges)
	getPenalties := func(id model.NodeID) [9]int {
		sharesZone := slices.ContainsFunc(
			cell.Hubs,
			func(hub model.NodeID) bool { return a.cluster.AreInSameZone(hub, id) },
		)
		return [...]int{
			convertToInt(isFirst && a.isAssigned[id])*2 + convertToInt(slices.Contains(cell.Hubs, id)),
			a.getOverload(id, a.loads[id].addCell(edgeCount)),
			convertToInt(isSlow(a.cluster.GetLink(id))),
			convertToInt(sharesZone),
			a.loads[id].CellCount,
			convertToInt(isFirst && zones[id] != zones[cell.Edges[edgeCount/2]]),
			convertToInt(slices.Contains(a.committee, id)),
			a.zoneHubCounts[zones[id]],
			-a.cluster.GetLink(id).GetCapacity(),
		}
	}
	best, bestPenalties := a.coreSites[0], getPenalties(a.coreSites[0])
	for _, id := range a.coreSites[1:] {
		if penalties := getPenalties(id); slices.Compare(penalties[:], bestPenalties[:]) < 0 {
			best, bestPenalties = id, penalties
		}
	}
	return best
}
