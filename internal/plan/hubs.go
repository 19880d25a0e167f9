package plan

import (
	"cmp"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/hubs"
)

// Hub is the load of one configured hub.
type Hub struct {
	ID   model.NodeID `json:"id"`
	Name string       `json:"name,omitempty"`
	// CellCount and EdgeCount include the cells of which it is a standby.
	CellCount int `json:"cells"`
	EdgeCount int `json:"edges"`
	// NeededDatagrams and CapacityDatagrams are per slot and direction.
	NeededDatagrams   int `json:"needed_per_slot"`
	CapacityDatagrams int `json:"capacity_per_slot"`
}

// Site identifies a controller in the cluster file, whose IDs can have gaps.
type Site struct {
	ID   model.NodeID
	Name string
}

// listHubs returns the hubs of cluster, the one with the least spare capacity first. sites is Options.Sites.
func listHubs(cluster *model.Cluster, sites []Site) (result []Hub) {
	for index, load := range hubs.ListLoads(cluster) {
		if load.CellCount == 0 {
			continue
		}
		site := Site{ID: model.NodeID(index)}
		capacity := cluster.GetLink(site.ID).GetCapacity()
		if index < len(sites) {
			site = sites[index]
		}
		result = append(result, Hub{site.ID, site.Name, load.CellCount, load.EdgeCount, load.GetDatagrams(), capacity})
	}
	slices.SortStableFunc(result, func(a, b Hub) int {
		return cmp.Compare(a.CapacityDatagrams-a.NeededDatagrams, b.CapacityDatagrams-b.NeededDatagrams)
	})
	return result
}

// checkHubs adds a finding and returns false if a hub cannot carry its edge sites.
func (p *Plan) checkHubs() bool {
	if len(p.Hubs) == 0 || p.Hubs[0].NeededDatagrams <= p.Hubs[0].CapacityDatagrams {
		return true
	}
	hub := p.Hubs[0]
	p.addFinding(FindingHubOverloaded, "Hub %d cannot carry its %d edge sites: they need %d datagrams per slot, "+
		"and its link carries %d. Declare faster links for the hubs, or add core sites.",
		hub.ID, hub.EdgeCount, hub.NeededDatagrams, hub.CapacityDatagrams)
	return false
}

func (p *Plan) printHubs(table textTable) {
	const maxHubCount = 16
	if len(p.Hubs) == 0 {
		return
	}
	table.printLine("\nHubs\tCells\tEdge sites\tDatagrams per slot")
	for _, hub := range p.Hubs[:min(len(p.Hubs), maxHubCount)] {
		table.printLine("  %d %s\t%d\t%d\t%d of %d",
			hub.ID, hub.Name, hub.CellCount, hub.EdgeCount, hub.NeededDatagrams, hub.CapacityDatagrams)
	}
	if len(p.Hubs) > maxHubCount {
		table.printLine("  %d hubs with more spare capacity are left out; --json lists them.", len(p.Hubs)-maxHubCount)
	}
}
