package acceptance_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	// timelineCluster loses its marks, but not its quorum, while the sites of formatOutage are down.
	timelineCluster = "controllers: 24\nmax_faults: 4\nmax_excluded: 4\n"
	timelineSlots   = 170
	// idleSiteID proposes 0 kW throughout, and takes the commands.
	idleSiteID = 23
)

// outputSpan requires that every armed controller shows kilowatts in the slots [first, end), and that one is armed at the end.
type outputSpan struct {
	first, end int
	kilowatts  uint32
}

// timeline has writes of the form "slot,controller,setpoint_kw", which stand for a day unless isOneSlot.
type timeline struct {
	keys      string
	writes    []string
	isOneSlot bool
	faults    []string
	expected  []outputSpan
}

func (r *runResult) checkOutputSpans(spans ...outputSpan) {
	r.t.Helper()
	for _, span := range spans {
		hasArmedOutput := false
		for id := range model.NodeID(r.Controllers) {
			for index := span.first; index < span.end; index++ {
				if output := r.statuses[id][index].Output; output.Armed && output.Kilowatts != span.kilowatts {
					r.t.Fatalf("slot %d: controller=%d has output=%+v, expected %+v", index, id, output, span)
				}
			}
			hasArmedOutput = hasArmedOutput || r.statuses[id][span.end-1].Output.Armed
		}
		if !hasArmedOutput {
			r.t.Errorf("no controller is armed in slot %d, expected one", span.end-1)
		}
	}
}

func runTimelines(t *testing.T, timelines map[string]timeline) {
	t.Helper()
	for name, test := range timelines {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			proposals := writeProposals(t, dayOfSlots, append(test.writes, fmt.Sprintf("0,%d,0", idleSiteID))...)
			if test.isOneSlot {
				proposals = writeProposals(t, "", test.writes...)
			}
			text := fmt.Sprintf("%s%sslots: %d\n%s\n%sfaults:\n", timelineCluster, withoutLoss, timelineSlots, test.keys, proposals)
			for _, fault := range test.faults {
				text += "  - {" + fault + "}\n"
			}
			runSimulationWithStatuses(t, parseScenario(t, "%s", text), sim.Options{}).checkOutputSpans(test.expected...)
		})
	}
}

// listWrites returns one write for each of twenty sites.
func listWrites(slot, kilowatts int) (writes []string) {
	for id := range idleSiteID {
		if !slices.Contains([]int{0, 11, 15, 22}, id) {
			writes = append(writes, fmt.Sprintf("%d,%d,%d", slot, id, kilowatts))
		}
	}
	return writes
}

func formatCommand(slot int, keys string) string {
	return fmt.Sprintf("at_slot: %d, target: {ids: [%d]}, action: %s", slot, idleSiteID, keys)
}

// formatOutage stops five sites outside the committee, none of which writes or takes commands.
func formatOutage(t *testing.T, firstSlot, endSlot int) string {
	committee := getTopology(parseScenario(t, timelineCluster+"slots: 1")).Committee
	var ids []model.NodeID
	for id := model.NodeID(idleSiteID - 1); len(ids) < 5; id-- {
		if !slices.Contains(committee, id) {
			ids = append(ids, id)
		}
	}
	return fmt.Sprintf("at_slot: %d, action: kill, target: {ids: %s}, duration_ms: %d", firstSlot, formatIDs(ids), (endSlot-firstSlot)*250)
}

func TestAbsentSitesKeepOnlyTheirOwnHoldsShed(t *testing.T) {
	t.Parallel()
	runTimelines(t, map[string]timeline{
		"N26: after a restart of the cluster": {
			writes: []string{"2,8,90000", "2,0,30000", "70,8,0"},
			faults: []string{
				"at_slot: 20, action: power_loss, target: {all: true}, duration_ms: 1000", "at_slot: 25, action: isolate, target: {ids: [0, 11]}",
			},
			expected: []outputSpan{{4, 70, 90_000}, {76, timelineSlots, 30_000}},
		},
		"N26: after faults at the first start": {
			writes:   []string{"0,0,10000", "30,8,90000", "50,8,0"},
			faults:   []string{"at_slot: 0, action: kill, target: {ids: [0, 11]}", "at_slot: 1, action: kill, target: {ids: [15]}, duration_ms: 300"},
			expected: []outputSpan{{32, 50, 90_000}, {56, timelineSlots, 10_000}},
		},
		"N103: beside a dead site and an empty disk": {
			writes: []string{"2,0,90000", "70,0,0"},
			faults: []string{
				"at_slot: 10, action: kill, target: {ids: [11]}", "at_slot: 30, action: kill, target: {ids: [0]}, duration_ms: 1000",
				"at_slot: 30, action: kill, target: {ids: [15]}, duration_ms: 1000, disk: empty",
			},
			expected: []outputSpan{{4, 70, 90_000}, {76, timelineSlots, 0}},
		},
		"N104 and H1: three sites fail directly after their offers": {
			writes: []string{"2,8,95000", "20,0,80000", "20,1,90000", "20,2,90000", "60,8,0", "80,1,0", "80,2,0"},
			faults: []string{
				"at_slot: 20, offset_ms: 30, action: kill, target: {ids: [0]}",
				"at_slot: 20, offset_ms: 30, action: kill, target: {ids: [1, 2]}, duration_ms: 2000, disk: empty", formatCommand(120, "release_absent"),
			},
			expected: []outputSpan{{66, 80, 90_000}, {86, 120, 80_000}, {128, timelineSlots, 0}},
		},
		"N116: after a partition during twenty writes": {
			writes: slices.Concat(listWrites(2, 60_000), listWrites(21, 90_000), listWrites(70, 90_000), listWrites(140, 0)),
			faults: []string{
				"at_slot: 20, action: partition, target: {ids: [3, 6, 9, 12, 13, 14, 16, 18, 20, 21]}, duration_ms: 4000",
				"at_slot: 35, action: kill, target: {ids: [0, 11]}",
			},
			expected: []outputSpan{{74, 140, 90_000}, {148, timelineSlots, 0}},
		},
		"N117: a peer misses a withdrawal, and another loses its disk": {
			writes: []string{"2,0,80000", "2,9,10000", "30,0,0", "90,8,90000", "110,8,0"},
			faults: []string{
				"at_slot: 20, action: kill, target: {ids: [22]}, duration_ms: 8000", "at_slot: 40, action: kill, target: {ids: [0, 11]}",
				"at_slot: 45, action: kill, target: {ids: [15]}, duration_ms: 1000, disk: empty",
			},
			expected: []outputSpan{{36, 90, 10_000}, {92, 110, 90_000}, {116, timelineSlots, 10_000}},
		},
		"until absent_hold_timeout_ms has passed without a request": {
			keys: "policy: {absent_hold_timeout_s: 10}", writes: []string{"2,0,80000", "2,8,30000", "80,8,0"},
			faults:   []string{"at_slot: 10, action: kill, target: {ids: [0]}"},
			expected: []outputSpan{{4, 120, 80_000}, {140, timelineSlots, 0}},
		},
	})
}

func TestRequestWithinAnOutageIsNotShedAfterwards(t *testing.T) {
	t.Parallel()
	outage, nothingShed := formatOutage(t, 40, 110), []outputSpan{{36, timelineSlots, 0}}
	runTimelines(t, map[string]timeline{
		"W1: beside absent sites": {
			writes: []string{"2,0,10000", "60,8,80000", "70,8,0"}, expected: []outputSpan{{36, timelineSlots, 10_000}},
			faults: []string{"at_slot: 12, action: kill, target: {ids: [0, 11, 15]}", outage},
		},
		"W1: for one slot": {writes: []string{"60,8,80000"}, isOneSlot: true, faults: []string{outage}, expected: nothingShed},
		"N105: under a policy, with a power cut": {
			keys: "policy: {min_hold_s: 60}", writes: []string{"50,8,80000", "54,8,0", "90,8,0"}, expected: nothingShed,
			faults: []string{outage, "at_slot: 56, action: power_loss, target: {all: true}, duration_ms: 1000"},
		},
		"N360: under a first policy, with a site that stopped during an earlier event": {
			keys: "changes: [{at_slot: 72, origin: 23, policy: {min_hold_s: 60}}]", writes: []string{"2,8,80000", "24,8,0", "60,8,80000", "68,8,0"},
			faults: []string{"at_slot: 12, action: kill, target: {ids: [0]}, duration_ms: 24500", outage}, expected: nothingShed,
		},
	})
}

func TestOrderActsOnTheDecidedDemand(t *testing.T) {
	t.Parallel()
	const manual, lowOrder = "policy: {restore_only_on_release: true}", "order, setpoint_kw: 10000"
	outage := formatOutage(t, 20, 60)
	runTimelines(t, map[string]timeline{
		"N186: a hold ends before an order, both in an outage": {
			keys: manual, writes: []string{"2,8,80000", "22,8,0"}, faults: []string{outage, formatCommand(34, lowOrder)},
			expected: []outputSpan{{4, 20, 80_000}, {80, timelineSlots, 10_000}},
		},
		"N186: an order at the start of an outage does not end a hold that no census has ended": {
			keys: manual, writes: []string{"2,8,80000", "21,8,0"}, faults: []string{outage, formatCommand(20, lowOrder), formatCommand(100, lowOrder)},
			expected: []outputSpan{{4, 100, 80_000}, {104, timelineSlots, 10_000}},
		},
		"N186: a hold ends in the slot of an order": {
			keys: manual, writes: []string{"2,8,80000", "21,8,0"}, faults: []string{formatCommand(20, lowOrder)},
			expected: []outputSpan{{4, 21, 80_000}, {24, timelineSlots, 10_000}},
		},
		"N400: a hold ends just after an order": {
			keys: manual, writes: []string{"2,8,80000", "22,8,0"}, faults: []string{formatCommand(20, lowOrder), formatCommand(100, lowOrder)},
			expected: []outputSpan{{4, 100, 80_000}, {104, timelineSlots, 10_000}},
		},
		"N238: a short order directly after a rise": {
			keys: "policy: {min_hold_s: 20}", writes: []string{"2,8,40000", "20,8,80000", "21,8,0"}, isOneSlot: true,
			faults:   []string{formatCommand(20, "order, setpoint_kw: 60000, slot_count: 1")},
			expected: []outputSpan{{24, 100, 60_000}, {103, timelineSlots, 0}},
		},
		"N238: the same order long after the rise": {
			keys: "policy: {min_hold_s: 20}", writes: []string{"2,8,40000", "20,8,80000", "21,8,0"}, isOneSlot: true,
			faults:   []string{formatCommand(40, "order, setpoint_kw: 60000, slot_count: 1")},
			expected: []outputSpan{{44, 100, 60_000}, {103, timelineSlots, 0}},
		},
	})
}

// An order of 300,000 kW expires while 3 of 9 sites are down, and the policy then gets steps of 50,000 kW.
// The sites return in slot 132 (N322).
func TestFirstStepsApplyToAFallFromAnOutage(t *testing.T) {
	t.Parallel()
	slots := runSimulation(t, parseScenario(t, `controllers: 9
max_faults: 1
max_excluded: 2
slots: 190
proposals: {pattern: zipf, per_slot: 1, min_kw: 0, max_kw: 1}
changes: [{at_slot: 85, policy: {restore_step_kw: 50000, restore_interval_s: 2}}]
faults:
  - {at_slot: 20, action: order, target: {ids: [0]}, setpoint_kw: 300000, slot_count: 28}
  - {at_slot: 28, action: kill, target: {ids: [6, 7, 8]}, duration_ms: 26000}`), sim.Options{}).slots
	testutil.RequireEqual(t, "output before the outage", slots[27].OutputKilowatts, 300_000)
	testutil.RequireEqual(t, "output at its end", slots[131].OutputKilowatts, 300_000)
	testutil.RequireEqual(t, "load is restored", slots[189].OutputKilowatts <= 1, true)
}

// In both scenarios, an order for two slots is applied by slot 42, under a minimum hold of 80 slots.
func TestMinHoldCountsFromWhenEquipmentSawTheRise(t *testing.T) {
	t.Parallel()
	const orderKilowatts = 500_000
	for name, latestFallSlot := range map[string]int{"outage-restarts-min-hold": 124, "applied-rise-is-forgotten": 150} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, err := scenario.Load(filepath.Join("testdata", "campaign", name+".yaml"))
			testutil.RequireNoError(t, err)
			source.Slots = timelineSlots
			result := runSimulation(t, source, sim.Options{})
			result.checkSlots(108, 120, "the order's output", func(slot *slotRow) bool { return slot.OutputKilowatts == orderKilowatts })
			result.checkSlots(latestFallSlot, timelineSlots, "restored load", func(slot *slotRow) bool { return slot.OutputKilowatts <= source.Proposals.MaxKilowatts })
		})
	}
}
