package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxMeanTrunkLoad leaves a trunk room for a second round in each slot, which doubles the votes.
const maxMeanTrunkLoad = 0.5

// TrunkLoad is the traffic that is offered to one direction of a zone's trunk, as a fraction of its rate.
type TrunkLoad struct {
	// Mean is that of the busiest direction of any trunk, and Zone is its zone. Peak is the most of any in one slot.
	Zone int     `json:"zone"`
	Mean float64 `json:"mean"`
	Peak float64 `json:"peak"`
}

type trunkDirection struct {
	zone      int
	isInbound bool
}

// trunkMeter sums the time for which the datagrams of each measured slot occupy the trunks.
type trunkMeter struct {
	cluster   *model.Cluster
	slotCount int
	// busyTimes is indexed by slot.
	busyTimes map[trunkDirection][]time.Duration
}

func newTrunkMeter(cluster *model.Cluster, slotCount int) *trunkMeter {
	return &trunkMeter{cluster, slotCount, map[trunkDirection][]time.Duration{}}
}

func (m *trunkMeter) addDatagram(datagram sim.TracedDatagram) {
	rate, at := m.cluster.TrunkKbitPerSecond, datagram.SentAt
	if rate == 0 || at.IsWarmUp || at.SlotIndex >= m.slotCount || m.cluster.AreInSameZone(datagram.From, datagram.To) {
		return
	}
	for _, direction := range []trunkDirection{{m.cluster.Zones[datagram.From], false}, {m.cluster.Zones[datagram.To], true}} {
		if m.busyTimes[direction] == nil {
			m.busyTimes[direction] = make([]time.Duration, m.slotCount)
		}
		m.busyTimes[direction][at.SlotIndex] += linkmodel.GetTrunkSerializationTime(rate, len(datagram.Payload))
	}
}

// getLoad returns nil if no datagram has crossed a trunk.
func (m *trunkMeter) getLoad() *TrunkLoad {
	if len(m.busyTimes) == 0 {
		return nil
	}
	var load TrunkLoad
	for direction, times := range m.busyTimes {
		var sum time.Duration
		for _, busyTime := range times {
			sum += busyTime
		}
		mean := float64(sum) / float64(time.Duration(m.slotCount)*model.SlotDuration)
		if mean > load.Mean || mean == load.Mean && direction.zone < load.Zone {
			load.Zone, load.Mean = direction.zone, mean
		}
		load.Peak = max(load.Peak, float64(slices.Max(times))/float64(model.SlotDuration))
	}
	return &load
}

// checkTrunks adds a finding if the busiest trunk of any run has too little room in the slots that a stride does not refuse.
func (p *Plan) checkTrunks() {
	zone, highestLoad := 0, 0.0
	for _, run := range []*Prediction{p.Quiet, p.Calm, p.Storm} {
		if run.Trunk != nil && run.Trunk.Mean*float64(run.StrideSlots) > highestLoad {
			zone, highestLoad = run.Trunk.Zone, run.Trunk.Mean*float64(run.StrideSlots)
		}
	}
	if highestLoad > maxMeanTrunkLoad {
		p.addFinding(FindingTrunkOverloaded,
			"A decision in every slot takes %.0f%% of the trunk of zone %d, and should take at most %.0f%%. Raise trunk_kbit_s, or lower max_faults.",
			100*highestLoad, zone, 100*maxMeanTrunkLoad)
	}
}

func (p *Plan) printTrunks(table textTable) {
	if p.Storm.Trunk != nil {
		p.printRow(table, "  Busiest trunk, mean and peak", func(run *Prediction) any {
			return fmt.Sprintf("%.0f%%, %.0f%%", 100*run.Trunk.Mean, 100*run.Trunk.Peak)
		})
	}
}
