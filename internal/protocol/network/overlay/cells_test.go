package overlay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/hubs"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// buildCellTopology makes every coreInterval-th controller a core site with coreBudget, and the others edge sites.
func buildCellTopology(t testing.TB, size, coreInterval, coreBudget int, trunkKbitPerSecond float64) *Topology {
	t.Helper()
	cluster := model.NewCluster(size, 2, 4)
	cluster.TrunkKbitPerSecond = trunkKbitPerSecond
	for id := range size {
		link := model.GetReferenceLink()
		if link.IsEdge = id%coreInterval != 0; !link.IsEdge {
			link.RateKbitPerSecond, link.BudgetPerSlot = 20_000, coreBudget
		}
		cluster.Links = append(cluster.Links, link)
	}
	cluster.Cells = hubs.AssignCells(&cluster)
	if err := cluster.Validate(); err != nil {
		t.Fatal(err)
	}
	return NewTopology(cluster)
}

// drawCellRoster unlists up to half of the members, and slows up to slowCount.
func drawCellRoster(random *rand.Rand, size, slowCount int) *roster.Roster {
	members, unlistedPercent := &roster.Roster{}, random.IntN(50)
	for id := range model.NodeID(size) {
		if random.IntN(100) < unlistedPercent {
			members.Unlisted = append(members.Unlisted, id)
		}
		if random.IntN(size) < slowCount {
			slowdown := roster.Slowdown{Delay: uint16(10 + random.IntN(40))}
			members.Conditions = append(
				members.Conditions,
				roster.Entry{ID: id, Condition: roster.Condition{Slowdown: slowdown}},
			)
		}
	}
	return members
}

func checkCellLayout(t *testing.T, topology *Topology, layout *Layout) {
	t.Helper()
	members, listedCoreCount := layout.Roster, 0
	for _, id := range topology.Cluster.ListMembers() {
		position := layout.GetPosition(id)
		if layout.GetOccupant(layout.GetIndex(id)) != id || position.IsEdge != topology.IsEdge(id) {
			t.Fatalf("id=%d has position=%+v, expected its own, of its kind", id, *position)
		}
		if !position.IsEdge && members.Lists(id) {
			listedCoreCount++
		}
		if position.IsEdge && len(position.Receivers) > 0 ||
			position.IsEdge != layout.Positions[position.Parent].IsHub {
			t.Fatalf("id=%d has position=%+v, expected edge sites to be exactly the leaves of the hubs", id, *position)
		}
	}
	for _, cell := range topology.Cluster.Cells {
		active, standby := layout.GetHubs(cell.Edges[0])
		if topology.IsEdge(standby) || active == standby ||
			layout.GetPosition(cell.Edges[0]).Parent != layout.GetIndex(active) {
			t.Fatalf(
				"hubs=%v: active=%d standby=%d, expected two core sites, the first as the parent",
				cell.Hubs,
				active,
				standby,
			)
		}
		if listedCoreCount > len(topology.Cluster.Cells) && (!members.Lists(active) || !members.Lists(standby)) {
			t.Fatalf(
				"hubs=%v: active=%d standby=%d, expected both among the %d listed core sites",
				cell.Hubs,
				active,
				standby,
				listedCoreCount,
			)
		}
		if members.IsPreferred(cell.Hubs[0]) && active != cell.Hubs[0] {
			t.Fatalf("hubs=%v: active=%d, expected the first hub, which is fit", cell.Hubs, active)
		}
	}
	roles := topology.buildRoles(1, layout)
	if ids := slices.Concat(
		roles.Coordinators,
		roles.Collectors,
		roles.GetCertifiers(),
		roles.GetCoordinators(9),
	); slices.ContainsFunc(
		ids,
		topology.IsEdge,
	) {
		t.Fatalf("roles=%v, expected no edge site", ids)
	}
}

func TestEachCellHasTwoListedHubsUnderAnyRoster(t *testing.T) {
	for name, shape := range map[string]struct {
		size, coreInterval, coreBudget int
		trunkKbitPerSecond             float64
	}{
		"small core":                    {200, 29, 1024, 0},
		"large core":                    {600, 5, 512, 0},
		"narrow trunks":                 {600, 3, 1024, 4000},
		"narrow trunks, small core":     {200, 29, 1024, 4000},
		"patched tree":                  {2400, 8, 512, 0},
		"more hubs than heads can take": {2000, 3, 64, 0},
	} {
		t.Run(name, func(t *testing.T) {
			topology, random := buildCellTopology(
				t,
				shape.size,
				shape.coreInterval,
				shape.coreBudget, shape.trunkKbitPerSecond,
			), rand.New(
				rand.NewPCG(1, 2),
			)
			for trial := range 30 {
				members := drawCellRoster(random, shape.size, []int{0, shape.size / 40, shape.size / 2}[trial%3])
				checkCellLayout(t, topology, topology.buildLayout(trial/10, members))
			}
		})
	}
}

// The edge sites keep their flows open only to the standby hub.
func TestStandbyHubReplacesTheActiveHub(t *testing.T) {
	topology, members := buildCellTopology(t, 600, 5, 512, 0), &roster.Roster{}
	edge := topology.Cluster.Cells[3].Edges[0]
	for range 20 {
		active, standby := topology.buildLayout(0, members).GetHubs(edge)
		members = &roster.Roster{Unlisted: members.Unlisted.Union(roster.Set{active})}
		if successor, _ := topology.buildLayout(0, members).GetHubs(edge); successor != standby {
			t.Fatalf(
				"unlisted=%v: active hub=%d, expected the previous standby hub %d",
				members.Unlisted,
				successor,
				standby,
			)
		}
	}
}

func TestHeadsShareTheCellsEqually(t *testing.T) {
	topology := buildCellTopology(t, 2400, 8, 512, 0)
	layout := topology.GetLayout(0, topology.Initial)
	cellCounts := make([]int, len(layout.Heads))
	for _, index := range layout.hubPositions {
		cellCounts[layout.Positions[index].Group]++
	}
	if slices.Max(cellCounts) > slices.Min(cellCounts)+1 {
		t.Errorf("cells per head=%v, expected a difference of at most 1", cellCounts)
	}
}

// BenchmarkCells times what an edge site builds in a cluster with 1,000 core sites, as the edge sites become more.
func BenchmarkCells(b *testing.B) {
	for _, coreInterval := range []int{2, 10} {
		size := 1000 * coreInterval
		topology := buildCellTopology(b, size, coreInterval, 512, 0)
		slowLinks := roster.Roster{Conditions: drawCellRoster(rand.New(rand.NewPCG(1, 2)), size, 3).Conditions}
		manySlowLinks := roster.Roster{
			Conditions: drawCellRoster(rand.New(rand.NewPCG(1, 2)), size, size*6/100).Conditions,
		}
		members := drawCellRoster(rand.New(rand.NewPCG(3, 4)), size, 0)
		for _, step := range []struct {
			name  string
			build func()
		}{
			{"shape", func() { topology.buildShape(1, roster.Roster{}) }},
			{"many slow links", func() { topology.buildTree(0, manySlowLinks, false) }},
			{"few slow links", func() { topology.buildTree(0, slowLinks, false) }},
			{"layout", func() { topology.buildLayout(0, members) }},
		} {
			b.Run(fmt.Sprintf("%d/%s", size, step.name), func(b *testing.B) {
				for b.Loop() {
					step.build()
				}
			})
		}
	}
}
