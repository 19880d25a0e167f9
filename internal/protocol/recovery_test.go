package protocol_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestHigherRetentionReopensNoPrunedSlot(t *testing.T) {
	const size = 5
	c := startZoneCluster(t, size, 1)
	first, err := c.setProposal(0, model.ProposalRequest{Kilowatts: shedKilowatts, SlotCount: 100_000})
	testutil.RequireNoError(t, err)
	c.stopMembers(4)
	c.runFor(700 * time.Second)
	last := c.getStatus(0).NewestDecidedSlot
	parameters := c.members[0].topology.Cluster
	parameters.RetentionSlots = 100_000
	watchChanges(c).applyChange(0, func(next *model.Cluster) { *next = parameters })
	c.onEvent = nil
	c.stopMembers(listIDs(0, 4)...)
	for id := range c.members {
		c.members[id].topology = overlay.NewTopology(parameters)
	}
	c.startMembers(listIDs(0, size)...)
	// The replaced disks have pruned nothing themselves.
	for _, id := range listIDs(0, 4) {
		c.runFor(30 * time.Second)
		c.stopMembers(id)
		c.eraseDisks(model.DiskEmpty, id)
		c.startMembers(id)
	}
	c.runFor(30 * time.Second)
	for id, status := range c.listStatuses() {
		for slot := first; slot <= last; slot++ {
			if decision, found := c.members[id].store.GetDecision(slot); found && decision.Kilowatts != shedKilowatts || !found && slot >= status.PrunedEnd {
				t.Fatalf("controller=%d slot=first+%d: decision=%+v found=%t, expected %d kW or a pruned slot", id, slot-first, decision, found, shedKilowatts)
			}
		}
	}
}

func TestHigherRetentionFetchesNoDeletedSlot(t *testing.T) {
	c := startZoneCluster(t, 5, 1)
	c.runFor(5 * time.Second)
	slot := c.getStatus(4).NewestDecidedSlot - 4
	c.stopMembers(4)
	c.runFor(700 * time.Second)
	// A stop syncs the history, which deletes the expired segments.
	c.stopMembers(listIDs(0, 4)...)
	c.startMembers(listIDs(0, 5)...)
	c.runFor(10 * time.Second)
	parameters := c.members[0].topology.Cluster
	parameters.RetentionSlots = 100_000
	watchChanges(c).applyChange(0, func(next *model.Cluster) { *next = parameters })
	c.runFor(30 * time.Second)
	for id := range c.members {
		if _, isStored := c.members[id].store.GetDecision(slot); isStored != (id == 4) {
			t.Errorf("controller=%d: isStored=%t, expected the slot only at the controller that has not deleted it", id, isStored)
		}
	}
}

// stallAfterMinorityVote lets only voters accept a proposal for one slot, and then cuts every link for outage.
func (c *cluster) stallAfterMinorityVote(kilowatts uint32, outage time.Duration, voters ...model.NodeID) model.Slot {
	slot := c.proposeOnce(kilowatts)
	c.loseMessages(func(_, to model.NodeID, message wire.Message) bool {
		switch m := message.(type) {
		case *wire.Offer:
			return m.Slot > slot
		case *wire.Propose:
			return m.Slot > slot || m.Slot == slot && !slices.Contains(voters, to)
		default:
			return launchTime+c.elapsed >= slot.GetStart()
		}
	})
	c.runFor(outage)
	c.isLost = nil
	return slot
}

func TestMinorityVoteBecomesTheOutputOnlyIfItsSlotDecidesIt(t *testing.T) {
	const kilowatts = 5_000_000
	inheritedCount := 0
	for _, outage := range []time.Duration{700 * time.Millisecond, 2 * time.Second, 13 * time.Second} {
		for voter := range model.NodeID(8) {
			t.Run(fmt.Sprintf("outage=%v,voter=%d", outage, voter), func(t *testing.T) {
				c := startZoneCluster(t, 12, 3)
				slot := c.stallAfterMinorityVote(kilowatts, outage, voter, voter+1)
				// Neither the slot's rounds nor recovery hear of the two votes.
				c.loseMessages(func(from, _ model.NodeID, message wire.Message) bool {
					messageSlot, _ := wire.GetSlot(message)
					_, isRequest := message.(*wire.Recover)
					_, isReply := message.(*wire.RecoverReply)
					return (from == voter || from == voter+1) && (messageSlot == slot || isRequest || isReply)
				})
				c.runFor(20 * time.Second)
				decision, found := c.members[11].store.GetDecision(slot)
				if c.checkOutputs(c.getStatus(11).Output.Kilowatts); !found || c.getStatus(11).Output.Kilowatts > decision.Kilowatts {
					t.Errorf("output=%+v decision=%+v found=%t, expected an output that the slot has decided", c.getStatus(11).Output, decision, found)
				}
				if c.getStatus(11).Output.Kilowatts == kilowatts {
					inheritedCount++
				}
			})
		}
	}
	if inheritedCount == 0 {
		t.Error("inheritedCount=0, expected runs in which the output continues the minority's vote")
	}
}
