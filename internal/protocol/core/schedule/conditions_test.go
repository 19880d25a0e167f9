package schedule_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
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
