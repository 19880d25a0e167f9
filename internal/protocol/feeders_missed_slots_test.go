package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const returningSite, missedEventShedCount = 8, 12

// returnSummary describes the totals during 10 s after the return of a site.
type returnSummary struct {
	maxShedKilowatts int64
	maxAgeSlots      model.Slot
}

func (c *feederCluster) observeReturn(observer model.NodeID) (summary returnSummary) {
	for range 40 {
		c.runEquipment(model.SlotDuration)
		status := c.getStatus(observer)
		summary.maxAgeSlots = max(summary.maxAgeSlots, status.Slot-status.Feeders.Slot)
		summary.maxShedKilowatts = max(summary.maxShedKilowatts, status.Feeders.ShedKilowatts)
	}
	return summary
}

// stopSitesAcrossEvents stops returningSite and three other sites from one event into the next, and returns them.
// Their gateways fail too, so no position shows that their feeders are still open.
func (c *feederCluster) stopSitesAcrossEvents() []model.NodeID {
	c.orderFeeders(missedEventShedCount)
	absent := []model.NodeID{2, 0, 5, returningSite}
	c.stopMembers(absent...)
	c.silentSites = absent
	c.orderFeeders(0)
	c.orderFeeders(missedEventShedCount)
	c.runEquipment(time.Minute)
	return absent
}

// BR4. The other sites have shed the whole order, so any further shed load is that of the earlier event.
func TestFeederOfAnEarlierEventIsNotShedBeforeCatchUp(t *testing.T) {
	for name, othersLead := range map[string]time.Duration{"common return": 0, "others return first": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c := startFeederCluster(t, model.Policy{})
			absent := c.stopSitesAcrossEvents()
			observer := c.listRunning()[0]
			c.startMembers(absent[:len(absent)-1]...)
			c.runEquipment(othersLead)
			c.startMembers(returningSite)
			for range 40 {
				c.runEquipment(model.SlotDuration)
				testutil.RequireEqual(t, "shed kW", c.getStatus(observer).Feeders.ShedKilowatts, missedEventShedCount*feederKilowatts)
			}
			testutil.RequireEqual(t, "unlisted sites", len(c.getStatus(observer).Unlisted), 0)
		})
	}
}

func (c *feederCluster) dropBatches() {
	c.loseMessages(func(_, to model.NodeID, message wire.Message) bool {
		_, isBatch := message.(*wire.Batch)
		return isBatch && to == returningSite
	})
}

func TestFeederOfAnEarlierEventIsStrandedWithoutCatchUp(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	absent := c.stopSitesAcrossEvents()
	observer := c.listRunning()[0]
	c.dropBatches()
	c.startMembers(absent...)
	testutil.RequireEqual(t, "highest shed kW", c.observeReturn(observer).maxShedKilowatts, missedEventShedCount*feederKilowatts)
	status := c.getStatus(observer)
	testutil.RequireEqual(t, "totals are current", status.Slot-status.Feeders.Slot <= 8, true)
	c.requireTotals(missedEventShedCount, int64(len(absent)))
}

func TestReturningSiteReportsBeforeCatchUp(t *testing.T) {
	for name, isRestarted := range map[string]bool{"restart": true, "partition": false} {
		t.Run(name, func(t *testing.T) {
			c := startFeederCluster(t, model.Policy{})
			c.orderFeeders(missedEventShedCount)
			if c.isolateMember(returningSite); isRestarted {
				c.stopMembers(returningSite)
			}
			c.runEquipment(time.Minute)
			if c.dropBatches(); isRestarted {
				c.startMembers(returningSite)
			}
			summary := c.observeReturn(0)
			testutil.RequireEqual(t, "totals are current throughout", summary.maxAgeSlots <= 8, true)
			testutil.RequireEqual(t, "unknown and unlisted sites", []int{c.getStatus(0).Feeders.UnknownSiteCount, len(c.getStatus(0).Unlisted)}, []int{0, 0})
			c.requireTotals(missedEventShedCount, 0)
		})
	}
}

// restartAllMembers stops the running members for a minute, and then starts all members.
func (c *feederCluster) restartAllMembers() {
	c.stopMembers(c.listRunning()...)
	c.runEquipment(time.Minute)
	for id := range model.NodeID(feederSiteCount) {
		c.startMembers(id)
	}
}

func TestFeederOfAnEarlierEventIsNotShedAfterAClusterRestart(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	c.orderFeeders(missedEventShedCount)
	c.stopSitesAcrossEvents()
	c.restartAllMembers()
	testutil.RequireEqual(t, "highest shed kW", c.observeReturn(0).maxShedKilowatts, missedEventShedCount*feederKilowatts)
	c.requireTotals(missedEventShedCount, 4)
}

func TestClusterRestartInOneEventDoesNotAwaitCatchUp(t *testing.T) {
	c := startFeederCluster(t, model.Policy{})
	c.orderFeeders(missedEventShedCount)
	c.restartAllMembers()
	c.runEquipment(time.Second)
	c.requireTotals(missedEventShedCount, 0)
}
