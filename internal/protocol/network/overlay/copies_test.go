package overlay_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

// newMixedTopology returns size controllers on the link common, of which every period-th has the link rare.
func newMixedTopology(size int, common, rare model.Link, period int) *overlay.Topology {
	cluster := model.NewCluster(size, 30, 20)
	for id := range size {
		if cluster.Links = append(cluster.Links, common); id%period == 0 {
			cluster.Links[id] = rare
		}
	}
	return overlay.NewTopology(cluster)
}

func newLinkWithDelay(link model.Link, delayMs int) model.Link {
	link.Delay = time.Duration(delayMs) * time.Millisecond
	return link
}

// countCopies returns how many copies of a decision with urgency each controller gets.
func countCopies(layout *overlay.Layout, urgency overlay.Urgency) map[model.NodeID]int {
	counts := map[model.NodeID]int{}
	for sender, position := range layout.Positions {
		for _, index := range position.Receivers {
			if receiver := layout.Positions[index]; receiver.Parent != sender && urgency >= receiver.CopyUrgency {
				counts[layout.GetOccupant(index)]++
			}
		}
	}
	return counts
}

func TestSteadySlotsHaveCopiesOnlyWhereTheDeadlineNeedsThem(t *testing.T) {
	for delayMs, expectedSteadyCount := range map[int]int{5: 0, 9: 0, 13: 1000, 25: 0, 40: 0} {
		link := newLinkWithDelay(model.GetReferenceLink(), delayMs)
		topology := newMixedTopology(1000, link, link, 1)
		layout := topology.GetLayout(slot, topology.Initial)
		steady, changed := countCopies(layout, overlay.UrgencySteady), countCopies(layout, overlay.UrgencyChanged)
		if len(steady) != expectedSteadyCount || len(changed) != 1000 {
			t.Errorf("delay_ms=%d: %d controllers get copies in a steady slot and %d in a change, expected %d and 1000",
				delayMs, len(steady), len(changed), expectedSteadyCount)
		}
	}
}

func TestMeteredLinksGetNoRoleAndCopiesOnlyOfChanges(t *testing.T) {
	for _, delayMs := range []int{2, 13, 40} {
		unmetered := newLinkWithDelay(model.GetReferenceLink(), 13)
		metered := newLinkWithDelay(unmetered, delayMs)
		metered.IsMetered = true
		topology := newMixedTopology(1000, metered, unmetered, 3)
		for _, duty := range topology.ListDuties(slot, nil, nil) {
			if topology.Cluster.GetLink(duty.ID).IsMetered {
				t.Fatalf("delay_ms=%d: duty=%+v is on a metered link", delayMs, duty)
			}
		}
		layout := topology.GetLayout(slot, topology.Initial)
		unchanged, changed := countCopies(layout, overlay.UrgencyUnchanged), countCopies(layout, overlay.UrgencyChanged)
		for id := model.NodeID(1); id < 1000; id += 3 {
			if sentCount := len(layout.GetPosition(id).Receivers); sentCount > 0 || unchanged[id] > 0 || changed[id] == 0 {
				t.Fatalf("delay_ms=%d: id=%d sends %d copies and gets %d, or %d in a change; expected 0, 0 and at least 1",
					delayMs, id, sentCount, unchanged[id], changed[id])
			}
		}
	}
}

func TestLeavesGetNoCopiesThatGainNothing(t *testing.T) {
	withTrunks := model.NewCluster(1000, 30, 20)
	withTrunks.TrunkKbitPerSecond = 2000
	for name, topology := range map[string]*overlay.Topology{
		"narrow trunks": overlay.NewTopology(withTrunks),
		"slower leaves": newMixedTopology(1000, model.GetReferenceLink(), newLinkWithDelay(model.GetReferenceLink(), 50), 20),
	} {
		layout := topology.GetLayout(slot, topology.Initial)
		for id := range countCopies(layout, overlay.UrgencyChanged) {
			if position := layout.GetPosition(id); position.IsLeaf() && !position.IsSlow {
				t.Fatalf("%s: id=%d gets a copy, expected none", name, id)
			}
		}
	}
}

func TestFewUnmeteredLinksTakeAllRolesIfTheirBudgetsSuffice(t *testing.T) {
	cluster, metered := model.NewCluster(80, 3, 4), newLinkWithDelay(model.GetReferenceLink(), 25)
	metered.IsMetered = true
	for id := range cluster.GetSize() {
		if cluster.Links = append(cluster.Links, metered); id%8 == 0 {
			cluster.Links[id] = fibreLink
		}
	}
	for _, duty := range overlay.NewTopology(cluster).ListDuties(slot, nil, nil) {
		if cluster.GetLink(duty.ID).IsMetered {
			t.Fatalf("duty=%+v is on a metered link", duty)
		}
	}
}

func TestRelaysOfRelaysGetACopyOfSteadySlotsInALargeCluster(t *testing.T) {
	link := model.GetReferenceLink()
	topology := newMixedTopology(10000, link, link, 1)
	layout := topology.GetLayout(slot, topology.Initial)
	steady := countCopies(layout, overlay.UrgencySteady)
	if len(steady) == 0 || layout.Timing.RelaysSteadyDecision {
		t.Fatalf("%d controllers get copies, RelaysSteadyDecision=%t; expected some, and false", len(steady), layout.Timing.RelaysSteadyDecision)
	}
	for id := range steady {
		if layout.GetPosition(id).IsLeaf() {
			t.Errorf("leaf %d gets a copy of a steady slot, expected only relays to", id)
		}
	}
}
