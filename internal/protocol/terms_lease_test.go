package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

func TestLeasesEndEarlierOnlyWithoutAFrameOfThePreviousCommittee(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	// The monotonic clock runs with the slots, so the remainder shows the offset of a lease's end.
	var endOffset time.Duration
	c.onEvent = func(id model.NodeID, event *model.Event) {
		if c.checkEvent(id, event); id == 8 && event.Kind == model.EventLease {
			endOffset = event.Until % model.SlotDuration
		}
	}
	c.runChecked(time.Second)
	usualOffset := endOffset
	c.applyChange(0, func(next *model.Cluster) { next.MaxFaults, next.Committee = 1, next.Committee[:5] })
	c.requireConvergence(30 * time.Second)
	requireMargin := func(after, expected time.Duration) {
		t.Helper()
		c.runChecked(after)
		if margin := usualOffset - endOffset; (margin - expected).Abs() >= timeconst.ClockTolerance/2 {
			t.Errorf("leases end earlier by %v, expected about %v", margin, expected)
		}
	}
	requireMargin(time.Second, 0)
	c.stopMembers(8)
	c.runChecked(2 * time.Second)
	c.startMembers(8)
	requireMargin(2*time.Second, 0)
	running := c.listRunning()
	c.stopMembers(running...)
	c.startMembers(running...)
	topology := c.members[8].topology
	requireMargin(3*time.Second, topology.GetClockBound(0, topology.Initial, 8))
	requireMargin(10*time.Second, 0)
}
