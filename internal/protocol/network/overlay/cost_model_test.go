package overlay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

var fibreLink = model.Link{RateKbitPerSecond: 10_000, Jitter: time.Millisecond, LossPercent: 0.01, BudgetPerSlot: 512}

// countHops returns the hops from a leaf's offer until the last leaf has the decision.
func countHops(layout *overlay.Layout) int {
	const coordinatorHops = 3
	depth, offerHops := 0, 1
	for index := range layout.Positions {
		level := 0
		for position := layout.Positions[index]; !position.IsHead(); position = layout.Positions[position.Parent] {
			level++
		}
		if depth = max(depth, level); layout.MergesOffers(layout.Positions[index]) {
			offerHops = max(offerHops, level+1)
		}
	}
	return offerHops + coordinatorHops + depth
}

func TestCostModelRemovesHopsWhereTheyCostMoreThanBursts(t *testing.T) {
	reference := model.GetReferenceLink()
	for _, test := range []struct {
		size, delayMs int
		rare          model.Link
		expectedHops  int
	}{{1000, 5, reference, 7}, {1000, 16, reference, 6}, {1000, 20, fibreLink, 5}, {2500, 20, fibreLink, 5}} {
		common, rare := newLinkWithDelay(reference, test.delayMs), newLinkWithDelay(test.rare, test.delayMs)
		topology := newMixedTopology(test.size, common, rare, 10)
		layout := topology.GetLayout(slot, topology.Initial)
		hopCount, end := countHops(layout), layout.Timing.Announce+layout.Timing.Spread
		if hopCount != test.expectedHops || end > model.DecisionDeadline {
			t.Errorf("%+v: %d hops end at %v, expected within %v", test, hopCount, end, model.DecisionDeadline)
		}
	}
}

func TestOneMoreMillisecondOfDelayAddsAtMostOnePerHop(t *testing.T) {
	const maxStep = 9 * time.Millisecond
	previousEnd := model.Never
	for delayMs := 1; delayMs <= 40; delayMs++ {
		link := newLinkWithDelay(model.GetReferenceLink(), delayMs)
		topology := newMixedTopology(1000, link, link, 1)
		timing := topology.GetLayout(slot, topology.Initial).Timing
		end := timing.Announce + timing.Spread
		if end-maxStep > previousEnd {
			t.Errorf("delay_ms=%d: the broadcast ends at %v, expected at most %v after %v", delayMs, end, maxStep, previousEnd)
		}
		previousEnd = end
	}
}

func TestOffersOfAllSitesFitTheCollectorsBudgets(t *testing.T) {
	for _, size := range []int{150, 400, 1000, 1500} {
		link := newLinkWithDelay(model.GetReferenceLink(), 25)
		topology := newMixedTopology(size, link, link, 1)
		layout, offerCounts := topology.GetLayout(slot, topology.Initial), map[overlay.OfferReceiver]int{}
		for id := range model.NodeID(size) {
			primary, backup := layout.GetOfferReceivers(layout.GetIndex(id))
			offerCounts[primary]++
			offerCounts[backup]++
		}
		collectors := topology.GetRoles(layout.GetCollectorSlot(slot), topology.Initial).Collectors
		if len(roster.NewSet(slices.Clone(collectors))) != len(layout.Collectors) {
			t.Fatalf("size=%d: collectors=%v, expected %d distinct ones", size, collectors, len(layout.Collectors))
		}
		for group, id := range collectors {
			load := offerCounts[overlay.OfferReceiver{Index: group, IsCollector: true}]
			if topology.GetRoles(slot, topology.Initial).HasRootDuty(id) {
				load += layout.Timing.ProposeFanOut
			}
			if load == 0 || load > link.BudgetPerSlot*7/8 {
				t.Errorf("size=%d: collector=%d receives %d datagrams, expected 1 to 7/8 of its budget", size, id, load)
			}
		}
	}
}

func TestCellularSitesKeepTheCommonCutOffIfWiredSitesStayOnTime(t *testing.T) {
	cellular := model.Link{
		RateKbitPerSecond: 2000, Delay: 30 * time.Millisecond, Jitter: 15 * time.Millisecond, LossPercent: 0.5, BudgetPerSlot: 64,
	}
	topology := newMixedTopology(2500, cellular, newLinkWithDelay(fibreLink, 20), 10)
	if position := topology.GetLayout(slot, topology.Initial).GetPosition(1); !position.IsSlow || position.Lead != 0 {
		t.Errorf("position=%+v, expected a slow leaf without a lead", *position)
	}
}
