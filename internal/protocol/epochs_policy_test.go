package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestStricterPolicyKeepsTheShedLoadUntilItsSourceLowersIt(t *testing.T) {
	t.Parallel()
	const site = 8
	for name, edit := range map[string]func(*model.Cluster){
		"confirmation count": func(next *model.Cluster) { next.Policy.ConfirmationCount = 2 },
		"proposal cap":       func(next *model.Cluster) { next.Policy.ProposalCaps = slices.Repeat([]uint32{500}, next.GetSize()) },
		"maximum setpoint":   func(next *model.Cluster) { next.MaxSetpointKilowatts = 500 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startChangingCluster(t)
			c.writeRegister(site, 700, shedding.MaxStandingSlots)
			c.runChecked(2 * time.Second)
			c.minKilowatts = 700
			c.applyChange(0, edit)
			c.requireConvergence(6 * time.Second)
			for slot := c.getNewest().StartSlot - 2; slot < c.getNewest().StartSlot+8; slot++ {
				if decision, _ := c.members[0].store.GetDecision(slot); !decision.Present {
					t.Errorf("slot=start%+d is refused, expected a setpoint", slot-c.getNewest().StartSlot)
				}
			}
			c.writeRegister(site, 0, shedding.MaxStandingSlots)
			c.requireOutputs(3*time.Second, 700, 0)
		})
	}
}

func TestNoTestRequestReachesEquipmentWhenShadowModeEnds(t *testing.T) {
	t.Parallel()
	c := watchChanges(startClusterWithPolicy(t, 12, model.Policy{IsShadow: true}))
	c.writeRegister(8, 700, shedding.MaxStandingSlots)
	c.requireOutputs(2*time.Second, 0, 700)
	c.onEvent = func(id model.NodeID, event *model.Event) {
		if c.checkEvent(id, event); event.Kind == model.EventApplied && event.Epoch == 2 && event.Decision.OutputKilowatts != 0 {
			t.Fatalf("controller=%d applies %+v, expected 0 kW outside shadow mode", id, event)
		}
	}
	c.applyChange(0, func(next *model.Cluster) { next.Policy.IsShadow = false })
	c.requireConvergence(6 * time.Second)
}

func TestFirstSlotOfAnEpochNeedsItsHigherConfirmationCount(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t)
	c.writeRegister(8, 700, shedding.MaxStandingSlots)
	c.writeRegister(9, 600, shedding.MaxStandingSlots)
	c.runChecked(2 * time.Second)
	c.applyChange(0, func(next *model.Cluster) { next.Policy.ConfirmationCount = 2 })
	c.requireConvergence(6 * time.Second)
	if decision, _ := c.members[0].store.GetDecision(c.getNewest().StartSlot); decision.Kilowatts != 600 {
		t.Errorf("decision=%+v, expected the second highest proposal, 600 kW", decision)
	}
}

// changeOffline stops a cluster, and installs the next epoch on the controllers that have ever run.
func (c *cluster) changeOffline(edit func(*model.Cluster)) {
	next := *c.members[0].engine.GetConfiguration()
	next.Epoch, next.Predecessor = next.Epoch+1, next.Hash
	edit(&next.Cluster)
	item, ids := catalog.NewItem(next).BuildCommitted(model.GetSlot(c.getInstant(0).Wall)+4), next.Cluster.ListMembers()[:len(c.members)]
	c.stopMembers(ids...)
	for _, id := range ids {
		c.members[id].configurations = append(c.members[id].configurations, model.ConfigurationRecord{Epoch: next.Epoch, Encoded: item.Record})
	}
	c.runFor(2 * time.Second)
}

func TestMinHoldCountsFromAnOfflineChange(t *testing.T) {
	t.Parallel()
	c := startClusterWithZeroProposer(t)
	c.writeRegister(7, 700, shedding.MaxStandingSlots)
	c.runFor(2 * time.Second)
	c.changeOffline(func(next *model.Cluster) { next.Policy.MinHold = 20 * time.Second })
	c.startMembers(listIDs(0, clusterSize)...)
	c.runFor(6 * time.Second)
	c.writeRegister(7, 0, shedding.MaxStandingSlots)
	c.requireOutputs(10*time.Second, 700)
	c.requireOutputs(10*time.Second, 700, 0)
}

func TestConcurrentMaintenanceRespectsThePendingEpoch(t *testing.T) {
	t.Parallel()
	c := startTermCluster(t)
	sites := slices.DeleteFunc(c.listPlainMembers(), func(id model.NodeID) bool { return id == c.holder })
	sites = []model.NodeID{sites[0], sites[3], sites[7]}
	author, err := c.submitChange(c.holder, func(next *model.Cluster) { next.MaxExcluded, next.MaxFaults, next.Committee = 2, 1, nil })
	testutil.RequireNoError(t, err)
	c.runUntil("a scheduled change", 10*time.Second, func() bool { return c.getStatus(sites[0]).Configuration.Stage == model.StageScheduled })
	c.setMaintenance(true, sites...)
	testutil.RequireNoError(t, c.awaitResult(author, 30*time.Second))
	admitted := slices.DeleteFunc(sites, func(id model.NodeID) bool { return c.members[id].engine.GetMaintenanceState() != model.MaintenanceOn })
	testutil.RequireEqual(t, "admittedCount", len(admitted), 2)
}
