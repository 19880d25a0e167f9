package acceptance_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

// Clusters with cells, and their workloads.
const (
	fibreLink = "declared: true, edge: false, rate_kbit_s: 20000, delay_ms: 5, jitter_ms: 1, loss_percent: 0.01, budget_per_slot: 1024"
	wiredEdge = "link: {edge: true}\n"
	lteEdge   = "link: {edge: true, metered: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 15, loss_percent: 0.5, budget_per_slot: 64}\n"
	// largeCore has 60 core sites for 180 edge sites, and smallCore 7 for 193.
	largeCore = "controllers: 240\nmax_faults: 5\nmax_excluded: 100\nzones: 4\nlink_overrides: [{target: {every: 4}, " + fibreLink + "}]\n"
	smallCore = "controllers: 200\nmax_faults: 2\nzones: 7\nlink_overrides: [{target: {every: 29}, " + fibreLink + "}]\n"

	changingWorkload = "proposals: {pattern: zipf, per_slot: 10, min_kw: 0, max_kw: 1000000}\n"
	steadyWorkload   = "proposals: {pattern: stages, per_slot: 10, stage_count: 4, mean_hold_slots: 2400, min_kw: 0, max_kw: 900000}\n"
)

// hubCrashPeriod is the number of slots between two crashes of parseHubCrashes. Each lasts for half of that.
const hubCrashPeriod = 20

// parseHubCrashes returns cluster with crashCount crashes, each of the first hubCount candidates of the next cell.
func parseHubCrashes(t *testing.T, cluster string, crashCount, hubCount int) *scenario.Scenario {
	t.Helper()
	topology := getTopology(parseScenario(t, "%sslots: 1\n", cluster))
	var faults strings.Builder
	for crash := range crashCount {
		candidates := slices.Collect(topology.WalkHubCandidates(crash % len(topology.Cluster.Cells)))
		// The offsets cover the collection, the broadcast, the acknowledgements and the action certificate.
		fmt.Fprintf(&faults, "  - {at_slot: %d, offset_ms: %d, action: kill, duration_ms: 2500, target: {ids: %s}}\n",
			8+crash*hubCrashPeriod, crash*180/crashCount, formatIDs(candidates[:hubCount]))
	}
	return parseScenario(t, "%sslots: %d\nfaults:\n%s", cluster, 8+crashCount*hubCrashPeriod, faults.String())
}

// listEdgeFences returns the events by which edge sites were fenced.
func (r *runResult) listEdgeFences() []sim.TracedEvent {
	cluster := r.source.GetCluster()
	return slices.DeleteFunc(slices.Clone(r.events), func(traced sim.TracedEvent) bool {
		return traced.Event.Kind != model.EventFenced || !cluster.IsEdge(traced.Controller)
	})
}

func (r *runResult) checkNoEdgeFence() {
	r.t.Helper()
	if fences := r.listEdgeFences(); len(fences) > 0 {
		r.t.Errorf(
			"%d fences of edge sites, expected none; the first is of id=%d at %v",
			len(fences),
			fences[0].Controller,
			fences[0].Time,
		)
	}
}

func TestEdgeSitesHaveNoRoleAndTalkOnlyToTheirHubs(t *testing.T) {
	t.Parallel()
	for name, core := range map[string]string{"large core": largeCore, "small core": smallCore} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseScenario(
				t,
				"%slink: {edge: true, loss_percent: 0}\n%sslots: 20\n",
				strings.ReplaceAll(core, "0.01", "0"),
				changingWorkload,
			)
			topology := getTopology(source)
			layout := topology.GetLayout(0, topology.Initial)
			var edgeDatagramCount atomic.Int64
			result := runSimulation(t, source, sim.Options{OnDatagram: func(datagram sim.TracedDatagram) {
				if datagram.SentAt.IsWarmUp || !topology.IsEdge(datagram.From) {
					return
				}
				edgeDatagramCount.Add(1)
				messages, err := wire.Decode(datagram.Payload, datagram.SentAt.Slot.GetStart()+datagram.SentAt.Offset)
				if err == nil &&
					slices.ContainsFunc(
						messages,
						func(message wire.Message) bool { _, isProbe := message.(*wire.Probe); return isProbe },
					) {
					return
				}
				if active, standby := layout.GetHubs(datagram.From); datagram.To != active && datagram.To != standby {
					t.Errorf(
						"edge site %d has sent %v to %d, expected only clock probes beyond its hubs %d and %d",
						datagram.From,
						messages,
						datagram.To,
						active,
						standby,
					)
				}
			}})
			if edgeDatagramCount.Load() == 0 || result.CountedFraction != 1 || result.HighestFraction != 1 {
				t.Errorf(
					"edge_datagrams=%d counted_fraction=%v highest_fraction=%v, expected datagrams, and fractions of 1",
					edgeDatagramCount.Load(),
					result.CountedFraction,
					result.HighestFraction,
				)
			}
			result.checkOnTime(0, source.Slots)
			result.checkMarked(0, source.Slots)
			result.checkWithinBudget()
		})
	}
}

func TestDeadHubCostsNoSlotAndFencesNoEdgeSite(t *testing.T) {
	t.Parallel()
	const maxMismatchMs = 5
	for name, test := range map[string]struct {
		cluster  string
		isOnTime bool
	}{
		"wired, changing":      {largeCore + wiredEdge + changingWorkload, true},
		"wired, steady":        {largeCore + wiredEdge + steadyWorkload, true},
		"small core, changing": {smallCore + wiredEdge + changingWorkload, true},
		// A repair over LTE takes longer than the deadline allows, with or without a crash.
		"LTE, changing": {largeCore + lteEdge + changingWorkload, false},
		"LTE, steady":   {largeCore + lteEdge + steadyWorkload, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runSimulationWithEvents(t, parseHubCrashes(t, test.cluster, 4, 1), sim.Options{})
			result.checkNoEdgeFence()
			result.checkWithinBudget()
			if test.isOnTime {
				result.checkOnTime(0, len(result.slots))
			}
			if result.OutputMismatchMs.Longest >= maxMismatchMs || result.HealthyExcludedSlots > 0 {
				t.Errorf("longest output mismatch=%v, healthy_excluded_slots=%d; expected under %d ms, and 0",
					result.OutputMismatchMs.Longest, result.HealthyExcludedSlots, maxMismatchMs)
			}
		})
	}
}

// TestEdgeSitesFindAnotherHub kills the first candidates of a cell for good.
func TestEdgeSitesFindAnotherHub(t *testing.T) {
	t.Parallel()
	const crashSlot, slotCount = 8, 80
	for name, test := range map[string]struct {
		link      string
		deadCount int
		// edgeFault hits the cell's edge sites. They must be listed and live from recoveredSlot on.
		edgeFault     string
		recoveredSlot int
	}{
		"both hubs":                 {wiredEdge, 2, "", crashSlot + 6},
		"both hubs, LTE":            {lteEdge, 2, "", crashSlot + 8},
		"ten candidates":            {wiredEdge, 10, "", crashSlot + 8},
		"while the cell is cut off": {wiredEdge, 3, "action: isolate, duration_ms: 3000", crashSlot + 12 + 12},
		"restart with empty disks":  {wiredEdge, 3, "action: kill, disk: empty, duration_ms: 3000", crashSlot + 12 + 16},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := largeCore + test.link + changingWorkload
			topology := getTopology(parseScenario(t, "%sslots: 1\n", cluster))
			dead, edges := slices.Collect(topology.WalkHubCandidates(0))[:test.deadCount], topology.Cluster.Cells[0].Edges
			faults := fmt.Sprintf(
				"  - {at_slot: %d, offset_ms: random, action: kill, target: {ids: %s}}\n",
				crashSlot,
				formatIDs(dead),
			)
			if test.edgeFault != "" {
				faults += fmt.Sprintf(
					"  - {at_slot: %d, %s, target: {ids: %s}}\n",
					crashSlot,
					test.edgeFault,
					formatIDs(edges),
				)
			}
			result := runSimulationWithEvents(
				t,
				parseScenario(t, "%sslots: %d\nfaults:\n%s", cluster, slotCount, faults),
				sim.Options{},
			)
			isValid := map[model.NodeID]bool{}
			for _, traced := range result.events {
				if traced.Event.Kind != model.EventOutputChanged || !slices.Contains(edges, traced.Controller) {
					continue
				}
				if traced.Time.SlotIndex < test.recoveredSlot {
					isValid[traced.Controller] = traced.Event.Output.Valid
				} else if !traced.Event.Output.Valid && traced.Time.SlotIndex < slotCount {
					t.Fatalf("%v: the output of edge site %d is invalid", traced.Time, traced.Controller)
				}
			}
			if index := slices.IndexFunc(edges, func(id model.NodeID) bool { return !isValid[id] }); index >= 0 {
				t.Errorf("the output of edge site %d is invalid at slot %d", edges[index], test.recoveredSlot)
			}
			result.checkSlots(
				test.recoveredSlot,
				slotCount,
				"no healthy controller counted out",
				func(slot *slotRow) bool { return !slot.HasHealthyExcluded },
			)
		})
	}
}

// TestEdgeSitesWorkWithoutAPathToTheirActiveHub blocks that path for longer than the hub keeps a flow.
func TestEdgeSitesWorkWithoutAPathToTheirActiveHub(t *testing.T) {
	t.Parallel()
	const cluster = "controllers: 16\nmax_faults: 1\nzones: 2\nlink_overrides: [{target: {every: 2}, " + fibreLink + "}]\n"
	for name, test := range map[string]struct {
		settings         string
		blockedCount     int
		isDownlinkIntact bool
	}{
		"whole cell":          {wiredEdge + changingWorkload, model.MaxControllers, false},
		"whole cell, steady":  {lteEdge + steadyWorkload, model.MaxControllers, false},
		"whole cell's uplink": {wiredEdge + changingWorkload, model.MaxControllers, true},
		"one site":            {wiredEdge + changingWorkload, 1, false},
		"one site, steady":    {lteEdge + steadyWorkload, 1, false},
		"one site's uplink":   {lteEdge + changingWorkload, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, "%s%sslots: 240\n", cluster, test.settings)
			cell := source.GetCluster().Cells[0]
			blocked := cell.Edges[:min(test.blockedCount, len(cell.Edges))]
			result := runSimulationWithEvents(
				t,
				source,
				sim.Options{DropDatagram: func(datagram sim.TracedDatagram) bool {
					isUplink := datagram.To == cell.Hubs[0] && slices.Contains(blocked, datagram.From)
					isDownlink := datagram.From == cell.Hubs[0] && slices.Contains(blocked, datagram.To)
					return !datagram.SentAt.IsWarmUp && (isUplink || isDownlink && !test.isDownlinkIntact)
				}},
			)
			result.checkNoEdgeFence()
			result.checkNoDisarming()
			result.checkMarked(0, source.Slots)
		})
	}
}

func TestQuietEdgeSiteOnLTEUsesFewBytes(t *testing.T) {
	t.Parallel()
	outages := "faults: [{at_slot: 4, every_slots: 1, offset_ms: random, action: isolate, target: {random: 1}, duration_ms: 1000}]\n"
	for name, test := range map[string]struct {
		faults   string
		maxBytes float64
	}{"no outages": {"", 80}, "constant outages": {outages, 250}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runSimulation(
				t,
				parseScenario(t, "%sslots: 80\n%s", largeCore+lteEdge+steadyWorkload, test.faults),
				sim.Options{},
			)
			edgeClass := result.LinkClasses[slices.IndexFunc(result.LinkClasses, func(class report.LinkClass) bool { return class.IsEdge })]
			if edgeClass.BytesPerSlot > test.maxBytes {
				t.Errorf(
					"an edge site uses %.0f bytes per slot, expected at most %.0f",
					edgeClass.BytesPerSlot,
					test.maxBytes,
				)
			}
		})
	}
}
