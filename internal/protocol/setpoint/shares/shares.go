// Package shares divides the cluster's output among the sites, in proportion to their sheddable loads.
package shares

import (
	"math"
	"math/bits"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const maxOutputKilowatts = math.MaxUint32

// GetShare returns the part of outputKilowatts that falls to controller id, in proportion to
// its sheddable load. hasShare is false if the policy lists no sheddable load.
//
// Each share is the difference of two rounded prefix sums. So the shares add up to
// outputKilowatts exactly, and each is less than 1 kW from its exact value. An output above the total
// load gives each controller its whole load and no more.
// The function ignores shadow mode: pass it GetEquipmentKilowatts for the share that equipment sees.
func GetShare(cluster *model.Cluster, id model.NodeID, outputKilowatts uint32) (kilowatts uint32, hasShare bool) {
	loads := cluster.Policy.SheddableKilowatts
	if int(id) >= len(loads) {
		return 0, false
	}
	prefixLoad := sumLoads(loads[:id])
	totalLoad := prefixLoad + sumLoads(loads[id:])
	return computeShare(prefixLoad, prefixLoad+uint64(loads[id]), totalLoad, outputKilowatts), totalLoad > 0
}

// computeShare returns the share of the site whose load spans [startLoad, endLoad) of totalLoad.
func computeShare(startLoad, endLoad, totalLoad uint64, outputKilowatts uint32) uint32 {
	scaleOutput := func(load uint64) uint32 {
		high, low := bits.Mul64(load, min(uint64(outputKilowatts), totalLoad))
		quotient, _ := bits.Div64(high, low, max(totalLoad, 1))
		return uint32(quotient)
	}
	return scaleOutput(endLoad) - scaleOutput(startLoad)
}

func sumLoads(loads []uint32) (sum uint64) {
	for _, load := range loads {
		sum += uint64(load)
	}
	return sum
}

// GetEquipmentKilowatts returns the output that equipment sees: 0 in shadow mode, else outputKilowatts.
func GetEquipmentKilowatts(cluster *model.Cluster, outputKilowatts uint32) uint32 {
	if cluster.Policy.IsShadow {
		return 0
	}
	return outputKilowatts
}

// GetShortfall returns the part of outputKilowatts that exceeds the total sheddable load. It is 0 without loads.
func GetShortfall(cluster *model.Cluster, outputKilowatts uint32) uint32 {
	totalLoad := sumLoads(cluster.Policy.SheddableKilowatts)
	if totalLoad == 0 || totalLoad >= uint64(outputKilowatts) {
		return 0
	}
	return outputKilowatts - uint32(totalLoad)
}

// Table holds the prefix sums of one configuration's loads, for a caller that needs the shares of many sites.
type Table struct {
	prefixLoads []uint64
	hasFeeders  bool
}

// NewTable returns the table of cluster.
func NewTable(cluster *model.Cluster) Table {
	prefixLoads := make([]uint64, len(cluster.Policy.SheddableKilowatts)+1)
	for id, load := range cluster.Policy.SheddableKilowatts {
		prefixLoads[id+1] = prefixLoads[id] + uint64(load)
	}
	return Table{prefixLoads, len(cluster.Policy.Feeders) > 0}
}

// GetTotalLoad returns the sum of all sheddable loads in kW.
func (t Table) GetTotalLoad() uint64 { return t.prefixLoads[len(t.prefixLoads)-1] }

// GetShare is the function GetShare in constant time.
func (t Table) GetShare(id model.NodeID, outputKilowatts uint32) uint32 {
	if int(id)+1 >= len(t.prefixLoads) {
		return 0
	}
	return computeShare(t.prefixLoads[id], t.prefixLoads[int(id)+1], t.GetTotalLoad(), outputKilowatts)
}

// GetSiteKilowatts returns the value that the equipment of id follows: its share, or the whole output without loads and feeders.
func (t Table) GetSiteKilowatts(id model.NodeID, outputKilowatts uint32) uint32 {
	if t.GetTotalLoad() == 0 && !t.hasFeeders {
		return outputKilowatts
	}
	return t.GetShare(id, outputKilowatts)
}
