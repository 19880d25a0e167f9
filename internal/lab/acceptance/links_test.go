package acceptance_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// changingOutput changes the output in every slot, so that each late certificate shows as a mismatch.
	changingOutput = "proposals: {pattern: stages, per_slot: 10, stage_count: 4, mean_hold_slots: 1, max_kw: 900000}\n"
	cellularLink   = "delay_ms: 30, jitter_ms: 25"
	oneSite        = "{ids: [55]}"
	allSites       = "{all: true}"

	// Documented limits.
	maxMismatchFraction = 0.001
	minValidFraction    = 0.99
	discoverySlots      = int(scenario.DiscoveryTime / model.SlotDuration)
)

// checkActingTogether requires what a slow link must not cost, in the slots [first, end).
func (r *runResult) checkActingTogether(first, end int) {
	r.t.Helper()
	r.checkSlots(first, end, "a decision, marked with every controller, within each link's budget", func(slot *slotRow) bool {
		return slot.State == report.StateDecided && slot.KnownDepth == r.source.Depth && !slot.HasHealthyExcluded && !slot.IsOverBudget
	})
	r.checkStatuses(first, end, "a live controller", func(status *model.Status) bool { return status.Live })
	mismatchMs, sampleCount, validCount := 0.0, 0, 0
	for index := first; index < end; index++ {
		mismatchMs += r.slots[index].MismatchMs
		for _, statuses := range r.statuses {
			if sampleCount++; statuses[index].Output.Valid {
				validCount++
			}
		}
	}
	if limit := maxMismatchFraction * float64(model.Slot(end-first).GetStart().Milliseconds()); mismatchMs > limit {
		r.t.Errorf("output_mismatch_ms=%.1f in slots %d to %d, expected at most %.1f", mismatchMs, first, end-1, limit)
	}
	if float64(validCount) < minValidFraction*float64(sampleCount) {
		r.t.Errorf("%d of %d outputs were valid in slots %d to %d, expected a fraction of %v", validCount, sampleCount, first, end-1, minValidFraction)
	}
}

// checkCostWithinTwice requires that the slots [first, end) cost at most twice the mean datagrams of usual.
func (r *runResult) checkCostWithinTwice(first, end int, usual []slotRow) {
	r.t.Helper()
	getMean := func(slots []slotRow) (mean float64) {
		for _, slot := range slots {
			mean += float64(slot.Datagrams) / float64(len(slots))
		}
		return mean
	}
	if actual := getMean(r.slots[first:end]); actual > 2*getMean(usual) {
		r.t.Errorf("datagrams_per_slot=%.0f in slots %d to %d, expected at most twice %.0f", actual, first, end-1, getMean(usual))
	}
}

func TestSlowLinksCostOnlyTime(t *testing.T) {
	t.Parallel()
	const slotCount = 200
	usual := runSimulation(t, parseScenario(t, mediumCluster+changingOutput+"slots: 40"), sim.Options{}).slots
	for name, network := range map[string]struct{ target, link string }{
		"one site on LTE":       {oneSite, cellularLink},
		"one site on 64 kbit/s": {oneSite, "rate_kbit_s: 64"},
		"one zone at 20 ms":     {"{zone: 2}", "delay_ms: 20, jitter_ms: 10"},
		"tunnels":               {allSites, "overhead_bytes: 56"},
		"15 ms":                 {allSites, "delay_ms: 15"},
		"50 ms":                 {allSites, "delay_ms: 50"},
		"100 ms":                {allSites, "delay_ms: 100"},
		"256 kbit/s":            {allSites, "rate_kbit_s: 256"},
		"128 kbit/s":            {allSites, "rate_kbit_s: 128"},
	} {
		for _, isDeclared := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s,declared=%t", name, isDeclared), func(t *testing.T) {
				t.Parallel()
				result := runSimulationWithStatuses(t, parseScenario(t, mediumCluster+changingOutput+"slots: %d\nlink_overrides: [{target: %s, declared: %t, %s}]",
					slotCount, network.target, isDeclared, network.link), sim.Options{})
				result.checkActingTogether(0, slotCount)
				result.checkCostWithinTwice(0, slotCount, usual)
				if fastest := slices.MaxFunc(result.LinkClasses, func(a, b report.LinkClass) int { return a.Controllers - b.Controllers }); network.target != allSites && fastest.OnTimeFraction < 1 {
					t.Errorf("link_class=%+v, expected the sites on reference links to decide every slot on time", fastest)
				}
			})
		}
	}
}

// A budget cannot be measured, so it is always declared.
func TestNarrowLinksWithSmallBudgetsCostOnlyTime(t *testing.T) {
	t.Parallel()
	for name, links := range map[string]string{
		"all":      "link: {rate_kbit_s: 128, budget_per_slot: 64}",
		"one site": "link_overrides: [{target: " + oneSite + ", declared: true, rate_kbit_s: 64, budget_per_slot: 16}]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSimulationWithStatuses(t, parseScenario(t, mediumCluster+changingOutput+"slots: 200\n%s", links), sim.Options{}).checkActingTogether(0, 200)
		})
	}
}

const fallbackSlot, fallbackEndSlot = 20, 140

// runEachFallback makes a site or the whole network slower than declared, from fallbackSlot until fallbackEndSlot.
func runEachFallback(t *testing.T, slotCount int, check func(*testing.T, *runResult)) {
	t.Parallel()
	for name, network := range map[string]struct{ target, link string }{
		"one site on LTE":       {oneSite, cellularLink},
		"one site on 64 kbit/s": {oneSite, "rate_kbit_s: 64"},
		"all at 25 ms":          {allSites, "delay_ms: 25"},
		"all at 256 kbit/s":     {allSites, "rate_kbit_s: 256"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, runSimulationWithStatuses(t, parseScenario(t, mediumCluster+changingOutput+"slots: %d\nfaults: [{at_slot: %d, action: link_change, target: %s, link: {%s}, duration_ms: %d}]",
				slotCount, fallbackSlot, network.target, network.link, (fallbackEndSlot-fallbackSlot)*250), sim.Options{}))
		})
	}
}

func TestFallbackToASlowerLinkIsAdaptedToAndUndone(t *testing.T) {
	const recoveredSlot, slotCount = fallbackEndSlot + 160, 340
	runEachFallback(t, slotCount, func(t *testing.T, result *runResult) {
		result.checkActingTogether(fallbackSlot+discoverySlots, slotCount)
		result.checkCostWithinTwice(fallbackSlot, fallbackEndSlot, result.slots[:fallbackSlot])
		if link := result.statuses[learnerID][fallbackSlot+discoverySlots].Link; link.Scheduled == link.Declared || link.MeasuredRoundTrip == 0 {
			t.Errorf("link=%+v 10 s after the change, expected a measurement and a slower schedule", link)
		}
		actionDelay := result.statuses[0][0].ActionDelay
		result.checkStatuses(recoveredSlot, slotCount, "the declared schedule", func(status *model.Status) bool {
			return status.Link.Scheduled == status.Link.Declared && status.ActionDelay == actionDelay
		})
		result.checkOnTime(recoveredSlot, slotCount)
	})
}

func TestOneWayLossBetweenTwoControllersFencesNobody(t *testing.T) {
	t.Parallel()
	const size, slotCount = 7, 120
	for from := range model.NodeID(size) {
		for to := range model.NodeID(size) {
			if from == to {
				continue
			}
			t.Run(fmt.Sprintf("from=%d,to=%d", from, to), func(t *testing.T) {
				t.Parallel()
				result := runSimulationWithStatuses(t, parseScenario(t, withoutLoss+"controllers: %d\nmax_faults: 2\nslots: %d", size, slotCount), sim.Options{
					DropDatagram: func(datagram sim.TracedDatagram) bool { return datagram.From == from && datagram.To == to },
				})
				result.checkNoFence()
				result.checkOnTime(0, slotCount)
				result.checkMarked(0, slotCount)
			})
		}
	}
}
