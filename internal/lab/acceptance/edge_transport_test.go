package acceptance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// edgeCluster has 10 core sites, and 40 edge sites with the link keys of its argument.
const edgeCluster = `
controllers: 50
max_faults: 2
zones: 2
link: {edge: true, loss_percent: 0, %s}
link_overrides:
  - {target: {every: 5}, declared: true, edge: false, metered: false, rate_kbit_s: 10000, delay_ms: 3, jitter_ms: 1, budget_per_slot: 512}
`

const cellularKeys = "rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 15, budget_per_slot: 64, metered: true"

func TestAddressChangeFencesNoEdgeSite(t *testing.T) {
	t.Parallel()
	for _, linkKeys := range []string{"delay_ms: 5", cellularKeys} {
		for _, proposals := range []string{"{pattern: single}", "{pattern: stages, per_slot: 5, stage_count: 3, mean_hold_slots: 30}"} {
			result := runSimulationWithEvents(t, parseScenario(t, edgeCluster+`
slots: 200
proposals: %s
faults: [{at_slot: 10, every_slots: 12, offset_ms: random, action: address_change, target: {random: 10}}]
`, linkKeys, proposals), sim.Options{})
			result.checkWithinBudget()
			result.checkNoFence()
			result.checkLatency("longest output mismatch", result.OutputMismatchMs.Longest, 5*time.Millisecond)
		}
	}
}

func TestQuietEdgeSitesKeepTheirFlowsAndTheCountsExact(t *testing.T) {
	t.Parallel()
	filteredCount := 0
	result := runSimulation(t, parseScenario(t, edgeCluster+`
slots: 400
proposals: {pattern: stages, per_slot: 5, stage_count: 3, mean_hold_slots: 200}
`, cellularKeys), sim.Options{IsSequential: true, OnDatagram: func(datagram sim.TracedDatagram) {
		if datagram.Fate == sim.Fate(linkmodel.FateFiltered.String()) {
			filteredCount++
		}
	}})
	if filteredCount > 0 || result.CountedFraction != 1 || result.ValidFraction != 1 {
		t.Errorf("filtered_count=%d counted_fraction=%v valid_fraction=%v, expected 0, 1 and 1",
			filteredCount, result.CountedFraction, result.ValidFraction)
	}
}

// The added site binds the roster of epoch 1 to its cluster file, and must not derive the first roster of epoch 2 from
// that.
func TestAddedEdgeSiteGetsTheRosterOfItsFirstEpoch(t *testing.T) {
	t.Parallel()
	result := runSimulationWithEvents(t, parseScenario(t, `
controllers: 14
max_faults: 1
max_excluded: 6
slots: 130
seed: 39
link: {edge: true, loss_percent: 0.5, %s}
link_overrides:
  - {target: {ids: [0, 2, 4, 7, 9]}, declared: true, edge: false, metered: false,
     rate_kbit_s: 10000, delay_ms: 3, jitter_ms: 1, loss_percent: 0.1, budget_per_slot: 1024}
proposals: {pattern: zipf, per_slot: 6}
changes: [{at_slot: 41, add: 1}]
simulator: {clock_offset_ms: 4, recovery_slots: 12}
`, cellularKeys), sim.Options{})
	result.checkEventWithin("live", model.EventLive, 13, model.Slot(41).GetStart(), 10*time.Second)
}

// A router that changes its uplink drops the datagram with which it notices that.
func TestAcknowledgementLostInAnAddressChangeFencesNoEdgeSite(t *testing.T) {
	t.Parallel()
	var faults strings.Builder
	for index := range 32 {
		slot, edge := 8+5*index, 5*(index/4)+1+index%4
		fmt.Fprintf(
			&faults,
			"  - {at_slot: %d, action: isolate, direction: out, duration_ms: 60, target: {ids: [%d]}}\n",
			slot,
			edge,
		)
		fmt.Fprintf(
			&faults,
			"  - {at_slot: %d, offset_ms: 59, action: address_change, target: {ids: [%d]}}\n",
			slot,
			edge,
		)
	}
	runSimulationWithEvents(t, parseScenario(t, edgeCluster+`
slots: 180
proposals: {pattern: stages, per_slot: 5, stage_count: 3, mean_hold_slots: 200}
faults:
%s`, "delay_ms: 5", &faults), sim.Options{}).checkNoFence()
}

func TestEdgeSitesOutlastABlockedPathToTheirActiveHub(t *testing.T) {
	t.Parallel()
	for _, blockedCount := range []int{1, 2, 20} {
		for _, proposals := range []string{"{pattern: single}", "{pattern: stages, per_slot: 5, stage_count: 3, mean_hold_slots: 60}"} {
			t.Run(fmt.Sprint(blockedCount, proposals), func(t *testing.T) {
				source := parseScenario(t, edgeCluster+"slots: 200\nproposals: %s", "delay_ms: 5", proposals)
				cell := source.GetCluster().Cells[0]
				isBlocked := func(hub, edge model.NodeID) bool {
					return hub == cell.Hubs[0] && slices.Contains(cell.Edges[:blockedCount], edge)
				}
				runSimulationWithEvents(t, source, sim.Options{DropDatagram: func(datagram sim.TracedDatagram) bool {
					return !datagram.SentAt.IsWarmUp && datagram.SentAt.SlotIndex >= 10 &&
						(isBlocked(datagram.From, datagram.To) || isBlocked(datagram.To, datagram.From))
				}}).checkNoFence()
			})
		}
	}
}
