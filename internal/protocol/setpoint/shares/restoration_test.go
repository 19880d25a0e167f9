package shares

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func newLoadCluster(loads ...uint32) *model.Cluster {
	cluster := model.NewCluster(max(len(loads), 3), 1, 1)
	cluster.Policy = model.Policy{SheddableKilowatts: loads, RestoresOnlyOnRelease: true}
	return &cluster
}

func TestRestoredLoadOfAChange(t *testing.T) {
	shadow, removed := newLoadCluster(100, 100, 100), newLoadCluster(100, 100, 0)
	shadow.Policy.IsShadow, removed.Removed = true, []model.NodeID{2}
	for name, test := range map[string]struct {
		current, next     *model.Cluster
		expectedKilowatts uint64
		mayRestoreLoad    bool
	}{
		"total below the output": {newLoadCluster(100, 100, 100), newLoadCluster(10, 10, 10), 60, true},
		"total above the output": {newLoadCluster(100, 100, 100), newLoadCluster(50, 50, 50), 0, true},
		"all loads doubled":      {newLoadCluster(100, 100, 100), newLoadCluster(200, 200, 200), 0, false},
		"load moved":             {newLoadCluster(100, 100, 100), newLoadCluster(0, 200, 100), 30, true},
		"site added":             {newLoadCluster(100, 100, 100), newLoadCluster(100, 100, 100, 300), 45, true},
		"site removed":           {newLoadCluster(100, 100, 100), removed, 0, false},
		"loads deleted":          {newLoadCluster(100, 100, 100), newLoadCluster(), 90, true},
		"shadow mode":            {newLoadCluster(100, 100, 100), shadow, 90, true},
		"shadow mode, no loads":  {newLoadCluster(), shadow, 90, true},
		"end of shadow mode":     {shadow, newLoadCluster(10, 10, 10), 0, false},
	} {
		testutil.RequireEqual(t, name+": restored kW", SumRestoredLoad(test.current, test.next, 90), test.expectedKilowatts)
		testutil.RequireEqual(t, name+": MayRestoreLoad", MayRestoreLoad(test.current, test.next), test.mayRestoreLoad)
	}
}
