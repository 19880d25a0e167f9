package backend

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// SumSheddableLoad returns the sheddable load of the controllers ids. It skips an ID
// without a load, because a mark can be from a configuration with more members.
func SumSheddableLoad(cluster *model.Cluster, ids ...model.NodeID) (kilowatts int64) {
	for _, id := range ids {
		if loads := cluster.Policy.SheddableKilowatts; int(id) < len(loads) {
			kilowatts += int64(loads[id])
		}
	}
	return kilowatts
}
