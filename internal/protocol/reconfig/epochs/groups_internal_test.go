package epochs

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestChangeMustNotEndAnOrderOfAGroup(t *testing.T) {
	const slot = 1000
	newCluster := func(minHold time.Duration, groups ...model.Group) *model.Cluster {
		cluster := model.NewCluster(3, 1, 1)
		cluster.Policy = model.Policy{MinHold: minHold, SheddableKilowatts: []uint32{500, 500, 500}, Groups: groups}
		return &cluster
	}
	newGroup := func(id model.GroupID, name string, sites ...model.NodeID) model.Group {
		return model.Group{ID: id, Name: name, Sites: sites}
	}
	ordered, idle := newGroup(1, "A", 0, 1), newGroup(2, "B", 2)
	var queue shedding.CommandQueue
	var offer shedding.Offer
	cluster, observed := newCluster(0, ordered, idle), shedding.DecodeState(slot, model.Value{})
	request := model.GroupRequest{Groups: model.NewGroupSet(1), Amount: model.Amount{Value: 400}}
	_, err := queue.Submit(cluster, &observed, 0, slot, model.Command{Kind: model.CommandGroupOrder, Group: request})
	testutil.RequireNoError(t, err)
	queue.AddOldest(cluster, &observed, slot+1, &offer)
	base := consensus.Predecessor{Slot: slot + 1}
	_, base.Value.Output = shedding.Decide(cluster, slot+1, shedding.Base{}, offer, &shedding.Evidence{MarkedSlot: slot})

	for name, test := range map[string]struct {
		next *model.Cluster
		// expected is part of the error of checkRestoration.
		expected     string
		isTermChange bool
	}{
		"remove the idle group":    {newCluster(0, ordered), "<nil>", false},
		"remove the ordered group": {newCluster(0, idle), "release --group A", false},
		"rename":                   {newCluster(0, newGroup(1, "C", 0, 1), idle), "<nil>", false},
		"move":                     {newCluster(0, newGroup(1, "A", 1, 2), idle), "<nil>", true},
		"reuse the id":             {newCluster(0, newGroup(1, "C", 2), idle), "would pass to C", false},
		"move under a policy":      {newCluster(time.Minute, newGroup(1, "A", 1, 2), idle), "restore 200 kW at controller 0", true},
		"add under a policy":       {newCluster(time.Minute, ordered, idle, newGroup(3, "C", 0)), "<nil>", true},
	} {
		current := newCluster(test.next.Policy.MinHold, ordered, idle)
		if actual := fmt.Sprint(checkRestoration(current, test.next, base)); !strings.Contains(actual, test.expected) {
			t.Errorf("%s: error=%s, expected %s", name, actual, test.expected)
		}
		testutil.RequireEqual(t, name+" with the committee", checkTermRestoration(current, test.next, base) == nil, test.isTermChange)
	}
}
