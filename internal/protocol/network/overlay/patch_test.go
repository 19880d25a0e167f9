package overlay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const patchRotation = 3

// newTieredCluster returns a cluster in which a tenth of the links is fibre, and a fifth cellular.
func newTieredCluster(size int) model.Cluster {
	cluster := model.NewCluster(size, 30, 20)
	cluster.Links = slices.Repeat([]model.Link{cluster.Link}, size)
	for id := 0; id < size; id += 10 {
		cluster.Links[id] = model.Link{RateKbitPerSecond: 10_000, Delay: 5 * time.Millisecond, LossPercent: 0.01, BudgetPerSlot: 512}
		cluster.Links[id+1] = model.Link{RateKbitPerSecond: 2000, Delay: 40 * time.Millisecond, LossPercent: 0.5, BudgetPerSlot: 64}
		cluster.Links[id+2] = cluster.Links[id+1]
	}
	return cluster
}

// drawSlowdowns returns slowdowns of a relay, an acceptor and count further controllers.
func drawSlowdowns(random *rand.Rand, topology *Topology, count int) (links roster.Roster) {
	base := topology.buildTree(patchRotation, links, false)
	ids := []model.NodeID{base.occupants[base.relays[random.IntN(len(base.relays))]], topology.Committee[random.IntN(len(topology.Committee))]}
	for range count {
		ids = append(ids, model.NodeID(random.IntN(topology.Cluster.GetSize())))
	}
	for _, id := range roster.NewSet(ids) {
		slowdown := roster.Slowdown{Delay: uint16(9 + random.IntN(60)), Serialization: uint16(random.IntN(2) * 20)}
		links.Conditions = append(links.Conditions, roster.Entry{ID: id, Condition: roster.Condition{Slowdown: slowdown}})
	}
	return links
}

// requireCoveredLinks checks each position of tree against the links of its occupant and its parent.
func requireCoveredLinks(t *testing.T, topology *Topology, tree *Tree) {
	t.Helper()
	timing, receivedCounts := &tree.Timing, make([]int, len(tree.Positions))
	getPath := func(index int) Path {
		if id := tree.occupants[index]; !tree.Positions[index].IsHead() {
			return topology.GetPath(id, tree.links.GetSlowdown(id))
		}
		return timing.Core
	}
	for index := range tree.Positions {
		for _, receiver := range tree.Positions[index].Receivers {
			receivedCounts[receiver]++
		}
	}
	for index, position := range tree.Positions {
		if position.IsHead() {
			continue
		}
		parent, path, parentPath := tree.Positions[position.Parent], getPath(index), getPath(position.Parent)
		isSlowed := !tree.links.IsPreferred(tree.occupants[index])
		for name, holds := range map[string]bool{
			"a slow link is a leaf": !isSlowed || position.IsLeaf(),
			"hop":                   position.Hop == parentPath.GetHop(path) && position.Hop <= timing.SlowestHop,
			"arrival":               position.Arrival >= parent.Arrival+parentPath.GetLatency(path) && position.Arrival <= timing.VerdictSpread,
			"acknowledgement":       parent.Arrival+parent.AckTime >= position.Arrival+position.AckTime+position.Hop,
			"sends":                 position.AckTime >= path.getBurst(len(position.Receivers)),
			"clock uncertainty":     path.getUncertainty(timing.voter) <= timing.Uncertainty,
			"probe allowance":       getProbeAllowance(path, timing.voter) <= timing.probeAllowance,
			"copies":                !isSlowed || position.AckCopies == 0 || receivedCounts[index] > 1,
		} {
			if !holds {
				t.Fatalf("%s: position=%d is %+v below %+v, with timing=%+v", name, index, position, *parent, *timing)
			}
		}
	}
}

func requireSimilarTiming(t *testing.T, patched, complete *Tree) {
	t.Helper()
	actual, expected := &patched.Timing, &complete.Timing
	t.Log(patched.links.Network.Delay, len(patched.links.Conditions),
		actual.Announce+actual.Spread, expected.Announce+expected.Spread, actual.ActionTime, expected.ActionTime)
	if actual.Announce+actual.Spread > (expected.Announce+expected.Spread)*11/10 || actual.ActionTime > expected.ActionTime*5/4 {
		t.Errorf("timing=%+v, expected about %+v", *actual, *expected)
	}
}

func TestPatchedTreeCoversEveryLinkAndIsAboutAsFastAsACompleteOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, cluster := range []model.Cluster{model.NewCluster(2500, 30, 20), newTieredCluster(2500)} {
		topology := NewTopology(cluster)
		for _, count := range []int{0, 1, 5, 30, 120} {
			links := drawSlowdowns(random, topology, count)
			patched, complete := topology.buildPatch(patchRotation, links, false), topology.buildCompleteTree(patchRotation, links, false)
			requireCoveredLinks(t, topology, patched)
			requireSimilarTiming(t, patched, complete.Tree)
		}
	}
}

// Controllers that have seen different earlier rosters must agree on the tree.
func TestPatchedTreeDoesNotDependOnEarlierPatches(t *testing.T) {
	random, used := rand.New(rand.NewPCG(3, 4)), NewTopology(newTieredCluster(2500))
	links := drawSlowdowns(random, used, 20)
	expected, first := NewTopology(used.Cluster).buildTree(patchRotation, links, false), used.buildTree(patchRotation, links, false)
	for _, count := range []int{100, 100, 500} {
		other := drawSlowdowns(random, used, count)
		used.buildTree(patchRotation, other, true)
		other.Network.Delay = 7
		used.buildTree(patchRotation, other, false)
	}
	testutil.RequireEqual(t, "base", used.buildTree(patchRotation, roster.Roster{}, false),
		NewTopology(used.Cluster).buildTree(patchRotation, roster.Roster{}, false))
	testutil.RequireEqual(t, "first tree", first, expected)
	testutil.RequireEqual(t, "later tree", used.buildTree(patchRotation, links, false), expected)
}

func BenchmarkTreeOfTenThousandControllers(b *testing.B) {
	topology := NewTopology(model.NewCluster(model.MaxControllers, 30, 20))
	var delayed roster.Roster
	builds := map[string]func(){
		"shape":    func() { topology.buildShape(patchRotation, roster.Roster{}) },
		"complete": func() { topology.buildCompleteTree(patchRotation, roster.Roster{}, false) },
		"delay of all links": func() {
			delayed.Network.Delay = 1 + delayed.Network.Delay%2
			topology.buildPatch(patchRotation, delayed, false)
		},
		"layout": func() { topology.buildLayout(patchRotation, topology.Initial) },
	}
	for _, count := range []int{1, 150} {
		links := drawSlowdowns(rand.New(rand.NewPCG(1, 2)), topology, count)
		builds[fmt.Sprint("patch of ", len(links.Conditions))] = func() { topology.buildPatch(patchRotation, links, false) }
	}
	for name, build := range builds {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				build()
			}
		})
	}
}

func TestLargeClusterKeepsMostOfItsTreeAfterASlowdown(t *testing.T) {
	topology := NewTopology(model.NewCluster(minPatchedMembers, 30, 20))
	links := drawSlowdowns(rand.New(rand.NewPCG(5, 6)), topology, 1)
	base, next := topology.GetTree(patchRotation*RotationSlots, topology.Initial), topology.GetTree(patchRotation*RotationSlots, &links)
	rebuiltCount := 0
	for _, index := range base.relays {
		if &base.Positions[index].Receivers[0] != &next.Positions[index].Receivers[0] {
			rebuiltCount++
		}
	}
	copiedCount := 0
	for index, position := range base.Positions {
		if position != next.Positions[index] {
			copiedCount++
		}
	}
	if limit := len(base.Positions) / 3; copiedCount > limit {
		t.Errorf("the patch has copied %d positions, expected at most %d", copiedCount, limit)
	}
	if limit := maxCopies * len(links.Conditions); rebuiltCount > limit {
		t.Errorf("%d of %d relays have a new list of receivers, expected at most %d", rebuiltCount, len(base.relays), limit)
	}
}

func TestSmallDelayOfAllLinksNeedsNoNewShapeInALargeCluster(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for _, cluster := range []model.Cluster{model.NewCluster(2500, 30, 20), newTieredCluster(2500)} {
		topology := NewTopology(cluster)
		for _, delay := range []uint16{1, 3, 7, 15, 18, 100, 400} {
			for _, links := range []roster.Roster{{}, drawSlowdowns(random, topology, 20)} {
				links.Network.Delay = delay
				for index := range links.Conditions {
					links.Conditions[index].Slowdown.Delay += delay
				}
				patched := topology.GetTree(patchRotation*RotationSlots, &links)
				requireCoveredLinks(t, topology, patched)
				// A flatter shape can be faster, but must not be needed for the deadline.
				if patched.Timing.Announce+patched.Timing.Spread > model.DecisionDeadline {
					complete := NewTopology(cluster).buildCompleteTree(patchRotation, links, false)
					requireSimilarTiming(t, patched, complete.Tree)
				}
			}
			testutil.RequireEqual(t, "has only the declared shape", len(topology.shapes) == 1, delay < minBaseDelay)
		}
	}
}
