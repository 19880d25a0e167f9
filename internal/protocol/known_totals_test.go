package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestFeederOfAnEarlierEventIsNotShedBeforeCatchUp(t *testing.T) {
	const site, shedCount = 8, 12
	c := startFeederCluster(t, model.Policy{})
	c.orderFeeders(shedCount)
	absent := append(c.members[0].engine.GetFleet().ListWitnesses(site), site)
	c.stopMembers(absent...)
	c.orderFeeders(0)
	c.orderFeeders(shedCount)
	c.runEquipment(time.Minute)
	observer := c.listRunning()[0]
	c.startMembers(absent...)
	// The other sites have shed the whole order, so any further shed load is that of the earlier event.
	var maxShedKilowatts int64
	for range 40 {
		c.runEquipment(model.SlotDuration)
		maxShedKilowatts = max(maxShedKilowatts, c.getStatus(observer).Feeders.ShedKilowatts)
	}
	testutil.ExpectFailure(t, "BR4", "counts a feeder of the earlier event as shed", maxShedKilowatts > shedCount*feederKilowatts, true, false)
}

func TestStatusNamesFencedSitesBeyondAThird(t *testing.T) {
	const fencedCount = feederSiteCount/3 + 1
	c := startFeederCluster(t, model.Policy{})
	for _, id := range c.listPlainMembers()[:fencedCount] {
		c.members[id].clockStep = 100 * time.Millisecond
		c.runEquipment(10 * time.Second)
		testutil.RequireEqual(t, "is live after a clock step", c.getStatus(id).Live, false)
	}
	testutil.ExpectFailure(t, "FI1", "number of fenced sites", len(c.getStatus(0).Fenced), fencedCount-1, fencedCount)
}
