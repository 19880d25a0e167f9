package schedule_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestPullsBeyondABurstGoToMembersThatAreNoServers(t *testing.T) {
	const goodPeriod, burstCount = 9, 8
	cluster := model.NewCluster(761, 16, 17)
	for id := range cluster.GetSize() {
		link := model.Link{RateKbitPerSecond: 64, Delay: time.Millisecond, BudgetPerSlot: 16}
		if id%goodPeriod == 0 {
			link.RateKbitPerSecond, link.BudgetPerSlot = 256, 64
		}
		cluster.Links = append(cluster.Links, link)
	}
	f := componenttest.New(overlay.NewTopology(cluster), 1)
	layout, isServer := f.Schedule.GetRoles(f.Slot).Source, map[model.NodeID]bool{}
	for rank := range layout.GetServerCount() {
		isServer[layout.GetServer(rank)] = true
	}
	for _, expected := range []bool{false, true} {
		hasAskedOtherMember := false
		for range burstCount {
			peer := f.Schedule.ChooseRepairPeer(func(model.NodeID) bool { return true })
			hasAskedOtherMember = hasAskedOtherMember || !isServer[peer]
		}
		testutil.RequireEqual(t, "has asked another member", hasAskedOtherMember, expected)
	}
}
