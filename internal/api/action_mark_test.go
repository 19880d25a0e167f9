package api

import (
	"testing"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestActionMarkIsNotShownAsComplete(t *testing.T) {
	configuration := startFixture(t, newOptions()).backend.GetConfiguration()
	record := model.SlotRecord{Slot: currentSlot, ActionMark: model.ActionMark{IsPresent: true, MissingCount: 2}}
	slot := convertRecord(configuration, record)
	testutil.RequireEqual(t, "known_depth", slot.KnownDepth, 1)
	testutil.RequireEqual(t, "missing_count", slot.MissingCount, new(2))

	record.KnownDepth, record.Excluded = 1, []model.NodeID{3}
	slot = convertRecord(configuration, record)
	testutil.RequireEqual(t, "missing_count after the named mark", slot.MissingCount, nil)
	testutil.RequireEqual(t, "excluded", slot.Excluded, []int{3})
}

func TestActionMarkHasItsOwnEvent(t *testing.T) {
	f := startFixture(t, newOptions())
	f.publishEvents(
		model.Event{Kind: model.EventActionMark, Slot: currentSlot, Depth: 1, MissingCount: 2},
		model.Event{Kind: model.EventKnown, Slot: currentSlot, Depth: 1, Excluded: []model.NodeID{3}},
	)
	events := f.collectEvents(client.WatchOptions{Replay: true}, 2)
	testutil.RequireEqual(t, "types", []client.EventType{events[0].Type, events[1].Type},
		[]client.EventType{client.EventCertified, client.EventKnown})
	testutil.RequireEqual(t, "missing_count", events[0].MissingCount, new(2))
}
