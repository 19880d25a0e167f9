package protocol_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (c *cluster) executeCommand(id model.NodeID, command model.Command) {
	_, err := c.members[id].engine.SubmitCommand(c.getInstant(id), command, &c.output)
	c.applyOutput(id)
	testutil.RequireNoError(c.t, err)
	c.runFor(2 * time.Second)
}

// restrictCoordinators keeps all but the first 5 controllers, which are the acceptors, from proposing their own state.
func (c *cluster) restrictCoordinators() {
	c.loseMessages(func(from, _ model.NodeID, message wire.Message) bool {
		propose, isPropose := message.(*wire.Propose)
		return isPropose && from >= 5 && propose.Ballot > 1
	})
}

func TestResumeKeepsTheOrderBlocksAndEpochOfAnyRunningController(t *testing.T) {
	for _, isPowerCut := range []bool{false, true} {
		t.Run(fmt.Sprint("isPowerCut=", isPowerCut), func(t *testing.T) {
			c := startZoneCluster(t, 7, 1)
			c.executeCommand(6, model.Command{Kind: model.CommandBlock, Target: 1})
			c.stopMembers(4)
			watchChanges(c).applyChange(0, changeDepth)
			c.onEvent = nil
			c.executeCommand(6, model.Command{Kind: model.CommandUnblock, Target: 1})
			c.executeCommand(6, model.Command{Kind: model.CommandBlock, Target: 2})
			c.executeCommand(6, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
			expected := c.getStatus(6)
			if c.stopMembers(listIDs(0, 4)...); isPowerCut {
				c.stopMembers(5, 6)
				c.startMembers(5, 6)
			}
			c.eraseDisks(model.DiskEmpty, listIDs(0, 4)...)
			c.restrictCoordinators()
			c.startMembers(listIDs(0, 5)...)
			c.runFor(5 * time.Second)
			testutil.RequireNoError(t, c.submitResume(0))
			c.waitForOutputs(shedKilowatts)
			actual := c.getStatus(0)
			testutil.RequireEqual(t, "order, blocks and epoch", []any{actual.Shedding.Order, actual.Shedding.Blocked, actual.Configuration.Current.Epoch}, []any{expected.Shedding.Order, expected.Shedding.Blocked, uint32(2)})
		})
	}
}

func TestRestoredTokensStartNoClusterBesideControllersWithData(t *testing.T) {
	c := startZoneCluster(t, 7, 1)
	slot := c.decideSlots()
	c.writeRegisters(shedKilowatts, 0)
	c.stopMembers(listIDs(0, 5)...)
	c.eraseDisks(model.DiskUnused, listIDs(0, 5)...)
	c.restrictCoordinators()
	c.runFor(6 * time.Second)
	c.startMembers(listIDs(0, 5)...)
	c.checkWaitsForDisks()
	testutil.RequireNoError(t, c.submitResume(0))
	c.waitForOutputs(shedKilowatts)
	c.runFor(10 * time.Second)
	c.requireDecision(slot, listIDs(0, 7)...)
}

// requireNoSecondCluster starts the first 4 acceptors with empty disks. Of the others, they reach only the added controllers.
func (c *cluster) requireNoSecondCluster(fileSize model.NodeID) {
	c.t.Helper()
	c.onEvent = nil
	c.stopMembers(listIDs(0, 4)...)
	c.eraseDisks(model.DiskEmpty, listIDs(0, 4)...)
	c.runFor(5 * time.Second)
	c.loseMessages(func(from, to model.NodeID, _ wire.Message) bool { return from < 4 != (to < 4) && from < fileSize })
	c.startMembers(listIDs(0, 4)...)
	c.runFor(30 * time.Second)
	for _, id := range listIDs(0, 4) {
		if status := c.getStatus(id); status.NewestDecidedSlot != 0 {
			c.t.Errorf("controller=%d has decided slot=%d, expected none", id, status.NewestDecidedSlot)
		}
	}
}

func raiseMaxFaults(next *model.Cluster) {
	next.MaxFaults, next.MaxExcluded, next.Committee = 4, 4, nil
}

func TestEmptyDisksStartNoSecondClusterAfterMaxFaultsHasRisen(t *testing.T) {
	c := startZoneCluster(t, 12, 1)
	watchChanges(c).applyChange(0, raiseMaxFaults)
	c.requireNoSecondCluster(12)
}

func TestOriginalSitesOfAGrownClusterStartNoSecondCluster(t *testing.T) {
	c := watchChanges(startZoneCluster(t, 5, 1))
	c.applyChange(0, addMembers(7))
	c.requireConvergence(20 * time.Second)
	c.applyChange(0, raiseMaxFaults)
	c.requireNoSecondCluster(5)
}

func TestRestartBesideAFailedDiskStopsNoDecisions(t *testing.T) {
	for _, isOldDisk := range []bool{false, true} {
		c := startZoneCluster(t, 3, 1)
		oldFiles := c.members[2].files.Clone()
		// Only the failed disk and the restarted one have the order.
		c.loseMessages(func(from, to model.NodeID, _ wire.Message) bool { return from == 1 || to == 1 })
		c.runFor(3 * time.Second)
		c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
		c.members[0].engine.HandleDiskFailure(c.getInstant(0), syscall.EIO, &c.output)
		c.applyOutput(0)
		if c.stopMembers(2); isOldDisk {
			c.members[2].files = oldFiles
		}
		c.runFor(5 * time.Second)
		c.isLost = nil
		c.startMembers(2)
		c.waitForOutputs(shedKilowatts)
	}
}

func TestResumeKeepsAHoldThatBeganUnderAnOrder(t *testing.T) {
	c := startZoneCluster(t, 9, 1)
	c.executeCommand(8, model.Command{Kind: model.CommandOrder, Kilowatts: 2 * shedKilowatts, SlotCount: 100})
	_, err := c.setProposal(5, model.ProposalRequest{Kilowatts: shedKilowatts, SlotCount: 1000})
	testutil.RequireNoError(t, err)
	c.runFor(3 * time.Second)
	c.stopMembers(listIDs(0, 9)...)
	c.eraseDisks(model.DiskEmpty, listIDs(0, 5)...)
	c.startMembers(listIDs(0, 9)...)
	c.runFor(5 * time.Second)
	testutil.RequireNoError(t, c.submitResume(0))
	c.runFor(30 * time.Second)
	if output := c.getStatus(5).Output; !output.Valid || output.Kilowatts < shedKilowatts {
		t.Errorf("output=%+v, expected at least a valid %d kW", output, shedKilowatts)
	}
}

func TestResumeWaitsWhileAStateIsAheadOfTheClocks(t *testing.T) {
	c := startZoneCluster(t, 7, 1)
	c.executeCommand(6, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
	c.stopMembers(listIDs(0, 7)...)
	c.eraseDisks(model.DiskEmpty, listIDs(0, 5)...)
	c.setClockStep(-10*time.Minute, listIDs(0, 7)...)
	c.startMembers(listIDs(0, 7)...)
	c.runFor(10 * time.Second)
	testutil.RequireNoError(t, c.submitResume(0))
	c.runFor(10 * time.Second)
	for _, status := range c.listStatuses() {
		if status.Output.Valid || !strings.Contains(status.Reason, "gridpact rewind") {
			t.Fatalf("controller=%d: output=%+v reason=%q, expected a wait for the clocks", status.ID, status.Output, status.Reason)
		}
	}
	requireRefusal(t, c.submitResume(6), "gridpact rewind")
	c.setClockStep(0, listIDs(0, 7)...)
	c.runFor(100 * time.Second)
	if !c.getStatus(0).Live {
		testutil.RequireNoError(t, c.submitResume(0))
	}
	c.waitForOutputs(shedKilowatts)
}

func TestResumeKeepsTheWaitForAReleaseOfAnEarlierPolicy(t *testing.T) {
	t.Parallel()
	c := startClusterWithPolicy(t, 12, model.Policy{RestoresOnlyOnRelease: true})
	sites := watchChanges(c).listPlainMembers()
	c.onEvent = nil
	c.writeRegisters(700, sites[0])
	c.writeRegisters(0, sites[0])
	c.changeOffline(func(next *model.Cluster) { next.Policy.RestoresOnlyOnRelease = false })
	c.resumeWithoutVotes(700)
	c.writeRegisters(0, sites[0])
	c.requireOutputs(10*time.Second, 700)
	c.executeCommand(sites[0], model.Command{Kind: model.CommandRelease})
	c.waitForOutputs(0)
}

func TestResumeKeepsTheSetpointBelowAnOrder(t *testing.T) {
	t.Parallel()
	c := startZoneCluster(t, 9, 1)
	c.executeCommand(8, model.Command{Kind: model.CommandOrder, Kilowatts: 2 * shedKilowatts, SlotCount: 100})
	c.proposeOnce(shedKilowatts)
	c.runFor(3 * time.Second)
	c.stopMembers(listIDs(0, 9)...)
	c.resumeWithoutVotes(2 * shedKilowatts)
	c.requireOutputs(25*time.Second, 2*shedKilowatts, shedKilowatts)
}

func TestResumeWaitsForStoredSlotsThatWereNotApplied(t *testing.T) {
	t.Parallel()
	c := startZoneCluster(t, 9, 1)
	c.writeRegisters(shedKilowatts, 8)
	c.stopMembers(5, 6, 7)
	c.runFor(20 * time.Second)
	storedSlot := c.getStatus(8).NewestDecidedSlot - 8
	c.stopMembers(0, 1, 2, 3, 4, 8)
	c.eraseDisks(model.DiskEmpty, listIDs(0, 5)...)
	c.setClockStep(-20*time.Second, listIDs(0, 9)...)
	c.startMembers(listIDs(0, 9)...)
	c.runFor(5 * time.Second)
	testutil.RequireNoError(t, c.submitResume(0))
	// Each fetched slot that is recent by the wrong clocks replaces the reason for about 1 s.
	waitCount := 0
	for range 32 {
		c.runFor(model.SlotDuration)
		status := c.getStatus(0)
		testutil.RequireEqual(t, "live", status.Live, false)
		if strings.Contains(status.Reason, "ahead of the clock") {
			waitCount++
		}
	}
	if waitCount < 16 {
		t.Fatalf("waitCount=%d of 32 slots, expected the status to name the wait for the clocks in most", waitCount)
	}
	// Recovery reaches storedSlot before the catch-up does.
	c.loseMessages(func(_, _ model.NodeID, message wire.Message) bool {
		_, isFetch := message.(*wire.Fetch)
		return isFetch
	})
	c.runFor(20 * time.Second)
	c.isLost = nil
	c.waitForOutputs(shedKilowatts)
	c.runFor(15 * time.Second)
	c.requireDecision(storedSlot, listIDs(0, 9)...)
}

func TestResumeCastsNoVoteInTheLateRoundsOfAStoredSlot(t *testing.T) {
	t.Parallel()
	// The horizon read is periodic, so only some steps let it end within those rounds.
	for clockStep := -15 * time.Second; clockStep > -17*time.Second; clockStep -= 130 * time.Millisecond {
		c := startZoneCluster(t, 9, 1)
		c.writeRegisters(shedKilowatts, 8)
		c.runFor(200 * time.Millisecond)
		storedSlot := c.getStatus(8).NewestDecidedSlot
		c.stopMembers(listIDs(0, 9)...)
		c.eraseDisks(model.DiskEmpty, listIDs(0, 5)...)
		c.runFor(2 * time.Second)
		c.setClockStep(clockStep, listIDs(0, 9)...)
		c.startMembers(listIDs(0, 9)...)
		c.runFor(5 * time.Second)
		watchChanges(c).runUntil("an accepted resume", 5*time.Second, func() bool { return c.submitResume(0) == nil })
		c.onEvent = nil
		c.runFor(20 * time.Second)
		c.requireDecision(storedSlot, listIDs(0, 9)...)
	}
}

// Three added sites exceed max_excluded, and the acceptors lose the set with their disks. A site that has run since is no longer exempt.
func TestResumeExemptsOnlyAddedSitesThatNeverRan(t *testing.T) {
	for _, joinedCount := range []int{0, 3, 6} {
		t.Run(fmt.Sprint("joinedCount=", joinedCount), func(t *testing.T) {
			c := watchChanges(startZoneCluster(t, 7, 1))
			c.applyChange(0, addMembers(6))
			c.runFor(5 * time.Second)
			c.onEvent = nil
			for id := range model.NodeID(joinedCount) {
				c.members = append(c.members, member{topology: overlay.NewTopology(c.getNewest().Cluster), files: memfs.New(), emptyDisk: model.DiskEmpty})
				c.startMembers(7 + id)
			}
			c.runFor(10 * time.Second)
			c.stopMembers(c.listRunning()...)
			c.eraseDisks(model.DiskEmpty, listIDs(0, 5)...)
			c.restrictCoordinators()
			c.startMembers(listIDs(0, 7)...)
			c.runFor(5 * time.Second)
			testutil.RequireNoError(t, c.submitResume(0))
			c.runFor(15 * time.Second)
			status := c.getStatus(6)
			testutil.RequireEqual(t, "live and armed", []bool{status.Live, status.Output.Armed}, []bool{true, joinedCount == 0})
			for id := range model.NodeID(joinedCount) {
				c.startMembers(7 + id)
			}
			c.waitForOutputs(0)
		})
	}
}

// The restart stores a checkpoint in which the floor covers the setpoint.
func TestResumeForgetsAnEndedSetpointBelowAnOrder(t *testing.T) {
	t.Parallel()
	c := startZoneCluster(t, 9, 1)
	c.executeCommand(8, model.Command{Kind: model.CommandOrder, Kilowatts: 2 * shedKilowatts, SlotCount: 160})
	_, err := c.setProposal(8, model.ProposalRequest{Kilowatts: shedKilowatts, SlotCount: 1000})
	testutil.RequireNoError(t, err)
	c.runFor(2 * time.Second)
	c.stopMembers(7)
	c.startMembers(7)
	c.runFor(3 * time.Second)
	_, err = c.setProposal(8, model.ProposalRequest{SlotCount: 1})
	testutil.RequireNoError(t, err)
	c.runFor(3 * time.Second)
	c.stopMembers(listIDs(0, 9)...)
	c.resumeWithoutVotes(2 * shedKilowatts)
	c.requireOutputs(30*time.Second, 2*shedKilowatts, 0)
}

// convertToFormat3 gives files the version and the file names of bdbd3e2. A quiet cluster has equal output states in both formats.
func convertToFormat3(t *testing.T, files *memfs.FS) {
	identity, err := storage.ReadFile(files, "data/identity")
	testutil.RequireNoError(t, err)
	identity[8] = 3
	binary.LittleEndian.PutUint32(identity[508:], crc32.Checksum(identity[:508], crc32.MakeTable(crc32.Castagnoli)))
	testutil.RequireNoError(t, errors.Join(storage.ReplaceFile(files, "data/identity", identity[:512]),
		files.RemoveFile("data/checkpoint"), files.RemoveFile("data/transitions")))
}

// runUpgradeWithAddedSites reports whether the cluster is armed without its 3 added sites, after prepare.
// As after an upgrade from bdbd3e2, the disks have neither the set of those that never ran nor a checkpoint.
func runUpgradeWithAddedSites(t *testing.T, prepare func(*changingCluster)) (isArmed bool) {
	c := watchChanges(startZoneCluster(t, 7, 1))
	c.applyChange(0, addMembers(3))
	c.runFor(15 * time.Second)
	prepare(c)
	c.onEvent = nil
	c.runFor(15 * time.Second)
	for _, member := range c.members[:7] {
		for _, record := range member.configurations {
			testutil.RequireNoError(t, member.store.SaveConfiguration(record))
		}
	}
	c.stopMembers(c.listRunning()...)
	for _, member := range c.members[:7] {
		convertToFormat3(t, member.files)
	}
	c.startMembers(listIDs(0, 7)...)
	c.runFor(10 * time.Second)
	testutil.RequireEqual(t, "live", c.getStatus(6).Live, true)
	return c.getStatus(6).Output.Armed
}

func TestHistoryShowsWhichAddedSitesNeverRan(t *testing.T) {
	testutil.RequireEqual(t, "armed if they never ran", runUpgradeWithAddedSites(t, func(*changingCluster) {}), true)
	testutil.RequireEqual(t, "armed if they have run", runUpgradeWithAddedSites(t, func(c *changingCluster) {
		c.requireConvergence(10 * time.Second)
		c.stopMembers(7, 8)
	}), false)
}

func TestUpgradeExemptsAddedSitesAfterAnOutage(t *testing.T) {
	isArmed := runUpgradeWithAddedSites(t, func(c *changingCluster) {
		c.stopMembers(listIDs(0, 7)...)
		c.runFor(15 * time.Second)
		c.startMembers(listIDs(0, 7)...)
	})
	testutil.RequireEqual(t, "armed", isArmed, true)
}
