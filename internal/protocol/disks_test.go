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
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const shedKilowatts = 5000

// listIDs returns the IDs from first to end-1.
func listIDs(first, end int) (ids []model.NodeID) {
	for id := first; id < end; id++ {
		ids = append(ids, model.NodeID(id))
	}
	return ids
}

// newZoneCluster returns a cluster of one zone, whose acceptors have the lowest IDs.
func newZoneCluster(t *testing.T, size, maxFaults int) *cluster {
	parameters := model.NewCluster(size, maxFaults, 1)
	parameters.RetentionSlots = model.MinRetentionSlots
	return newCluster(t, slices.Repeat([]*overlay.Topology{overlay.NewTopology(parameters)}, size), 1)
}

func startZoneCluster(t *testing.T, size, maxFaults int) *cluster {
	c := newZoneCluster(t, size, maxFaults)
	c.runFor(4 * time.Second)
	return c
}

// proposeOnce proposes kilowatts for one slot at controller 0, so that only the votes hold the result.
func (c *cluster) proposeOnce(kilowatts uint32) model.Slot {
	slot, err := c.setProposal(0, model.ProposalRequest{Kilowatts: kilowatts, SlotCount: 1})
	testutil.RequireNoError(c.t, err)
	return slot
}

// eraseDisks gives stopped controllers empty disks.
func (c *cluster) eraseDisks(state model.DiskState, ids ...model.NodeID) {
	for _, id := range ids {
		c.members[id].files, c.members[id].configurations, c.members[id].emptyDisk = memfs.New(), nil, state
	}
}

func (c *cluster) listStatuses() (statuses []model.Status) {
	for id := range model.NodeID(len(c.members)) {
		if c.members[id].engine != nil {
			statuses = append(statuses, c.getStatus(id))
		}
	}
	return statuses
}

// waitForOutputs runs until all running controllers have a valid output of kilowatts. None may be armed with another meanwhile.
func (c *cluster) waitForOutputs(kilowatts uint32) {
	c.t.Helper()
	for deadline := c.elapsed + 30*time.Second; ; c.runFor(10 * stepDuration) {
		statuses := slices.DeleteFunc(c.listStatuses(), func(status model.Status) bool { return status.Output.Valid && status.Output.Kilowatts == kilowatts })
		for _, status := range statuses {
			if status.Output.Armed && status.Output.Kilowatts != kilowatts || c.elapsed > deadline {
				c.t.Fatalf("controller=%d: output=%+v reason=%q, expected a valid %d kW", status.ID, status.Output, status.Reason, kilowatts)
			}
		}
		if len(statuses) == 0 {
			return
		}
	}
}

// checkWaitsForDisks requires that nothing is decided for 25 s, and that all running controllers then name the remedy.
func (c *cluster) checkWaitsForDisks() {
	c.t.Helper()
	first := model.GetSlot(launchTime + c.elapsed)
	c.runFor(25 * time.Second)
	for _, status := range c.listStatuses() {
		if status.NewestDecidedSlot > first || !strings.Contains(status.Reason, "gridpact resume") {
			c.t.Fatalf("controller=%d: output=%+v reason=%q, expected a wait for current disks", status.ID, status.Output, status.Reason)
		}
	}
}

func (c *cluster) submitResume(id model.NodeID) error {
	defer c.applyOutput(id)
	_, err := c.members[id].engine.SubmitCommand(c.getInstant(id), model.Command{Kind: model.CommandResume}, &c.output)
	return err
}

// loseMessages makes the network lose each datagram that has a message for which isLost returns true.
func (c *cluster) loseMessages(isLost func(from, to model.NodeID, message wire.Message) bool) {
	c.isLost = func(from model.NodeID, datagram protocol.Datagram) bool {
		messages, err := wire.Decode(datagram.Payload, datagram.Slot.GetStart())
		testutil.RequireNoError(c.t, err)
		return slices.ContainsFunc(messages, func(message wire.Message) bool { return isLost(from, datagram.To, message) })
	}
}

// loseTheOnlyCommonDisk returns 2t+1 controllers, of which 0 to t have applied shedKilowatts. Now t to 2t run, and t has an empty or an old disk.
func loseTheOnlyCommonDisk(t *testing.T, maxFaults int, isEmpty bool) *cluster {
	size := 2*maxFaults + 1
	c := startZoneCluster(t, size, maxFaults)
	c.stopMembers(listIDs(maxFaults+1, size)...)
	c.runFor(4 * time.Second)
	oldFiles := c.members[maxFaults].files.Clone()
	c.proposeOnce(shedKilowatts)
	c.runFor(2 * time.Second)
	c.waitForOutputs(shedKilowatts)
	c.stopMembers(listIDs(0, maxFaults+1)...)
	if c.members[maxFaults].files = oldFiles; isEmpty {
		c.eraseDisks(model.DiskEmpty, model.NodeID(maxFaults))
	}
	c.startMembers(listIDs(maxFaults, size)...)
	return c
}

func TestOneLostDiskRestoresNoLoadWithoutSlack(t *testing.T) {
	for _, maxFaults := range []int{1, 2, 15} {
		for _, isEmpty := range []bool{false, true} {
			t.Run(fmt.Sprintf("maxFaults=%d,isEmpty=%t", maxFaults, isEmpty), func(t *testing.T) {
				c := loseTheOnlyCommonDisk(t, maxFaults, isEmpty)
				c.checkWaitsForDisks()
				c.startMembers(listIDs(0, min(maxFaults, 2))...)
				c.waitForOutputs(shedKilowatts)
			})
		}
	}
}

func TestEmptyDiskDoesNotCountAfterASecondRestart(t *testing.T) {
	c := startZoneCluster(t, 5, 2)
	c.stopMembers(0, 1, 2)
	c.eraseDisks(model.DiskEmpty, 1, 2)
	for range 2 {
		c.startMembers(1, 2)
		if c.checkWaitsForDisks(); !strings.Contains(c.getStatus(1).VotingProblem, "counts for no quorum") {
			t.Errorf("voting problem=%q, expected the empty disk", c.getStatus(1).VotingProblem)
		}
		c.stopMembers(1, 2)
	}
}

func TestMaxFaultsEmptyDisksCatchUpWithoutADecision(t *testing.T) {
	for _, maxFaults := range []int{1, 3, 15} {
		size := 2*maxFaults + 1
		c := startZoneCluster(t, size, maxFaults)
		c.proposeOnce(shedKilowatts)
		c.runFor(time.Second)
		c.loseMessages(func(_, _ model.NodeID, message wire.Message) bool {
			_, hasSlot := wire.GetSlot(message)
			return hasSlot
		})
		// After the last turn, every disk that took part in a decision is gone.
		for erased := range slices.Chunk(listIDs(0, size), maxFaults) {
			c.stopMembers(listIDs(0, size)...)
			c.eraseDisks(model.DiskLost, erased...)
			c.startMembers(listIDs(0, size)...)
			c.runFor(5 * time.Second)
			if status := c.getStatus(erased[0]); status.VotingProblem != "" {
				t.Fatalf("size=%d: voting problem=%q, expected none", size, status.VotingProblem)
			}
		}
		c.isLost = nil
		c.waitForOutputs(shedKilowatts)
	}
}

func TestResumeContinuesFromTheNewestOutputThatIsLeft(t *testing.T) {
	for name, test := range map[string]struct {
		size, maxFaults int
		erased, started []model.NodeID
	}{
		"restart with max_faults down": {5, 2, nil, listIDs(2, 5)},
		"most disks lost":              {5, 2, listIDs(0, 4), listIDs(0, 5)},
		"all acceptors' disks lost":    {8, 1, listIDs(0, 7), listIDs(0, 8)},
		"only a majority is left":      {8, 1, nil, listIDs(2, 8)},
	} {
		t.Run(name, func(t *testing.T) {
			c, operatorID := startZoneCluster(t, test.size, test.maxFaults), model.NodeID(test.size-1)
			c.proposeOnce(shedKilowatts)
			if c.runFor(time.Second); !errors.Is(c.submitResume(operatorID), model.ErrRefused) {
				t.Errorf("a running cluster accepts the command, expected %v", model.ErrRefused)
			}
			c.stopMembers(listIDs(0, test.size)...)
			c.eraseDisks(model.DiskEmpty, test.erased...)
			c.startMembers(test.started...)
			c.checkWaitsForDisks()
			testutil.RequireNoError(t, c.submitResume(operatorID))
			c.waitForOutputs(shedKilowatts)
		})
	}
}

func TestOldDiskIsNotArmedWithItsOldOutputWhileOthersStartLate(t *testing.T) {
	const size = 12
	c := startZoneCluster(t, size, 1)
	oldFiles := c.members[6].files.Clone()
	c.proposeOnce(90_000)
	c.runFor(time.Second)
	c.stopMembers(listIDs(0, size)...)
	c.members[6].files = oldFiles
	c.startMembers(listIDs(0, size-3)...)
	c.runFor(5 * time.Second)
	c.startMembers(listIDs(size-3, size)...)
	c.waitForOutputs(90_000)
}

func TestStatusKeepsRecommendingResumeOnceItHas(t *testing.T) {
	c := startZoneCluster(t, 9, 1)
	acceptors := listIDs(0, 5)
	c.stopMembers(listIDs(0, 9)...)
	c.eraseDisks(model.DiskEmpty, acceptors...)
	c.startMembers(listIDs(0, 9)...)
	hasRecommended := make([]bool, len(acceptors))
	for range 200 {
		c.runFor(20 * time.Millisecond)
		for _, id := range acceptors {
			reason := c.getStatus(id).Reason
			if strings.Contains(reason, "gridpact resume") {
				hasRecommended[id] = true
			} else if hasRecommended[id] {
				t.Fatalf("controller=%d: reason=%q, expected it to keep naming resume", id, reason)
			}
		}
	}
	testutil.RequireEqual(t, "some acceptor never names resume", slices.Contains(hasRecommended, false), false)
}
