package plan

import (
	"context"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newMixedCluster has 100 controllers, of which every fifth has a longer link through a tunnel.
func newMixedCluster() model.Cluster {
	cluster := model.NewCluster(100, 6, 5)
	cluster.Links = slices.Repeat([]model.Link{cluster.Link}, cluster.GetSize())
	for id := 0; id < cluster.GetSize(); id += 5 {
		cluster.Links[id].Delay, cluster.Links[id].OverheadBytes = 8*time.Millisecond, 56
	}
	return cluster
}

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual/expected-1) <= tolerance) {
		t.Errorf("%s=%.1f, expected within %.0f%% of %.1f", name, actual, 100*tolerance, expected)
	}
}

// The plan counts traced datagrams, and the summary the links' records.
func TestTrafficByClassMatchesTheLinkRecords(t *testing.T) {
	cluster := newMixedCluster()
	prediction := predictShortRun(t, cluster).Calm
	summary, err := sim.Run(t.Context(), newCalmScenario(&cluster, Options{SlotCount: MinSlotCount}), sim.Options{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "class count", len(prediction.LinkClasses), 2)
	for _, class := range prediction.LinkClasses {
		recorded := summary.LinkClasses[slices.IndexFunc(summary.LinkClasses, func(other report.LinkClass) bool { return other.OverheadBytes == class.OverheadBytes })]
		metered := getRole(class.Roles, RoleAnyController)
		requireNear(t, "bytes_per_slot", metered.BytesPerSlot, recorded.BytesPerSlot, 0.01)
		requireNear(t, "bytes_per_month", metered.BytesPerMonth, recorded.BytesPerSlot*4*3600*24*30, 0.01)
		var holderCount, bytes float64
		for _, role := range slotRoles {
			traffic := getRole(class.Roles, role)
			holderCount, bytes = holderCount+traffic.HolderCount, bytes+traffic.HolderCount*traffic.BytesPerSlot
		}
		requireNear(t, "holders of all roles", holderCount, float64(class.ControllerCount), 1e-9)
		requireNear(t, "bytes of all roles", bytes, metered.BytesPerSlot*holderCount, 1e-9)
	}
}

func TestPlanIsDeterministicAndIgnoresRestoration(t *testing.T) {
	cluster := newMixedCluster()
	expected := predictShortRun(t, cluster)
	cluster.MaxSetpointKilowatts, cluster.Policy.RestoresOnlyOnRelease = 1, true
	if actual := predictShortRun(t, cluster); !reflect.DeepEqual(actual, expected) {
		t.Errorf("plan:\n%s\nexpected:\n%s", actual.FormatText(), expected.FormatText())
	}
	if calm := expected.Calm; calm.OutputChangeCount < MinSlotCount/2 || calm.ActionP50Ms < calm.DecisionP50Ms || float64(calm.DecisionP50Ms) < expected.Roofline.FloorMs {
		t.Errorf("calm=%+v, expected many output changes, after their decisions and the floor", calm)
	}
}

func TestStormKeepsAtMostMaxFaultsDown(t *testing.T) {
	for _, maxFaults := range []int{0, 1, 2, 3, 4, 9} {
		cluster, minHealthyCount := model.NewCluster(30, maxFaults, 3), 30
		runningCounts := map[int]int{}
		_, err := sim.Run(t.Context(), newStormScenario(&cluster, Options{SlotCount: 100}), sim.Options{
			OnSlot:   func(result report.SlotResult) { minHealthyCount = min(minHealthyCount, result.HealthyCount) },
			OnStatus: func(at sim.Time, _ model.Status) { runningCounts[int(at.Slot)]++ },
		})
		testutil.RequireNoError(t, err)
		for slot, count := range runningCounts {
			if _, hasPrevious := runningCounts[slot-1]; hasPrevious && count < 30-maxFaults {
				t.Errorf("max_faults=%d slot=%d: %d of 30 controllers run", maxFaults, slot, count)
			}
		}
		if minHealthyCount > 30-maxFaults {
			t.Errorf("max_faults=%d: at least %d controllers were healthy, expected the storm to reach max_faults", maxFaults, minHealthyCount)
		}
	}
}

func TestCancellationIsAnError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Predict(ctx, newMixedCluster(), Options{}); !errors.Is(err, context.Canceled) {
		t.Errorf("error=%v, expected context.Canceled", err)
	}
}

func TestQuietDayHasHigherBytesForLateDatagrams(t *testing.T) {
	for _, class := range predictShortRun(t, newMixedCluster()).Quiet.LinkClasses {
		if bytes := getRole(class.Roles, RoleAnyController).BytesPerMonth; class.LateBytesPerMonth <= bytes {
			t.Errorf("link=%v: late_bytes_per_month=%.0f, expected more than %.0f", class.Link, class.LateBytesPerMonth, bytes)
		}
	}
}
