package hubs

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

// buildCluster makes every coreInterval-th controller a core site with coreBudget, and the others edge sites.
func buildCluster(controllerCount, zoneCount, coreInterval, coreBudget int) model.Cluster {
	cluster := model.NewCluster(controllerCount, 2, zoneCount)
	for id := range controllerCount {
		link := model.GetReferenceLink()
		link.IsEdge = id%coreInterval != 0
		if !link.IsEdge {
			link.RateKbitPerSecond, link.BudgetPerSlot = 10_000, coreBudget
		}
		cluster.Links = append(cluster.Links, link)
	}
	cluster.Cells = AssignCells(&cluster)
	return cluster
}

func requireValid(t *testing.T, cluster *model.Cluster) {
	t.Helper()
	if err := cmp.Or(cluster.Validate(), CheckCapacity(cluster)); err != nil {
		t.Fatal(err)
	}
}

func TestLargeCoreGivesEachCellItsOwnHubsInTwoZones(t *testing.T) {
	cluster := buildCluster(10_000, 40, 10, 512)
	requireValid(t, &cluster)
	if len(cluster.Cells) != 160 {
		t.Errorf("%d cells, expected 4 for the 225 edge sites of each of 40 zones", len(cluster.Cells))
	}
	usedSites := slices.Clone(membership.GetCommittee(&cluster))
	for _, cell := range cluster.Cells {
		if !cluster.AreInSameZone(cell.Hubs[0], cell.Edges[0]) || cluster.AreInSameZone(cell.Hubs[0], cell.Hubs[1]) {
			t.Errorf("hubs=%v of edge %d, expected only the first in its zone", cell.Hubs, cell.Edges[0])
		}
		for _, hub := range cell.Hubs {
			if slices.Contains(usedSites, hub) {
				t.Errorf("hub %d is an acceptor or the hub of another cell", hub)
			}
			usedSites = append(usedSites, hub)
		}
	}
}

func TestSmallCoreSharesHubs(t *testing.T) {
	requireValid(t, new(buildCluster(200, 3, 29, 512)))
}

func TestOverloadedHubIsRefused(t *testing.T) {
	cluster := buildCluster(200, 3, 29, 128)
	if err := cluster.Validate(); err != nil {
		t.Fatal(err)
	}
	if err := CheckCapacity(&cluster); err == nil || !strings.Contains(err.Error(), "budget_per_slot=128") {
		t.Errorf("error=%v, expected one that names the budget", err)
	}
}

func TestChangesMoveNoOtherEdgeAndKeepRemainingHubs(t *testing.T) {
	cluster, random := buildCluster(400, 4, 8, 512), rand.New(rand.NewPCG(1, 2))
	for range 200 {
		previous, id := cluster, model.NodeID(random.IntN(cluster.GetSize()))
		cluster.Links = slices.Clone(cluster.Links)
		switch action := random.IntN(3); {
		case action == 0:
			cluster.Links[id].IsEdge = !cluster.Links[id].IsEdge
		case action == 1 && cluster.IsMember(id):
			cluster.Removed = slices.Sorted(slices.Values(append(slices.Clone(cluster.Removed), id)))
		default:
			cluster.Zones = append(cluster.Zones, cluster.Zones[id])
			cluster.Links = append(cluster.Links, cluster.Links[id])
		}
		cluster.Cells = AssignCells(&cluster)
		requireValid(t, &cluster)
		if repeated := AssignCells(&cluster); !reflect.DeepEqual(repeated, cluster.Cells) {
			t.Fatalf("a second assignment gave %v, expected %v", repeated, cluster.Cells)
		}
		for _, edge := range cluster.ListMembers() {
			before, after := previous.FindCell(edge), cluster.FindCell(edge)
			if before == nil || after == nil {
				continue
			}
			for rank, hub := range before.Hubs {
				if cluster.IsCoreSite(hub) && after.Hubs[rank] != hub {
					t.Fatalf("edge %d has hubs=%v after a change of %d, expected %v", edge, after.Hubs, id, before.Hubs)
				}
			}
		}
	}
}
