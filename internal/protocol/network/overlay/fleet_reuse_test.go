package overlay

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestDerivedTopologySharesOnlyAnEqualFleet(t *testing.T) {
	cluster := model.NewCluster(9, 1, 3)
	cluster.Policy.Feeders = model.FeederTable{{Site: 0, Priority: 1, NominalKilowatts: 500}, {Site: 8, Priority: 2, NominalKilowatts: 700}}
	for name, edit := range map[string]func(*model.Cluster){
		"depth":   func(next *model.Cluster) { next.Depth++ },
		"zones":   func(next *model.Cluster) { next.Zones = slices.Repeat([]int{0}, 9) },
		"removal": func(next *model.Cluster) { next.Removed = []model.NodeID{8} },
		"table":   func(next *model.Cluster) { next.Policy.Feeders = next.Policy.Feeders[:1] },
	} {
		first, next := NewTopology(cluster), &model.Configuration{Epoch: 2, Hash: 7, ConfigurationContent: model.ConfigurationContent{Cluster: cluster}}
		edit(&next.Cluster)
		fleet := first.DeriveTopology(next).Fleet
		testutil.RequireEqual(t, name, fleet, allocation.NewFleet(&next.Cluster))
		testutil.RequireEqual(t, name+" shares the fleet", fleet == first.Fleet, name == "depth")
	}
}
