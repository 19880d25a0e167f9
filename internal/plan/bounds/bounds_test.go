package bounds

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// countPostalTicks evaluates the recurrence N(T) = N(T-1) + N(T-hopTicks).
func countPostalTicks(controllerCount, hopTicks int) int {
	informedCounts := []int{1}
	for tick := 1; informedCounts[tick-1] < controllerCount; tick++ {
		informedCounts = append(informedCounts, informedCounts[tick-1])
		if tick >= hopTicks {
			informedCounts[tick] += informedCounts[tick-hopTicks]
		}
	}
	return len(informedCounts) - 1
}

func TestBroadcastTimeMatchesPostalRecurrence(t *testing.T) {
	for _, hopTicks := range []int{1, 2, 5, 10, 20, 300} {
		for _, controllerCount := range []int{1, 2, 3, 10, 31, 1000, 1024, 1025, 10_000} {
			actual := GetBroadcastTime(controllerCount, 1, time.Duration(hopTicks))
			if expected := countPostalTicks(controllerCount, hopTicks); int(actual) != expected {
				t.Errorf("controllers=%d hop=%d: ticks=%d, expected %d", controllerCount, hopTicks, actual, expected)
			}
		}
	}
}

func TestReferenceBounds(t *testing.T) {
	expected := Counts{FaultFreeSteps: 2, SynchronousSteps: 31, IndulgentSteps: 32, DecisionDatagrams: 999, GossipCalls: 2994, GossipDatagrams: 2997}
	if actual := GetCounts(1000, 30, 2); actual != expected {
		t.Errorf("counts=%+v, expected %+v", actual, expected)
	}
	roofline := GetRoofline(1000, 30, model.GetReferenceLink(), 64-model.HeaderOverheadBytes)
	if roofline.Broadcast.Round(time.Millisecond) != 28*time.Millisecond || roofline.Floor >= roofline.Broadcast {
		t.Errorf("roofline=%+v, expected a broadcast of 28 ms and a lower floor", roofline)
	}
	if commit := GetRoofline(3, 0, model.GetReferenceLink(), 36).Commit; commit != 0 {
		t.Errorf("max_faults=0: commit=%v, expected 0", commit)
	}
}

func TestOneSlowLinkRaisesOnlyTheBroadcast(t *testing.T) {
	const payloadBytes = 36
	cluster := model.NewCluster(1000, 30, 20)
	expected := GetRoofline(1000, 30, cluster.Link, payloadBytes)
	cluster.Links = slices.Repeat([]model.Link{cluster.Link}, 1000)
	if actual := GetClusterRoofline(&cluster, payloadBytes); actual != expected {
		t.Errorf("equal links: roofline=%+v, expected %+v", actual, expected)
	}
	// 64 bytes take 8 ms at 64 kbit/s, and 0.512 ms on the reference link. 32 bytes take half of that.
	cluster.Links[7] = model.Link{RateKbitPerSecond: 64, Delay: 60 * time.Millisecond, Jitter: 20 * time.Millisecond}
	expected.Floor, expected.Broadcast = 64_256*time.Microsecond, 78_512*time.Microsecond
	expected.Sequential = expected.Collect + expected.Commit + expected.Broadcast
	if actual := GetClusterRoofline(&cluster, payloadBytes); actual != expected {
		t.Errorf("one slow link: roofline=%+v, expected %+v", actual, expected)
	}
}
