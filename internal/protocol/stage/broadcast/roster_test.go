package broadcast_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/broadcast"
)

func TestLongRosterReachesEachControllerOnceWithASmallFanOut(t *testing.T) {
	topology, content := componenttest.NewTopology(), roster.Roster{}
	for id := range model.NodeID(60) {
		content.Conditions = append(content.Conditions, roster.Entry{ID: 3 * id, Condition: roster.Condition{Slowdown: roster.Slowdown{Delay: uint16(10 + id)}}})
	}
	receivedCounts, maxSentCount := make([]int, topology.Cluster.GetSize()), 0
	for id := range receivedCounts {
		f := componenttest.New(topology, model.NodeID(id))
		f.Decide(slot-1, 100)
		broadcast.New(f.Context, f.Schedule, f.Stubs).Forward(0, f.Learn(componenttest.NewDecide(slot, 200, f.NewRoster(slot-1, 3, content))))
		receivers := componenttest.TakeSent[*wire.Roster](f).To
		for _, receiver := range receivers {
			receivedCounts[receiver]++
		}
		maxSentCount = max(maxSentCount, len(receivers))
	}
	for id, count := range receivedCounts {
		if count != 1 {
			t.Errorf("controller=%d got the roster %d times, expected once", id, count)
		}
	}
	if maxSentCount > 10 {
		t.Errorf("maxSentCount=%d, expected at most 8 children and 2 siblings", maxSentCount)
	}
}
