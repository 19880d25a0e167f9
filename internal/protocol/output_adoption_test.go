package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// deliverOnlyOutputExchanges stalls the cluster, and cuts off the controllers for which isIsolated is true.
func (c *cluster) deliverOnlyOutputExchanges(isIsolated func(model.NodeID) bool) {
	c.loseMessages(func(from, to model.NodeID, message wire.Message) bool {
		_, isExchange := message.(*wire.OutputExchange)
		return !isExchange || isIsolated(from) || isIsolated(to)
	})
}

func isolateNone(model.NodeID) bool { return false }

func (c *cluster) requireDisarmedOutput(id model.NodeID, kilowatts uint32) model.Actuation {
	c.t.Helper()
	output := c.getStatus(id).Output
	if output.Kilowatts != kilowatts || output.Armed {
		c.t.Fatalf("controller=%d: output=%+v, expected %d kW, disarmed", id, output, kilowatts)
	}
	return output
}

func TestSiteInMaintenanceNeitherAdoptsNorPassesOnAnOutput(t *testing.T) {
	t.Parallel()
	const stoppedSite, maintainedSite = 5, 6
	c := startZoneCluster(t, 7, 2)
	c.stopMembers(stoppedSite)
	c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: 500})
	c.setMaintenance(true, maintainedSite)
	c.runFor(3 * time.Second)
	c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: 900})
	c.deliverOnlyOutputExchanges(func(id model.NodeID) bool { return id < stoppedSite })
	c.startMembers(stoppedSite)
	c.runFor(8 * time.Second)
	c.requireDisarmedOutput(stoppedSite, 0)
	c.deliverOnlyOutputExchanges(isolateNone)
	c.runFor(8 * time.Second)
	c.requireDisarmedOutput(stoppedSite, 900)
	c.requireDisarmedOutput(maintainedSite, 500)
}

func TestSiteInMaintenanceAdoptsNoOutputWithAnEmptyDisk(t *testing.T) {
	t.Parallel()
	const maintainedSite = 6
	c := startZoneCluster(t, 7, 2)
	c.setMaintenance(true, maintainedSite)
	c.runFor(3 * time.Second)
	c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
	c.runFor(time.Second)
	c.stopMembers(maintainedSite)
	c.eraseDisks(model.DiskEmpty, maintainedSite)
	// An adoption needs the committed configuration, and peers that are armed after the start.
	c.loseMessages(func(_, to model.NodeID, message wire.Message) bool {
		switch message.(type) {
		case *wire.OutputExchange, *wire.Probe, *wire.ProbeReply, *wire.Chunk, *wire.StateReply:
			return false
		}
		return to == maintainedSite
	})
	c.startMembers(maintainedSite)
	c.runFor(2 * time.Second)
	c.deliverOnlyOutputExchanges(isolateNone)
	c.runFor(8 * time.Second)
	testutil.RequireEqual(t, "slot of the output", c.getStatus(maintainedSite).Output.Slot, 0)
}

func TestAdoptedOutputOfShadowModeKeepsItsEpoch(t *testing.T) {
	t.Parallel()
	const site = 11
	c := watchChanges(startClusterWithPolicy(t, 12, model.Policy{IsShadow: true}))
	c.isolateMember(site)
	c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: 700})
	c.runFor(2 * time.Second)
	c.deliverOnlyOutputExchanges(isolateNone)
	c.runFor(4 * time.Second)
	testutil.RequireEqual(t, "epoch of the output", c.requireDisarmedOutput(site, 700).Epoch, 1)
}

// Without the configuration that has ended shadow mode, the site would give equipment 0 kW or an old share.
func TestOutputOfAnUnknownEpochIsNotAdopted(t *testing.T) {
	t.Parallel()
	const site = 11
	c := watchChanges(startClusterWithPolicy(t, 12, model.Policy{IsShadow: true}))
	c.stopMembers(site)
	c.applyChange(0, func(next *model.Cluster) { next.Policy.IsShadow = false })
	c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: 700})
	c.deliverOnlyOutputExchanges(isolateNone)
	c.startMembers(site)
	c.runFor(6 * time.Second)
	c.requireDisarmedOutput(0, 700)
	c.requireDisarmedOutput(site, 0)
}

func TestResumeAfterAnAdoptionKeepsTheOrder(t *testing.T) {
	t.Parallel()
	const site = 6
	c := startZoneCluster(t, 7, 1)
	c.isolateMember(site)
	c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
	c.runFor(2 * time.Second)
	c.stopMembers(listIDs(0, 5)...)
	c.eraseDisks(model.DiskEmpty, listIDs(0, 5)...)
	c.isLost = nil
	c.runFor(5 * time.Second)
	c.requireDisarmedOutput(site, shedKilowatts)
	c.startMembers(listIDs(0, 5)...)
	c.runFor(5 * time.Second)
	// Their equipment can have seen a later slot than the surviving sites.
	testutil.RequireEqual(t, "slot of the output at an empty disk", c.getStatus(0).Output.Slot, 0)
	testutil.RequireNoError(t, c.submitResume(0))
	c.waitForOutputs(shedKilowatts)
}

func TestResumeKeepsAnOutputThatOnlyItsAdopterHolds(t *testing.T) {
	t.Parallel()
	const site = 6
	c := startZoneCluster(t, 7, 1)
	c.isolateMember(site)
	c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
	c.runFor(2 * time.Second)
	c.deliverOnlyOutputExchanges(isolateNone)
	c.runFor(5 * time.Second)
	c.requireDisarmedOutput(site, shedKilowatts)
	c.stopMembers(listIDs(0, 6)...)
	c.eraseDisks(model.DiskEmpty, listIDs(0, 6)...)
	c.isLost = nil
	c.startMembers(listIDs(0, 6)...)
	c.runFor(5 * time.Second)
	testutil.RequireNoError(t, c.submitResume(0))
	c.waitForOutputs(shedKilowatts)
}
