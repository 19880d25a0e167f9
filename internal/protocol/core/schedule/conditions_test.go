package schedule_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func TestConditionsChangeAtOnceButNotInEverySlot(t *testing.T) {
	const slotCount = 128
	f := componenttest.New(componenttest.NewTopology(), 0)
	members, changeCount := f.Topology.Initial, 0
	for index := range model.Slot(slotCount) {
		anchor := componenttest.Slot + 1 + index
		f.SetTime(anchor.GetStart())
		f.Learn(componenttest.NewDecide(anchor, 0, members))
		request := roster.Entry{ID: model.NodeID(index), Condition: roster.Condition{Slowdown: roster.Slowdown{Delay: 10}}}
		if selected := f.Schedule.SelectRequests(anchor, roster.Entries{request}); len(selected) > 0 {
			members = f.NewRoster(anchor, 1, roster.Roster{Conditions: members.Conditions.Override(selected)})
			changeCount++
		} else if index < 6 {
			t.Fatalf("request %d was deferred, expected the first 6 to be adopted at once", index)
		}
	}
	if changeCount > slotCount/3 {
		t.Errorf("changeCount=%d in %d slots, expected at most a third", changeCount, slotCount)
	}
}

func TestLargeClusterChangesItsSlowdownsOncePerIntervalAfterABurst(t *testing.T) {
	f := componenttest.New(overlay.NewTopology(model.NewCluster(model.MaxControllers, 30, 40)), 0)
	members, interval := f.Topology.Initial, f.Topology.GetTreeIntervalSlots()
	var changes []model.Slot
	for index := range 2*interval + 10 {
		anchor := componenttest.Slot + 1 + index
		f.SetTime(anchor.GetStart())
		f.Learn(componenttest.NewDecide(anchor, 0, members))
		votes := roster.NewVote(roster.Slowdown{Delay: 10}, roster.Slowdown{}, &f.Topology.Cluster, false)
		condition := roster.Condition{Slowdown: roster.Slowdown{Delay: 10}, Defects: roster.DefectShutdown}
		selected := f.Schedule.SelectRequests(anchor, roster.Entries{{ID: model.NodeID(index), Condition: condition}})
		if len(selected) != 1 || selected[0].Defects != condition.Defects {
			t.Fatalf("index=%d: selected=%v, expected the planned absence", index, selected)
		}
		isAdopted := selected[0].Condition == condition
		if isCounted := f.Schedule.SelectVotes(anchor, votes) == votes; isCounted != isAdopted {
			t.Fatalf("index=%d: isCounted=%t, expected %t as for the request", index, isCounted, isAdopted)
		}
		if isAdopted {
			members, changes = f.NewRoster(anchor, 1, roster.Roster{Conditions: members.Conditions.Override(selected)}), append(changes, index)
		}
	}
	if len(changes) != 5 || changes[2] != 2 || changes[3]-changes[2] < interval || changes[4]-changes[3] < interval {
		t.Errorf("changes at %v, expected 3 at once, and then one every %d slots", changes, interval)
	}
}
