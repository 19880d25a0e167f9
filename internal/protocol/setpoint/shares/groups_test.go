package shares

import (
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const (
	north model.GroupID = iota + 1
	pocket
	south
	block
)

func newGroupCluster() *model.Cluster {
	cluster := model.NewCluster(6, 1, 1)
	cluster.Policy.SheddableKilowatts = []uint32{100, 100, 200, 100, 100, 400}
	cluster.Policy.Groups = []model.Group{
		{ID: north, Name: "North", Sites: []model.NodeID{0, 1, 2}}, {ID: pocket, Name: "North/Pocket", Sites: []model.NodeID{0}},
		{ID: south, Name: "South", Sites: []model.NodeID{3, 4}}, {ID: block, Name: "Northern", Sites: []model.NodeID{2, 3}},
	}
	return &cluster
}

func newOutput(kilowatts uint32, levels map[model.GroupID]uint32) model.Output {
	output := model.Output{Kilowatts: kilowatts}
	for id, level := range levels {
		output.Levels = output.Levels.ReplaceLevel(id, level)
	}
	return output
}

func TestSharesOfGroupsAndGridAddUp(t *testing.T) {
	type levels = map[model.GroupID]uint32
	for name, test := range map[string]struct {
		output   model.Output
		expected []uint32
	}{
		"two areas":                        {newOutput(0, levels{north: 40, south: 26}), []uint32{10, 10, 20, 13, 13, 0}},
		"with the grid":                    {newOutput(100, levels{north: 40}), []uint32{20, 20, 40, 10, 10, 40}},
		"nested load counts":               {newOutput(0, levels{north: 40, pocket: 20}), []uint32{25, 5, 10, 0, 0, 0}},
		"nested load exceeds its parent":   {newOutput(0, levels{north: 40, pocket: 70}), []uint32{70, 0, 0, 0, 0, 0}},
		"a longer name is not nested":      {newOutput(0, levels{north: 40, block: 30}), []uint32{10, 10, 40, 10, 0, 0}},
		"others take what a block has off": {newOutput(70, levels{block: 300, south: 50}), []uint32{10, 10, 200, 100, 59, 41}},
	} {
		testutil.RequireEqual(t, name, DivideOutput(newGroupCluster(), test.output).SiteKilowatts, test.expected)
	}
}

func TestDivisionWithoutLevelsEqualsGetShare(t *testing.T) {
	random, cluster := rand.New(rand.NewPCG(1, 0)), newGroupCluster()
	for range 200 {
		kilowatts := random.Uint32N(1200)
		for id, actual := range DivideOutput(cluster, model.Output{Kilowatts: kilowatts}).SiteKilowatts {
			expected, _ := GetShare(cluster, model.NodeID(id), kilowatts)
			testutil.RequireEqual(t, "share", actual, expected)
		}
	}
}

func TestStatusSeparatesShedAbsentAndMissingLoad(t *testing.T) {
	cluster := newGroupCluster()
	statuses := DescribeGroups(cluster, newOutput(0, map[model.GroupID]uint32{pocket: 30, south: 150, block: 300}),
		map[model.NodeID]uint32{3: 100})
	groups := cluster.Policy.Groups
	testutil.RequireEqual(t, "statuses", statuses, []model.GroupStatus{
		{Group: &groups[0], LoadKilowatts: 400, ShedKilowatts: 30},
		{Group: &groups[1], LoadKilowatts: 100, LevelKilowatts: 30, ShedKilowatts: 30},
		{Group: &groups[2], LoadKilowatts: 200, LevelKilowatts: 150, ShedKilowatts: 100, AbsentSiteCount: 1, ShortfallKilowatts: 50},
		{Group: &groups[3], LoadKilowatts: 300, LevelKilowatts: 300, ShedKilowatts: 200, AbsentKilowatts: 100, AbsentSiteCount: 1},
	})
}

func TestSumCountsNestedLevelsOnce(t *testing.T) {
	cluster := newGroupCluster()
	for expected, levels := range map[int64]map[model.GroupID]uint32{
		7: nil, 37: {pocket: 30}, 107: {north: 100, pocket: 30}, 87: {north: 20, pocket: 30, south: 50},
	} {
		output := newOutput(7, levels)
		testutil.RequireEqual(t, "sum", SumOutput(cluster, output), expected)
		testutil.RequireEqual(t, "sum of the shares", int64(sumLoads(DivideOutput(cluster, output).SiteKilowatts)), expected)
	}
}
