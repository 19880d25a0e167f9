// Package shares divides the cluster's output among the sites, in proportion to their sheddable loads.
package shares

import (
	"math/bits"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// GetShare returns the part of outputKilowatts that falls to controller id, in proportion to
// its sheddable load. hasShare is false if the policy lists no sheddable load.
//
// Each share is the difference of two rounded prefix sums. So the shares add up to
// outputKilowatts exactly, and each is less than 1 kW from its exact value. An output above the total
// load, which remains if loads are reduced during an event, gives each controller its whole load and no more.
// The function ignores shadow mode: pass it GetEquipmentKilowatts for the share that equipment sees.
func GetShare(cluster *model.Cluster, id model.NodeID, outputKilowatts uint32) (kilowatts uint32, hasShare bool) {
	loads := cluster.Policy.SheddableKilowatts
	if int(id) >= len(loads) {
		return 0, false
	}
	prefixLoad := sumLoads(loads[:id])
	totalLoad := prefixLoad + sumLoads(loads[id:])
	if totalLoad == 0 {
		return 0, false
	}
	scaleOutput := func(load uint64) uint32 {
		high, low := bits.Mul64(load, min(uint64(outputKilowatts), totalLoad))
		quotient, _ := bits.Div64(high, low, totalLoad)
		return uint32(quotient)
	}
	return scaleOutput(prefixLoad+uint64(loads[id])) - scaleOutput(prefixLoad), true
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
