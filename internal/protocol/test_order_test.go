package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var testOrder = model.Command{Kind: model.CommandTest, Kilowatts: 20 * feederKilowatts}

// watchCommands returns the sites that have seen a test order, and the slots of the commands that were applied, by origin.
func (c *feederCluster) watchCommands() (reached map[model.NodeID]bool, appliedSlots map[model.NodeID][]model.Slot) {
	handleEvent := c.onEvent
	reached, appliedSlots = map[model.NodeID]bool{}, map[model.NodeID][]model.Slot{}
	c.onEvent = func(id model.NodeID, event *model.Event) {
		switch handleEvent(id, event); {
		case event.Kind == model.EventCommandApplied && event.Command.Kind == model.CommandTest:
			reached[id] = true
		case event.Kind == model.EventCommandDone:
			appliedSlots[id] = append(appliedSlots[id], event.Slot)
		}
	}
	return reached, appliedSlots
}

func TestTestOrderReachesEachRunningSiteAndMovesNoBreaker(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	c.orderFeeders(4)
	reached, appliedSlots := c.watchCommands()
	c.stopMembers(7)
	testutil.RequireNoError(t, c.submitCommand(1, testOrder))
	c.requireOpenThroughout(4*time.Second, 4)
	testutil.RequireEqual(t, "reached sites", len(reached), feederSiteCount-1)
	testutil.RequireEqual(t, "results", len(appliedSlots[1]), 1)
	record, _ := c.members[1].engine.GetRecentRecord(appliedSlots[1][0])
	testutil.RequireEqual(t, "sites without an answer", record.Excluded, []model.NodeID{7})
	output := c.getStatus(0).Output
	testutil.RequireEqual(t, "is valid and unchanged", output.Valid && output.Kilowatts == 4*feederKilowatts, true)
}

func TestTestOrdersNeitherSupersedeNorDelayAnOrder(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	_, appliedSlots := c.watchCommands()
	c.runFor(model.SlotDuration / 4)
	slot := c.getStatus(0).Slot
	for id := range model.NodeID(4) {
		testutil.RequireNoError(t, c.submitCommand(id, testOrder))
	}
	order := model.Command{Kind: model.CommandOrder, Kilowatts: feederKilowatts}
	testutil.RequireNoError(t, c.submitCommand(3, order))
	c.runEquipment(time.Second)
	testutil.RequireEqual(t, "applied slots", appliedSlots, map[model.NodeID][]model.Slot{3: {slot + 1}, 0: {slot + 2}})

	// This order was issued before a test order that is applied first.
	order.Kilowatts, order.Slot = 2*feederKilowatts, slot+1
	testutil.RequireNoError(t, c.submitCommand(0, testOrder))
	c.runEquipment(time.Second)
	testutil.RequireNoError(t, c.submitCommand(3, order))
	testutil.RequireEqual(t, "open breakers", c.runEquipment(2*time.Second), [2]int{1, 2})
	testutil.RequireEqual(t, "applied test orders", len(appliedSlots[0]), 2)
}
