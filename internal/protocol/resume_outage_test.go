package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestResumeShedsOnlyTheStandingRequestsOfAnOutage(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		appliedKilowatts, expectedKilowatts uint32
		runOutage                           func(c *cluster, site model.NodeID)
	}{
		"new hold":    {0, 700, func(c *cluster, site model.NodeID) { c.writeRegisters(700, site) }},
		"raised hold": {300, 700, func(c *cluster, site model.NodeID) { c.writeRegisters(700, site) }},
		"hold after a release": {700, 700, func(c *cluster, site model.NodeID) {
			c.executeCommand(site, model.Command{Kind: model.CommandRelease})
			c.writeRegisters(700, site)
		}},
		"lowered hold": {0, 0, func(c *cluster, site model.NodeID) {
			c.writeRegisters(700, site)
			c.writeRegisters(0, site)
		}},
		"released hold": {0, 0, func(c *cluster, site model.NodeID) {
			c.writeRegisters(700, site)
			c.executeCommand(site, model.Command{Kind: model.CommandRelease})
		}},
		"expired hold": {0, 0, func(c *cluster, site model.NodeID) {
			_, err := c.setProposal(site, model.ProposalRequest{Kilowatts: 700, SlotCount: 8})
			testutil.RequireNoError(c.t, err)
			c.runFor(4 * time.Second)
		}},
	} {
		for _, restoresOnlyOnRelease := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/restoresOnlyOnRelease=", restoresOnlyOnRelease), func(t *testing.T) {
				t.Parallel()
				c := watchChanges(startClusterWithPolicy(t, 16, model.Policy{RestoresOnlyOnRelease: restoresOnlyOnRelease}))
				sites := c.listPlainMembers()
				c.onEvent = nil
				c.writeRegisters(test.appliedKilowatts, sites[0])
				c.stopMembers(sites[1:6]...)
				c.runFor(4 * time.Second)
				test.runOutage(c.cluster, sites[0])
				testutil.RequireEqual(t, "armed", c.getStatus(sites[0]).Output.Armed, false)
				c.stopMembers(c.listRunning()...)
				c.resumeWithoutVotes(test.expectedKilowatts)
				c.requireOutputs(10*time.Second, test.expectedKilowatts)
			})
		}
	}
}

func TestResumeShedsARiseThatWasDecidedButNotApplied(t *testing.T) {
	t.Parallel()
	c := watchChanges(startZoneCluster(t, 9, 1))
	c.writeRegister(8, shedKilowatts, 1000)
	isDecided := false
	c.onEvent = func(id model.NodeID, event *model.Event) {
		isDecided = isDecided || id == 8 && event.Kind == model.EventDecided && event.Decision.OutputKilowatts > 0
	}
	for !isDecided {
		c.runFor(time.Millisecond)
	}
	for _, status := range c.listStatuses() {
		testutil.RequireEqual(t, "output at the stop", status.Output.Kilowatts, 0)
	}
	c.stopMembers(c.listRunning()...)
	c.resumeWithoutVotes(shedKilowatts)
}

// Site 8 keeps running, and is cut off while site 7 confirms a lower hold. All other disks are then lost.
func TestResumeFromARunningSiteKeepsAHoldThatItHasMissed(t *testing.T) {
	t.Parallel()
	c := startZoneCluster(t, 9, 1)
	c.writeRegisters(700, 8)
	c.isolateMember(8)
	c.writeRegisters(300, 7)
	c.stopMembers(listIDs(0, 8)...)
	c.eraseDisks(model.DiskEmpty, listIDs(0, 8)...)
	c.isLost = nil
	c.startMembers(listIDs(0, 8)...)
	c.runFor(5 * time.Second)
	testutil.RequireNoError(t, c.submitResume(0))
	c.waitForOutputs(700)
	c.writeRegisters(0, 8)
	c.requireOutputs(2*time.Second, 700)
	c.writeRegisters(300, 7)
	c.releaseAbsentHolds()
	c.requireOutputs(2*time.Second, 300)
}
