package acceptance_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Nine tenths of the sites are cellular. The fault takes 27 of the 94 fibre sites that have all relay and rotating roles.
func TestOutputsStayEqualWhenScarceFastSitesAreCutOff(t *testing.T) {
	t.Parallel()
	const faultSlot, settledSlot = 10, 20
	source := loadFastSiteOutage(t, faultSlot, 50)
	result := runSimulation(t, source, sim.Options{})
	result.checkLatency("output_mismatch_ms", result.OutputMismatchMs.Total, 600*time.Millisecond)
	result.checkLatency("shed_ms", result.ShedMs.Max, 2*time.Second)
	result.checkSlots(settledSlot, source.Slots, "a mark", func(slot *slotRow) bool { return slot.KnownDepth > 0 })
	result.checkSlots(settledSlot, source.Slots, "no link over budget", func(slot *slotRow) bool { return !slot.IsOverBudget })
	if limit := int64(fibreBudget * 3 / 2); result.BusiestLinkDatagrams > limit {
		t.Errorf("busiest_link_datagrams=%d, expected at most %d", result.BusiestLinkDatagrams, limit)
	}
}

// fibreBudget is the budget_per_slot of the fast sites of metro-core.
const fibreBudget = 160

// loadFastSiteOutage returns metro-core with a change in each slot, and only the fault that cuts off 27 fast sites.
func loadFastSiteOutage(t *testing.T, faultSlot, slotCount int) *scenario.Scenario {
	t.Helper()
	source := loadScenario(t, "metro-core")
	source.Slots, source.Proposals.MeanHoldSlots, source.Faults = slotCount, 1, source.Faults[3:4]
	source.Faults[0].AtSlot = faultSlot
	return source
}

// About two seeds in five fail, and the search ends at the first.
func TestKnownIssueBypassesExceedTheBudgetOfAFastSite(t *testing.T) {
	t.Parallel()
	const faultSlot, slotCount, maxSeedCount = 10, 20, 24
	source, exceedsBudget := loadFastSiteOutage(t, faultSlot, slotCount), false
	for attempt := 0; attempt < maxSeedCount && !exceedsBudget; attempt++ {
		exceedsBudget = runSimulation(t, source, sim.Options{}).BusiestLinkDatagrams > fibreBudget
		source.Seed++
	}
	testutil.ExpectFailure(t, "T4", "a link is sent more than the largest budget", exceedsBudget, true, false)
}

// The returning sites are relays under the initial roster, and their links cannot carry those duties.
func TestOutputsStayEqualWhenSlowRelaysReturn(t *testing.T) {
	t.Parallel()
	source, err := scenario.Load("testdata/slow-relays-return.yaml")
	testutil.RequireNoError(t, err)
	for _, source.Seed = range []int64{6, 9, 10} {
		result := runSimulation(t, source, sim.Options{})
		result.checkLatency("output_mismatch_ms", result.OutputMismatchMs.Total, 300*time.Millisecond)
	}
}

// A head that certifies its own slot receives the votes, its group's acknowledgements, and the bypasses of a failure at once.
func TestRemainingFastSitesAreNotHeadAndCertifierOfOneSlot(t *testing.T) {
	t.Parallel()
	const firstID, zoneSize, unlistedCount = 564, 47, 27
	topology := getTopology(loadScenario(t, "metro-core"))
	members := &roster.Roster{ID: roster.Name{Anchor: 1, ActionDelay: 2, Lookback: 2}.GetID()}
	for index := range unlistedCount {
		members.Unlisted = append(members.Unlisted, model.NodeID(firstID+index*zoneSize/unlistedCount))
	}
	for slot := model.Slot(1); slot < 200; slot++ {
		heads := topology.GetRoles(slot, members).Heads
		for _, id := range topology.GetRoles(slot+1, members).GetCertifiers() {
			if slices.Contains(heads, id) {
				t.Fatalf("slot=%d: certifier=%d is one of heads=%v, expected another controller", slot, id, heads)
			}
		}
	}
}
