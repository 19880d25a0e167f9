package protocol_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// invalidateTags corrupts the tags of all datagrams between ids and the other controllers, as different keys do.
func (c *cluster) invalidateTags(ids ...model.NodeID) {
	c.isLost = func(from model.NodeID, datagram protocol.Datagram) bool {
		if slices.Contains(ids, from) != slices.Contains(ids, datagram.To) {
			datagram.Payload[len(datagram.Payload)-1]++
		}
		return false
	}
}

// backUpDisks returns a function that restores the present disks and configurations of the stopped controllers ids.
func (c *cluster) backUpDisks(ids ...model.NodeID) (restoreDisks func()) {
	files, configurations := map[model.NodeID]*memfs.FS{}, map[model.NodeID][]model.ConfigurationRecord{}
	for _, id := range ids {
		files[id], configurations[id] = c.members[id].files.Clone(), slices.Clone(c.members[id].configurations)
	}
	return func() {
		for _, id := range ids {
			c.members[id].files, c.members[id].configurations = files[id], configurations[id]
		}
	}
}

func (c *cluster) requireRefusedResume(id model.NodeID, expectedText string) {
	c.t.Helper()
	if err := c.submitResume(id); !errors.Is(err, model.ErrRefused) || !strings.Contains(err.Error(), expectedText) {
		c.t.Fatalf("controller=%d: resume error=%v, expected a refusal with %q", id, err, expectedText)
	}
}

// requireWaitForPeer runs for 30 s, and checks that ids decide nothing, name a newer peer, and refuse a resume.
func (c *cluster) requireWaitForPeer(ids ...model.NodeID) {
	c.t.Helper()
	firstSlot := model.GetSlot(launchTime + c.elapsed)
	c.runFor(30 * time.Second)
	for _, id := range ids {
		status := c.getStatus(id)
		if status.NewestDecidedSlot > firstSlot || !strings.Contains(status.Reason, "has announced newer data") {
			c.t.Fatalf("controller=%d: output=%+v reason=%q, expected a wait for a peer", id, status.Output, status.Reason)
		}
		c.requireRefusedResume(id, "has announced newer data")
	}
}

func TestUnauthenticPeerWithNewerDataPreventsEveryStart(t *testing.T) {
	changes := map[string]func(*model.Cluster){"no change": nil, "changed depth": changeDepth, "added sites": addMembers(2)}
	for name, change := range changes {
		for _, disk := range []model.DiskState{model.DiskCopied, model.DiskEmpty, model.DiskLost} {
			t.Run(fmt.Sprintf("%s, disk=%d", name, disk), func(t *testing.T) {
				size, acceptors := 7, listIDs(0, 5)
				if name == "added sites" {
					size = 5
				}
				c := watchChanges(startZoneCluster(t, size, 1))
				restoreDisks := c.backUpDisks(acceptors...)
				if change != nil {
					c.applyChange(0, change)
					c.requireConvergence(20 * time.Second)
				}
				c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
				c.waitForOutputs(shedKilowatts)
				c.onEvent = nil
				c.stopMembers(acceptors...)
				c.invalidateTags(acceptors...)
				if restoreDisks(); disk == model.DiskCopied {
					c.startFromCopies(acceptors...)
				} else {
					c.eraseDisks(disk, acceptors...)
					c.startMembers(acceptors...)
				}
				c.requireWaitForPeer(acceptors...)
			})
		}
	}
}

func TestCopiesWaitForAnOperatorAfterTheNewerPeerHasStopped(t *testing.T) {
	c, acceptors := startZoneCluster(t, 6, 1), listIDs(0, 5)
	restoreDisks := c.backUpDisks(acceptors...)
	c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
	c.waitForOutputs(shedKilowatts)
	c.stopMembers(acceptors...)
	restoreDisks()
	c.invalidateTags(5)
	c.startFromCopies(acceptors...)
	c.requireWaitForPeer(acceptors...)
	c.stopMembers(5)
	c.checkWaitsForDisks()
	testutil.RequireNoError(t, c.submitResume(0))
	c.waitForOutputs(0)
}

func TestUnauthenticPeerWithOlderDataPreventsNoStart(t *testing.T) {
	c, acceptors := startZoneCluster(t, 6, 1), listIDs(0, 5)
	c.stopMembers(5)
	c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
	c.waitForOutputs(shedKilowatts)
	c.stopMembers(acceptors...)
	c.invalidateTags(5)
	c.startMembers(5)
	c.startFromCopies(acceptors...)
	c.runFor(6 * time.Second)
	c.stopMembers(5)
	c.waitForOutputs(shedKilowatts)
}

func TestUnauthenticPeerWithNewerDataDelaysNoRestartWithKeptDisks(t *testing.T) {
	c, acceptors := watchChanges(startZoneCluster(t, 6, 1)), listIDs(0, 5)
	restoreSnapshots := c.backUpDisks(acceptors...)
	c.applyChange(0, changeDepth)
	c.requireConvergence(20 * time.Second)
	c.onEvent = nil
	c.stopMembers(acceptors...)
	restoreSnapshots()
	c.invalidateTags(5)
	c.startMembers(acceptors...)
	c.runFor(4 * time.Second)
	for range 40 {
		c.runFor(model.SlotDuration)
		testutil.RequireEqual(t, "output is valid", c.getStatus(0).Output.Valid, true)
	}
}

func TestCopiesFetchTheEpochOfAddedSites(t *testing.T) {
	c, acceptors := watchChanges(startZoneCluster(t, 5, 1)), listIDs(0, 5)
	restoreDisks := c.backUpDisks(acceptors...)
	c.applyChange(0, addMembers(1))
	c.requireConvergence(20 * time.Second)
	c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
	c.waitForOutputs(shedKilowatts)
	c.onEvent = nil
	c.stopMembers(acceptors...)
	restoreDisks()
	c.startFromCopies(acceptors...)
	c.waitForOutputs(shedKilowatts)
}

func TestRemovedFirstSitesStartNoSecondClusterFromCopies(t *testing.T) {
	c, removed := watchChanges(startZoneCluster(t, 5, 1)), listIDs(0, 5)
	restoreDisks := c.backUpDisks(removed...)
	for _, change := range []func(*model.Cluster){
		addMembers(5),
		func(next *model.Cluster) { next.Removed, next.Committee = removed, listIDs(5, 10) },
	} {
		c.applyChange(0, change)
		c.requireConvergence(20 * time.Second)
	}
	c.onEvent = nil
	c.stopMembers(removed...)
	restoreDisks()
	c.invalidateTags(removed...)
	c.startFromCopies(removed...)
	c.requireWaitForPeer(removed...)
}

// restartAcceptorsBesideAnAddedSite gives the five acceptors disks in the state disk. The added site 5 keeps running.
func restartAcceptorsBesideAnAddedSite(t *testing.T, disk model.DiskState) *changingCluster {
	c, acceptors := watchChanges(startZoneCluster(t, 5, 1)), listIDs(0, 5)
	c.applyChange(0, addMembers(1))
	c.requireConvergence(20 * time.Second)
	c.onEvent = nil
	c.stopMembers(acceptors...)
	c.eraseDisks(disk, acceptors...)
	c.invalidateTags(acceptors...)
	c.startMembers(acceptors...)
	return c
}

// A copied token gives DiskEmpty.
func TestRestoredTokensStartNoSecondCluster(t *testing.T) {
	restartAcceptorsBesideAnAddedSite(t, model.DiskEmpty).requireWaitForPeer(listIDs(0, 5)...)
}

// A token from a disk image equals the original, with which an acceptor does not listen for an announcement.
func TestKnownIssueTokensFromADiskImageStartASecondCluster(t *testing.T) {
	c := restartAcceptorsBesideAnAddedSite(t, model.DiskUnused)
	c.runFor(20 * time.Second)
	testutil.ExpectFailure(t, "SP1", "armed", c.getStatus(0).Output.Armed, true, false)
}

func TestResumeWithoutDataNeedsOneOfTheFirstMembers(t *testing.T) {
	c := newZoneCluster(t, 11, 3)
	c.stopMembers(listIDs(0, 11)...)
	c.eraseDisks(model.DiskLost, listIDs(0, 11)...)
	c.startMembers(listIDs(3, 11)...)
	c.runFor(10 * time.Second)
	c.requireRefusedResume(3, "no member with an id up to 2 has answered")
	c.startMembers(2)
	c.runFor(5 * time.Second)
	testutil.RequireNoError(t, c.submitResume(3))
	c.waitForOutputs(0)
}
