package schedule_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const slowSyncTime = 700 * time.Millisecond

type slowDisk struct{ schedule.HostLoad }

func (slowDisk) GetSlowSync() time.Duration { return slowSyncTime }

func TestRoundsUnderAStrideAllowForASlowSync(t *testing.T) {
	for stride, expected := range map[model.Stride]time.Duration{model.Stride1: 0, model.MaxStride: slowSyncTime} {
		f := componenttest.New(componenttest.NewTopology(), 0)
		f.Schedule.HostLoad = slowDisk{f.Stubs}
		f.Learn(componenttest.NewDecide(f.Slot, 100, f.Topology.Initial.AddStride(stride)))
		testutil.RequireEqual(t, "unscheduled delay", f.Schedule.GetUnscheduledDelay(), expected)
	}
}
