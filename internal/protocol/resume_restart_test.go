package protocol_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// resumeWithoutSite stops the cluster, erases the disks of all sites but kept, and resumes it without absent.
func (c *changingCluster) resumeWithoutSite(absent model.NodeID, kept ...model.NodeID) (erased []model.NodeID) {
	others := slices.DeleteFunc(c.listRunning(), func(id model.NodeID) bool { return id == absent })
	erased = slices.DeleteFunc(slices.Clone(others), func(id model.NodeID) bool { return slices.Contains(kept, id) })
	c.onEvent = nil
	c.stopMembers(c.listRunning()...)
	c.eraseDisks(model.DiskEmpty, erased...)
	c.startMembers(others...)
	c.runFor(5 * time.Second)
	testutil.RequireNoError(c.t, c.submitResume(erased[0]))
	c.waitForOutputs(shedKilowatts)
	return erased
}

// restartBeforeCensus starts site restartCount+1 times. Each process but the last stores a decision, and none of its datagrams arrives.
func (c *changingCluster) restartBeforeCensus(site model.NodeID, restartCount int) {
	c.loseMessages(func(from, _ model.NodeID, _ wire.Message) bool { return from == site })
	for range restartCount {
		startSlot := model.GetSlot(launchTime + c.elapsed)
		c.startMembers(site)
		c.runFor(4 * time.Second)
		testutil.RequireEqual(c.t, "has a new checkpoint", c.members[site].store.GetCheckpoint().Slot >= startSlot, true)
		c.stopMembers(site)
	}
	c.isLost = nil
	c.startMembers(site)
}

// N1025
func TestRestartsAfterAResumeMakeNoTimedHoldPermanent(t *testing.T) {
	for _, isHolder := range []bool{false, true} {
		for restartCount := range 3 {
			t.Run(fmt.Sprintf("isHolder=%t restartCount=%d", isHolder, restartCount), func(t *testing.T) {
				t.Parallel()
				c := watchChanges(startZoneCluster(t, 7, 1))
				sites := c.listPlainMembers()
				holder := sites[0]
				if isHolder {
					holder = sites[1]
				}
				_, err := c.setProposal(holder, model.ProposalRequest{Kilowatts: shedKilowatts, SlotCount: 80})
				testutil.RequireNoError(t, err)
				c.runFor(2 * time.Second)
				erased := c.resumeWithoutSite(sites[1], sites[0])
				c.restartBeforeCensus(sites[1], restartCount)
				c.withdrawAllSources(erased...)
				c.runFor(116 * time.Second)
				c.checkOutputs(0)
			})
		}
	}
}

// N802: only the disk of the restarting site has its hold.
func TestRestartsAfterAResumeKeepAHoldThatTheRecoveredStateLacks(t *testing.T) {
	for restartCount := range 3 {
		t.Run(fmt.Sprint("restartCount=", restartCount), func(t *testing.T) {
			t.Parallel()
			const heldKilowatts = shedKilowatts / 2
			c := watchChanges(startZoneCluster(t, 7, 1))
			sites := c.listPlainMembers()
			c.writeRegisters(shedKilowatts, sites[0])
			c.isolateMember(sites[0])
			c.writeRegisters(heldKilowatts, sites[1])
			c.isLost = nil
			erased := c.resumeWithoutSite(sites[1], sites[0])
			c.restartBeforeCensus(sites[1], restartCount)
			c.withdrawAllSources(append(erased, sites[0])...)
			c.runFor(10 * time.Second)
			if output := c.getStatus(0).Output; !output.Valid || output.Kilowatts < heldKilowatts {
				t.Fatalf("output=%+v, expected at least a valid %d kW", output, heldKilowatts)
			}
			c.withdrawAllSources(sites[1])
			c.checkOutputs(0)
		})
	}
}

// withdrawAllSources writes 0 kW through each interface of the sites ids.
func (c *cluster) withdrawAllSources(ids ...model.NodeID) {
	for _, id := range ids {
		for _, name := range []model.Interface{model.InterfaceHTTP, model.InterfaceModbus, model.InterfaceIEC104, model.InterfaceDNP3} {
			_, err := c.setProposal(id, model.ProposalRequest{Source: model.Source{Interface: name}, SlotCount: 8})
			testutil.RequireNoError(c.t, err)
		}
	}
	c.runFor(4 * time.Second)
}
