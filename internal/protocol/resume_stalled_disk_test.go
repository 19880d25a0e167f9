package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The newest state of the two running acceptors is a vote that they cannot sync, and so must not report.
func TestResumeKeepsTheOrderOfAcceptorsWithStalledDisks(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < model.SlotDuration; offset += stepDuration {
		t.Run(offset.String(), func(t *testing.T) { resumeBesideStalledDisks(t, offset) })
	}
}

func resumeBesideStalledDisks(t *testing.T, stallOffset time.Duration) {
	c := startZoneCluster(t, 5, 1)
	c.executeCommand(0, model.Command{Kind: model.CommandOrder, Kilowatts: shedKilowatts})
	c.runFor(2 * time.Second)
	c.waitForOutputs(shedKilowatts)
	c.runFor(stallOffset)
	for id := range c.members {
		c.members[id].isDiskStalled = true
	}
	c.runFor(5 * time.Second)
	lostIDs := listIDs(0, 3)
	c.stopMembers(lostIDs...)
	c.eraseDisks(model.DiskLost, lostIDs...)
	for id := range c.members {
		c.members[id].isDiskStalled = !slices.Contains(lostIDs, model.NodeID(id))
	}
	c.startMembers(lostIDs...)
	c.runFor(5 * time.Second)
	testutil.RequireNoError(t, c.submitResume(0))
	c.waitForOutputs(shedKilowatts)
}
