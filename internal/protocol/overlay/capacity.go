package overlay

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// repairDatagrams is the room that a slot must leave on its longest path: a pull, a poll, a vote for a later round and a roster, each with its answer.
const repairDatagrams = 8

// CheckCapacity returns an error if the declared links of a valid cluster cannot carry its roles, or cannot decide a slot
// in each slot duration with room for a repair. Leases need consecutive slots, so such a cluster would not stay live.
func CheckCapacity(cluster *model.Cluster) error {
	if err := membership.CheckCapacity(cluster); err != nil {
		return err
	}
	topology := NewTopology(*cluster)
	timing := &topology.GetTree(0, topology.Initial).Timing
	if cycle := timing.cycle + timing.Core.getBurst(repairDatagrams); cycle > model.SlotDuration {
		return fmt.Errorf("max_faults=%d needs %d ms per slot on these links for the votes of %d acceptors and a repair, expected at most %d ms; lower max_faults or delay_ms, or raise rate_kbit_s",
			cluster.MaxFaults, cycle.Milliseconds()+1, topology.Quorums.Majority, model.SlotDuration.Milliseconds())
	}
	return nil
}
