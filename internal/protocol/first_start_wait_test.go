package protocol_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// requireFirstStartReason checks whether the status of each running controller names a waiting first start.
func (c *cluster) requireFirstStartReason(isExpected bool) {
	c.t.Helper()
	for _, status := range c.listStatuses() {
		if strings.Contains(status.Reason, "the first start is waiting") != isExpected {
			c.t.Fatalf("controller=%d: reason=%q, expected a first start=%t", status.ID, status.Reason, isExpected)
		}
	}
}

func TestFirstStartNeedsTokensOrAnOperator(t *testing.T) {
	for _, test := range []struct {
		size, maxFaults, downCount int
		disk                       model.DiskState
		starts                     bool
	}{
		{3, 1, 1, model.DiskUnused, true}, {9, 1, 1, model.DiskUnused, true}, {9, 1, 2, model.DiskUnused, false},
		{3, 1, 0, model.DiskEmpty, false}, {3, 1, 1, model.DiskEmpty, false},
		{5, 1, 1, model.DiskEmpty, false}, {30, 5, 5, model.DiskEmpty, false},
		{3, 1, 0, model.DiskLost, false},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := newZoneCluster(t, test.size, test.maxFaults)
			c.stopMembers(listIDs(0, test.size)...)
			c.eraseDisks(test.disk, listIDs(0, test.size)...)
			if c.startMembers(listIDs(test.downCount, test.size)...); !test.starts {
				c.checkWaitsForDisks()
				c.requireFirstStartReason(test.disk != model.DiskLost)
				testutil.RequireNoError(t, c.submitResume(model.NodeID(test.size-1)))
			}
			c.waitForOutputs(0)
			c.startMembers(listIDs(0, test.downCount)...)
			c.waitForOutputs(0)
		})
	}
}

func TestNoControllerNamesAFirstStartIfAnyDiskShowsAnEarlierOne(t *testing.T) {
	const size, committeeSize = 12, 7
	for name, test := range map[string]struct {
		acceptorDisk model.DiskState
		erasedCount  int
	}{
		"the tokens are used":                 {model.DiskLost, size},
		"one site outside the committee runs": {model.DiskEmpty, size - 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startZoneCluster(t, size, 1)
			c.stopMembers(listIDs(0, size)...)
			c.eraseDisks(model.DiskEmpty, listIDs(0, test.erasedCount)...)
			c.eraseDisks(test.acceptorDisk, listIDs(0, committeeSize)...)
			c.startMembers(listIDs(0, size)...)
			c.checkWaitsForDisks()
			c.requireFirstStartReason(false)
		})
	}
}

func TestEmptyCutOffFirstSitesStartNoSecondCluster(t *testing.T) {
	for _, erasedCount := range []int{4, 5} {
		c, erased := watchChanges(startZoneCluster(t, 5, 1)), listIDs(0, erasedCount)
		c.applyChange(0, addMembers(7))
		c.requireConvergence(20 * time.Second)
		c.applyChange(0, raiseMaxFaults)
		c.executeCommand(11, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
		c.onEvent = nil
		c.stopMembers(erased...)
		c.eraseDisks(model.DiskEmpty, erased...)
		c.loseMessages(func(from, to model.NodeID, _ wire.Message) bool {
			return int(from) < erasedCount != (int(to) < erasedCount)
		})
		c.startMembers(erased...)
		c.runFor(30 * time.Second)
		testutil.RequireEqual(t, "output kW of the other sites", c.getStatus(11).Output.Kilowatts, shedKilowatts)
		for _, id := range erased {
			if status := c.getStatus(id); status.Output.Valid || status.NewestDecidedSlot != 0 {
				t.Fatalf("erasedCount=%d controller=%d: output=%+v, expected no decision", erasedCount, id, status.Output)
			}
		}
		c.isLost = nil
		c.waitForOutputs(shedKilowatts)
	}
}

func TestHorizonReadThatEndsAfterTheFirstDecisionCommitsTheClusterFile(t *testing.T) {
	const late = model.NodeID(8)
	c := newZoneCluster(t, 9, 1)
	var delayedReplies [][]byte
	c.isLost = func(_ model.NodeID, datagram protocol.Datagram) bool {
		messages, err := wire.Decode(datagram.Payload, datagram.Slot.GetStart())
		testutil.RequireNoError(t, err)
		if _, isReply := messages[0].(*wire.ProbeReply); !isReply || datagram.To != late {
			return false
		}
		delayedReplies = append(delayedReplies, slices.Clone(datagram.Payload))
		return true
	}
	for c.getStatus(late).NewestDecidedSlot == 0 && c.elapsed < 2*time.Second {
		c.runFor(stepDuration)
	}
	engine := c.members[late].engine
	testutil.RequireEqual(t, "is committed before the replies", engine.GetConfiguration().IsCommitted, false)
	c.members[late].inbox = append(c.members[late].inbox, delayedReplies...)
	c.runFor(stepDuration)
	testutil.RequireEqual(t, "is committed after the replies", engine.GetConfiguration().IsCommitted, true)
}
