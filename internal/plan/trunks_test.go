package plan

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestTrunkLoadCountsOnlyMeasuredDatagramsBetweenZones(t *testing.T) {
	cluster := model.NewCluster(9, 1, 3)
	cluster.Zones, cluster.TrunkKbitPerSecond = []int{0, 0, 0, 1, 1, 1, 2, 2, 2}, 32
	meter := newTrunkMeter(&cluster, 4)
	// With its headers, each datagram takes a quarter of a slot.
	payload := make([]byte, 250-model.HeaderOverheadBytes)
	for _, datagram := range []sim.TracedDatagram{
		{From: 0, To: 6}, {From: 3, To: 7}, {From: 4, To: 8, SentAt: sim.Time{SlotIndex: 3}},
		{From: 7, To: 8}, {From: 0, To: 6, SentAt: sim.Time{IsWarmUp: true}}, {From: 0, To: 6, SentAt: sim.Time{SlotIndex: 4}},
	} {
		datagram.Payload = payload
		meter.addDatagram(datagram)
	}
	testutil.RequireEqual(t, "load", *meter.getLoad(), TrunkLoad{Zone: 2, Mean: 3.0 / 16, Peak: 0.5})
}

func TestPlanReportsAnOverloadedTrunk(t *testing.T) {
	for trunkKbitPerSecond, isOverloaded := range map[float64]bool{0: false, 2000: false, 128: true} {
		cluster := model.NewCluster(40, 8, 2)
		cluster.TrunkKbitPerSecond = trunkKbitPerSecond
		plan := predictShortRun(t, cluster)
		hasFinding := slices.ContainsFunc(plan.Findings, func(finding Finding) bool { return finding.Code == FindingTrunkOverloaded })
		if hasFinding != isOverloaded || (plan.Storm.Trunk != nil) != (trunkKbitPerSecond > 0) {
			t.Errorf("trunk_kbit_s=%v: trunk=%+v findings=%v, expected isOverloaded=%t", trunkKbitPerSecond, plan.Storm.Trunk, plan.Findings, isOverloaded)
		}
	}
}
