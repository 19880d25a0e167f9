// Package hubs groups the edge sites into cells, assigns hubs to the cells, and checks that the hubs' links carry them.
package hubs

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// What a hub needs of its budget in one slot, in datagrams.
const (
	// activeDatagrams is for each edge site of the cell that the hub serves, repairs included.
	activeDatagrams = 8
	// standbyDatagrams is for each edge site of its other cells.
	standbyDatagrams = 3
	// reservedDatagrams is for its duties in the core.
	reservedDatagrams = 40
)

// Load describes the cells of one hub.
type Load struct{ CellCount, EdgeCount, LargestCellSize int }

func (l Load) addCell(edgeCount int) Load {
	return Load{l.CellCount + 1, l.EdgeCount + edgeCount, max(l.LargestCellSize, edgeCount)}
}

// GetDatagrams returns the budget per slot that the hub needs. It serves one of its cells at a time.
func (l Load) GetDatagrams() int {
	if l.CellCount == 0 {
		return 0
	}
	return reservedDatagrams + activeDatagrams*l.LargestCellSize + standbyDatagrams*(l.EdgeCount-l.LargestCellSize)
}

// ListLoads returns the load of each controller, indexed by ID.
func ListLoads(cluster *model.Cluster) []Load {
	loads := make([]Load, cluster.GetSize())
	for _, cell := range cluster.Cells {
		for _, hub := range cell.Hubs {
			loads[hub] = loads[hub].addCell(len(cell.Edges))
		}
	}
	return loads
}

// CheckCapacity returns an error if the declared link of a hub of a valid cluster cannot carry its edge sites.
func CheckCapacity(cluster *model.Cluster) error {
	for id, load := range ListLoads(cluster) {
		link := cluster.GetLink(model.NodeID(id))
		if load.GetDatagrams() > link.GetCapacity() {
			return fmt.Errorf("hub id=%d has %d edge sites, which need %d datagrams per slot, but its link carries %d "+
				"(budget_per_slot=%d, rate_kbit_s=%.12g): declare faster links for the hubs, or add core sites",
				id, load.EdgeCount, load.GetDatagrams(), link.GetCapacity(), link.BudgetPerSlot, link.RateKbitPerSecond)
		}
	}
	return nil
}
