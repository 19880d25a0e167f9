package protocol_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func raiseConfirmationCount(next *model.Cluster) { next.Policy.ConfirmationCount = 2 }

func (c *cluster) writeRegisters(kilowatts uint32, ids ...model.NodeID) {
	for _, id := range ids {
		c.writeRegister(id, kilowatts, shedding.MaxStandingSlots)
	}
	c.runFor(4 * time.Second)
}

// resumeWithoutVotes starts a stopped cluster, whose acceptors have lost their disks.
func (c *cluster) resumeWithoutVotes(expectedKilowatts uint32) {
	committee := c.members[0].topology.Committee
	c.eraseDisks(model.DiskEmpty, committee...)
	c.startMembers(c.members[0].topology.Cluster.ListMembers()...)
	c.runFor(5 * time.Second)
	testutil.RequireNoError(c.t, c.submitResume(committee[0]))
	c.waitForOutputs(expectedKilowatts)
}

// releaseAbsentHolds ends the holds that no source has written since its site's start.
func (c *cluster) releaseAbsentHolds() {
	c.executeCommand(0, model.Command{Kind: model.CommandReleaseAbsent})
}

func TestResumeKeepsAHoldFromBeforeAnOfflineRiseOfTheConfirmationCount(t *testing.T) {
	t.Parallel()
	c := startClusterWithPolicy(t, 12, model.Policy{})
	sites := watchChanges(c).listPlainMembers()
	c.onEvent = nil
	c.writeRegisters(700, sites[0])
	c.changeOffline(raiseConfirmationCount)
	c.resumeWithoutVotes(700)
	c.writeRegisters(0, sites[1:3]...)
	c.requireOutputs(2*time.Second, 700)
	c.writeRegisters(700, sites[0])
	c.releaseAbsentHolds()
	c.requireOutputs(2*time.Second, 700)
}

func TestResumeForgetsTheConfirmationCountOfAnEndedEvent(t *testing.T) {
	t.Parallel()
	c := watchChanges(startClusterWithPolicy(t, 12, model.Policy{}))
	sites := c.listPlainMembers()
	c.writeRegisters(700, sites[0])
	c.applyChange(0, raiseConfirmationCount)
	c.requireConvergence(6 * time.Second)
	c.onEvent = nil
	c.writeRegisters(0, sites[:2]...)
	c.writeRegisters(600, sites[1:3]...)
	c.stopMembers(c.listRunning()...)
	c.resumeWithoutVotes(600)
	c.writeRegisters(0, sites[:2]...)
	c.writeRegisters(600, sites[2])
	c.releaseAbsentHolds()
	c.requireOutputs(2*time.Second, 0)
}

// As after an upgrade from a release without checkpoints.
func TestResumeWithoutACheckpointKeepsAHoldOfAnyEarlierConfirmationCount(t *testing.T) {
	t.Parallel()
	for _, firstCount := range []int{1, 2} {
		c := watchChanges(startClusterWithPolicy(t, 12, model.Policy{ConfirmationCount: 3}))
		sites := c.listPlainMembers()
		for _, count := range []int{firstCount, 3} {
			c.applyChange(0, func(next *model.Cluster) { next.Policy.ConfirmationCount = count })
			c.requireConvergence(6 * time.Second)
		}
		c.onEvent = nil
		c.writeRegisters(600, sites[:3]...)
		c.stopMembers(c.listRunning()...)
		for _, member := range c.members {
			testutil.RequireNoError(t, member.files.RemoveFile("data"+"/checkpoint"))
		}
		c.resumeWithoutVotes(600)
		c.writeRegisters(600, sites[:firstCount]...)
		c.releaseAbsentHolds()
		c.requireOutputs(2*time.Second, 600)
		c.writeRegisters(0, sites[:3]...)
		c.requireOutputs(2*time.Second, 0)
	}
}

func TestResumeContinuesTheStepsOfAnOrderUnlessARiseHasEndedThem(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasRise, hasOfflineChange bool
		expected                  []uint32
	}{
		"steps":                    {false, false, []uint32{500, 300, 200}},
		"rise to the same output":  {true, false, []uint32{700}},
		"policy no longer latches": {false, true, []uint32{500, 300, 200}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithPolicy(t, 12, model.Policy{RestoresOnlyOnRelease: true, RestoreStepKilowatts: 200, RestoreInterval: 10 * time.Second})
			changing := watchChanges(c)
			site := changing.listPlainMembers()[0]
			c.onEvent = nil
			c.writeRegisters(700, site)
			c.writeRegisters(0, site)
			if c.executeCommand(site, model.Command{Kind: model.CommandOrder, Kilowatts: 200, SlotCount: 4}); test.hasRise {
				c.writeRegisters(700, site)
				c.writeRegisters(0, site)
			}
			if test.hasOfflineChange {
				c.changeOffline(func(next *model.Cluster) { next.Policy.RestoresOnlyOnRelease = false })
			}
			c.stopMembers(changing.listRunning()...)
			c.resumeWithoutVotes(test.expected[0])
			c.requireOutputs(35*time.Second, test.expected...)
		})
	}
}
