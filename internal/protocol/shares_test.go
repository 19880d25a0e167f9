package protocol_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (c *changingCluster) orderKilowatts(kilowatts uint32) {
	c.t.Helper()
	testutil.RequireNoError(c.t, c.submitCommand(1, model.Command{Kind: model.CommandOrder, Kilowatts: kilowatts}))
}

func TestMaintenanceKeepsTheOutputAndItsEpoch(t *testing.T) {
	t.Parallel()
	const site = 5
	c := startChangingCluster(t)
	c.orderKilowatts(500)
	c.runChecked(2 * time.Second)
	c.setMaintenance(true, site)
	c.runChecked(2 * time.Second)
	c.applyChange(0, changeDepth)
	for _, kilowatts := range []uint32{900, 100} {
		c.orderKilowatts(kilowatts)
		c.runChecked(2 * time.Second)
		output := c.getStatus(site).Output
		testutil.RequireEqual(t, "output of the cluster", c.getStatus(0).Output.Kilowatts, kilowatts)
		testutil.RequireEqual(t, "output and epoch in maintenance", []uint32{output.Kilowatts, output.Epoch}, []uint32{500, 1})
	}
	c.setMaintenance(false, site)
	c.requireConvergence(6 * time.Second)
	testutil.RequireEqual(t, "output after the maintenance", c.getStatus(site).Output.Kilowatts, 100)
}

func startClusterWithLoads(t *testing.T) *changingCluster {
	policy := model.Policy{RestoresOnlyOnRelease: true, SheddableKilowatts: slices.Repeat([]uint32{100}, 12)}
	return watchChanges(startClusterWithPolicy(t, 12, policy))
}

func lowerLoads(next *model.Cluster) {
	next.Policy.SheddableKilowatts = slices.Repeat([]uint32{10}, 12)
}

func TestChangeThatRestoresLoadIsRefusedUntilTheRelease(t *testing.T) {
	t.Parallel()
	c := startClusterWithLoads(t)
	c.orderKilowatts(600)
	c.runChecked(2 * time.Second)
	_, err := c.submitChange(0, lowerLoads)
	requireRefusal(t, err, "restore 480 kW")
	_, err = c.submitChange(0, func(next *model.Cluster) { next.Policy.IsShadow = true })
	requireRefusal(t, err, "restore 600 kW")
	testutil.RequireNoError(t, c.submitCommand(1, model.Command{Kind: model.CommandRelease}))
	c.runChecked(2 * time.Second)
	_, err = c.submitChange(0, func(next *model.Cluster) {
		lowerLoads(next)
		next.MaxFaults, next.Committee = 1, nil
	})
	requireRefusal(t, err, "cannot be abandoned")
	c.applyChange(0, lowerLoads)
}

func TestRiseDuringALoadEditIsNeverRestored(t *testing.T) {
	t.Parallel()
	for delaySlots := range model.Slot(10) {
		t.Run(fmt.Sprint(delaySlots), func(t *testing.T) {
			t.Parallel()
			c, isShedInFirstEpoch := startClusterWithLoads(t), false
			c.onEvent = func(id model.NodeID, event *model.Event) {
				if c.checkEvent(id, event); event.Kind == model.EventApplied && event.Epoch == 1 {
					isShedInFirstEpoch = isShedInFirstEpoch || event.Decision.OutputKilowatts > 0
				}
			}
			author, err := c.submitChange(0, lowerLoads)
			testutil.RequireNoError(t, err)
			c.runChecked(delaySlots.GetStart())
			c.orderKilowatts(600)
			if err = c.awaitResult(author, 12*time.Second); isShedInFirstEpoch || err != nil {
				requireRefusal(t, err, "restore 480 kW")
			}
			c.runChecked(time.Second)
			c.requireConvergence(6 * time.Second)
			testutil.RequireEqual(t, "output", c.getStatus(0).Output.Kilowatts, 600)
		})
	}
}

func TestLoadThatWaitsForAReleaseOutlastsItsPolicy(t *testing.T) {
	t.Parallel()
	c := startClusterWithLoads(t)
	c.orderKilowatts(600)
	c.runChecked(2 * time.Second)
	c.applyChange(0, func(next *model.Cluster) { next.Policy.RestoresOnlyOnRelease = false })
	_, err := c.submitChange(0, lowerLoads)
	requireRefusal(t, err, "restore 480 kW")
	// Halved loads restore nothing at 600 kW, but would after a rise during the sealed change.
	_, err = c.submitChange(0, func(next *model.Cluster) {
		next.Policy.SheddableKilowatts, next.MaxFaults, next.Committee = slices.Repeat([]uint32{50}, 12), 1, nil
	})
	requireRefusal(t, err, "cannot be abandoned")
}
