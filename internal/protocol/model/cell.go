package model

import (
	"fmt"
	"slices"
)

// Limits of a Cell.
const (
	MinCellHubs = 2
	MaxCellHubs = 4
)

// Cell is a set of edge sites that have the same hubs. All members without an edge link are core sites.
type Cell struct {
	// Hubs holds core sites in the order of preference. A core site is the first hub of at most one cell.
	// It can be a further hub of several, and an acceptor too.
	Hubs []NodeID
	// Edges holds ascending IDs.
	Edges []NodeID
}

// IsEdge reports whether id has an edge link. It is false for an ID of a later epoch.
func (c *Cluster) IsEdge(id NodeID) bool { return int(id) < c.GetSize() && c.GetLink(id).IsEdge }

// IsCoreSite reports whether id is a member without an edge link.
func (c *Cluster) IsCoreSite(id NodeID) bool { return !c.IsEdge(id) && c.IsMember(id) }

// CountCoreSites returns the number of members without an edge link.
func (c *Cluster) CountCoreSites() (coreCount int) {
	for id := range NodeID(c.GetSize()) {
		if c.IsCoreSite(id) {
			coreCount++
		}
	}
	return coreCount
}

// GetMaxCellCount returns the number of cells for which MaxFaults failures leave a core site each.
func (c *Cluster) GetMaxCellCount() int { return c.CountCoreSites() - c.MaxFaults }

// FindCell returns the cell of edge, or nil if that is no edge site. It searches all cells.
func (c *Cluster) FindCell(edge NodeID) *Cell {
	for index := range c.Cells {
		if _, isFound := slices.BinarySearch(c.Cells[index].Edges, edge); isFound {
			return &c.Cells[index]
		}
	}
	return nil
}

func (c *Cluster) validateCells() error {
	coreCount, acceptorCount := c.CountCoreSites(), GetCommitteeSize(c.CountMembers(), c.MaxFaults)
	if coreCount < acceptorCount {
		return fmt.Errorf("max_faults=%d needs %d core sites as acceptors, but only %d controllers have a link with "+
			"edge=false: lower max_faults, or add core sites", c.MaxFaults, acceptorCount, coreCount)
	}
	if index := slices.IndexFunc(c.Committee, c.IsEdge); index >= 0 {
		return fmt.Errorf("committee has id=%d, expected a controller whose link has edge=false", c.Committee[index])
	}
	if len(c.Cells) > c.GetMaxCellCount() {
		return fmt.Errorf("cells has %d entries, expected at most %d: the %d core sites less max_faults=%d",
			len(c.Cells), c.GetMaxCellCount(), coreCount, c.MaxFaults)
	}
	isAssigned := make([]bool, c.GetSize())
	for index := range c.Cells {
		if err := c.validateCell(&c.Cells[index], isAssigned); err != nil {
			return fmt.Errorf("cells[%d]: %w", index, err)
		}
	}
	for id := range NodeID(c.GetSize()) {
		if c.IsEdge(id) && c.IsMember(id) && !isAssigned[id] {
			return fmt.Errorf("controllers[%d] has an edge link, but is in no cell", id)
		}
	}
	return nil
}

// validateCell marks the first hub and the edge sites of cell in isAssigned, which is indexed by ID.
func (c *Cluster) validateCell(cell *Cell, isAssigned []bool) error {
	if err := checkRange("the number of hubs", len(cell.Hubs), MinCellHubs, MaxCellHubs); err != nil {
		return err
	}
	if err := checkRange("the number of edges", len(cell.Edges), 1, MaxControllers); err != nil {
		return err
	}
	for index, id := range cell.Hubs {
		if !c.IsCoreSite(id) || slices.Contains(cell.Hubs[:index], id) {
			return fmt.Errorf("hubs has id=%d, expected distinct members whose link has edge=false", id)
		}
	}
	if isAssigned[cell.Hubs[0]] {
		return fmt.Errorf("hubs begins with id=%d, which is the first hub of another cell", cell.Hubs[0])
	}
	isAssigned[cell.Hubs[0]] = true
	for index, id := range cell.Edges {
		switch {
		case !c.IsEdge(id) || !c.IsMember(id):
			return fmt.Errorf("edges has id=%d, expected a member whose link has edge=true", id)
		case isAssigned[id]:
			return fmt.Errorf("edges has id=%d, which is in a cell already", id)
		case index > 0 && id < cell.Edges[index-1]:
			return fmt.Errorf("edges has id=%d after id=%d, expected ascending ids", id, cell.Edges[index-1])
		}
		isAssigned[id] = true
	}
	return nil
}
