package config

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/hubs"
)

// HubsKey is the Key of a Change of one edge site's hubs.
const HubsKey = "hubs"

// cellDocument is the YAML form of model.Cell.
type cellDocument struct {
	Hubs  []model.NodeID `yaml:"hubs,flow"`
	Edges []model.NodeID `yaml:"edges,flow" required:"true"`
}

func newCellDocuments(cells []model.Cell) (documents []cellDocument) {
	for _, cell := range cells {
		documents = append(documents, cellDocument(cell))
	}
	return documents
}

// openCells describes a file that does not determine the cells, as after the addition of an edge site.
type openCells struct{ stated []model.Cell }

// setCells completes the stated cells of a file whose links are set. An empty list asks for a new assignment.
func (d *document) setCells(config *Config) {
	cluster := &config.Cluster
	for _, cell := range d.Cells {
		cluster.Cells = append(
			cluster.Cells,
			model.Cell{Hubs: cell.Hubs, Edges: slices.Sorted(slices.Values(cell.Edges))},
		)
	}
	stated := cluster.Cells
	cluster.Cells = hubs.AssignCells(cluster)
	if isEmptyList := d.Cells != nil && len(d.Cells) == 0; !isEmptyList && !reflect.DeepEqual(stated, cluster.Cells) {
		config.openCells = &openCells{stated}
	}
}

// inheritCells leaves each edge site that the file of c does not assign with the hubs that it has in current.
func (c *Config) inheritCells(current *Config) {
	if c.openCells != nil {
		c.Cluster.Cells, c.openCells = mergeCells(c.openCells.stated, current.Cluster.Cells), nil
	}
	c.Cluster.Cells = hubs.AssignCells(&c.Cluster)
}

// mergeCells returns stated, and the edge sites of previous that it lacks. A cell is identified by its first hub.
func mergeCells(stated, previous []model.Cell) []model.Cell {
	merged, isStated := slices.Clone(stated), map[model.NodeID]bool{}
	for _, cell := range stated {
		for _, id := range cell.Edges {
			isStated[id] = true
		}
	}
	for _, cell := range previous {
		edges := slices.DeleteFunc(slices.Clone(cell.Edges), func(id model.NodeID) bool { return isStated[id] })
		index := slices.IndexFunc(merged, func(other model.Cell) bool {
			return len(other.Hubs) > 0 && other.Hubs[0] == cell.Hubs[0]
		})
		if index < 0 {
			merged = append(merged, model.Cell{Hubs: cell.Hubs, Edges: edges})
		} else {
			merged[index].Edges = slices.Sorted(slices.Values(append(edges, merged[index].Edges...)))
		}
	}
	return merged
}

// formatHubs returns the hubs of each edge site as a YAML list.
func formatHubs(cluster *model.Cluster) map[model.NodeID]string {
	texts := map[model.NodeID]string{}
	for _, cell := range cluster.Cells {
		text := formatIDs(cell.Hubs)
		for _, id := range cell.Edges {
			texts[id] = text
		}
	}
	return texts
}

// diffHubs returns a change for each member of after whose hubs differ from those in before.
func diffHubs(before, after *Config) (changes []Change) {
	old, updated := formatHubs(&before.Cluster), formatHubs(&after.Cluster)
	for _, id := range after.Cluster.ListMembers() {
		if old[id] != updated[id] {
			changes = append(
				changes,
				Change{Key: HubsKey, Site: after.Controllers[id].Name, Old: old[id], New: updated[id]},
			)
		}
	}
	return changes
}

// getWildcardAddress returns the unspecified address with the IP version of host.
func getWildcardAddress(host netip.Addr, port uint16) netip.AddrPort {
	if host.Is6() {
		return netip.AddrPortFrom(netip.IPv6Unspecified(), port)
	}
	return netip.AddrPortFrom(netip.IPv4Unspecified(), port)
}

// completeEdgeAddress returns the address of an edge site that states at most a port. others gives the IP version.
func completeEdgeAddress(port uint16, others []Controller) netip.AddrPort {
	var host netip.Addr
	if index := slices.IndexFunc(others, func(other Controller) bool { return other.Address.IsValid() }); index >= 0 {
		host = others[index].Address.Addr()
	}
	return getWildcardAddress(host, port)
}

// completeAddresses gives each edge site without an address the default one. The links of config must be set.
func completeAddresses(config *Config) error {
	for _, id := range config.Cluster.ListMembers() {
		switch controller := &config.Controllers[id]; {
		case controller.Address.IsValid():
		case config.Cluster.IsEdge(id):
			controller.Address = completeEdgeAddress(DefaultBasePort, config.Controllers)
		default:
			return fmt.Errorf("controllers[%d]: address is required, unless the link has edge: true", id)
		}
	}
	return nil
}

// GetListenAddress returns the local UDP address of a controller. An edge site listens on all of its host's addresses,
// because those can change, and each uplink can have its own.
func (c *Config) GetListenAddress(id model.NodeID) netip.AddrPort {
	address := c.Controllers[id].Address
	if c.Cluster.IsEdge(id) && !address.Addr().IsLoopback() {
		return getWildcardAddress(address.Addr(), address.Port())
	}
	return address
}

// renumberCells returns cells with each ID replaced by its index in members, which is ascending.
func renumberCells(cells []model.Cell, members []model.NodeID) (renumbered []model.Cell) {
	renumber := func(ids []model.NodeID) (indexes []model.NodeID) {
		for _, id := range ids {
			index, _ := slices.BinarySearch(members, id)
			indexes = append(indexes, model.NodeID(index))
		}
		return indexes
	}
	for _, cell := range cells {
		renumbered = append(renumbered, model.Cell{Hubs: renumber(cell.Hubs), Edges: renumber(cell.Edges)})
	}
	return renumbered
}

// ListHubWarnings describes the cells of a valid configuration whose hubs are all in one of several zones.
func (c *Config) ListHubWarnings() (warnings []string) {
	for index, cell := range c.Cluster.Cells {
		isInOtherZone := func(hub model.NodeID) bool { return !c.Cluster.AreInSameZone(hub, cell.Hubs[0]) }
		if slices.Max(c.Cluster.Zones) > 0 && !slices.ContainsFunc(cell.Hubs, isInOtherZone) {
			warnings = append(warnings, fmt.Sprintf("the hubs %s of cells[%d] are all in zone %q: give a core site in "+
				"another zone a link that carries %d edge sites", formatIDs(cell.Hubs), index, c.Controllers[cell.Hubs[0]].Zone, len(cell.Edges)))
		}
	}
	return warnings
}
