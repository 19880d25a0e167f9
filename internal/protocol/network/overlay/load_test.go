package overlay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
)

func TestOverlappingRolesFitIntoSmallBudgets(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		size, maxFaults, budget int
		delay                   time.Duration
	}{{20, 9, 32, 0}, {21, 5, 32, 2 * time.Millisecond}, {40, 12, 32, 2 * time.Millisecond}, {12, 3, 32, 100 * time.Millisecond}, {60, 21, 64, 5 * time.Millisecond}} {
		cluster := model.NewCluster(test.size, test.maxFaults, 5)
		cluster.Link.BudgetPerSlot, cluster.Link.Delay = test.budget, test.delay
		topology := overlay.NewTopology(cluster)
		for offset := range model.Slot(2 * test.size) {
			roles, previous := topology.GetRoles(slot+offset, topology.Initial), topology.GetRoles(slot+offset-1, topology.Initial)
			for id := range model.NodeID(test.size) {
				if spare := roles.GetSpareBudget(id, previous); spare < 0 {
					t.Fatalf("%+v: offset=%d id=%d has spare=%d, expected at least 0", test, offset, id, spare)
				}
			}
		}
	}
}

func TestSmallestBudgetGetsNoRotatingRole(t *testing.T) {
	t.Parallel()
	cluster := model.NewCluster(4, 1, 3)
	cluster.Links = []model.Link{cluster.Link, cluster.Link, cluster.Link, cluster.Link}
	cluster.Links[2].BudgetPerSlot = model.MinBudgetPerSlot
	topology := overlay.NewTopology(cluster)
	for offset := range model.Slot(8) {
		if topology.GetRoles(slot+offset, topology.Initial).HasRootDuty(2) {
			t.Errorf("offset=%d: id=2 has a rotating role, expected none with budget=%d", offset, model.MinBudgetPerSlot)
		}
	}
}

func TestRelayPositionsFitTheBudgetOfASpare(t *testing.T) {
	t.Parallel()
	const size, spareBudget, datagramsPerChild = 57, 32, 3
	cluster := model.NewCluster(size, 6, 5)
	cluster.Link.BudgetPerSlot, cluster.Link.Delay = spareBudget, 10*time.Millisecond
	cluster.Links = slices.Repeat([]model.Link{cluster.Link}, size)
	cluster.Links[0].BudgetPerSlot, cluster.Links[1].BudgetPerSlot = 512, 512
	topology := overlay.NewTopology(cluster)
	for index, position := range topology.GetLayout(slot, topology.Initial).Positions {
		if childCount := len(position.Children); childCount*datagramsPerChild > spareBudget {
			t.Errorf("index=%d has childCount=%d, expected at most %d", index, childCount, spareBudget/datagramsPerChild)
		}
	}
}
