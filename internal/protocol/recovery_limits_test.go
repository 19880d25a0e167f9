package protocol_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// cutPowerAtDecision returns seven controllers after a power cut that followed the decision of slot at once. Only its reporters are still down.
func cutPowerAtDecision(t *testing.T) (c *cluster, slot model.Slot, reporters []model.NodeID) {
	const maxFaults = 3
	c = startZoneCluster(t, 7, maxFaults)
	c.stopMembers(4, 5, 6)
	c.runFor(3 * time.Second)
	slot = c.proposeOnce(shedKilowatts)
	c.loseMessages(func(_, to model.NodeID, message wire.Message) bool {
		switch m := message.(type) {
		case *wire.Decide:
			return m.Slot == slot
		case *wire.Report:
			return m.Slot == slot && to > 1
		default:
			return false
		}
	})
	for deadline := c.elapsed + time.Second; len(reporters) == 0 && c.elapsed < deadline; {
		c.runFor(stepDuration)
		reporters = slices.DeleteFunc(listIDs(0, 4), func(id model.NodeID) bool { return !c.hasDecision(id, slot) })
	}
	if len(reporters) == 0 || len(reporters) > maxFaults {
		t.Fatalf("reporters=%v, expected 1 to %d", reporters, maxFaults)
	}
	c.stopMembers(reporters...)
	for id := range c.members {
		c.members[id].files.LosePower()
	}
	c.startMembers(slices.DeleteFunc(listIDs(0, 7), func(id model.NodeID) bool { return slices.Contains(reporters, id) })...)
	c.runFor(30 * time.Second)
	testutil.RequireEqual(t, "is armed", c.getStatus(6).Output.Armed, true)
	return c, slot, reporters
}

func (c *cluster) hasDecision(id model.NodeID, slot model.Slot) bool {
	_, found := c.members[id].store.GetDecision(slot)
	return found
}

func TestKnownIssueLastSlotBeforeAPowerCutIsPendingWithoutItsReporters(t *testing.T) {
	c, slot, reporters := cutPowerAtDecision(t)
	testutil.ExpectFailure(t, "D4", "slot is decided", c.hasDecision(6, slot), false, true)
	c.startMembers(reporters...)
	c.runFor(60 * time.Second)
	c.requireDecision(slot, listIDs(0, 7)...)
}

func TestStatusExplainsPendingSlotsUntilTheyAreClosed(t *testing.T) {
	c, _, reporters := cutPowerAtDecision(t)
	for _, status := range c.listStatuses() {
		if !strings.Contains(status.PendingReason, "4 of their 7 acceptors, up to 7 after restarts") {
			t.Errorf("controller=%d: reason=%q, expected the recovery quorum", status.ID, status.PendingReason)
		}
	}
	c.startMembers(reporters...)
	c.runFor(60 * time.Second)
	for _, status := range c.listStatuses() {
		testutil.RequireEqual(t, "reason", status.PendingReason, "")
	}
}

const laterBallotKilowatts = 70

// continueMinorityVote returns seven controllers of which 5 and 6 are down. The output continues a minority's vote of
// slot, and laterVoters have voted for laterBallotKilowatts in a higher ballot.
func continueMinorityVote(t *testing.T, maxFaults int, laterVoters ...model.NodeID) (c *cluster, slot model.Slot) {
	c = startZoneCluster(t, 7, maxFaults)
	slot = c.cutAllLinks()
	c.injectVotes(slot, 100, shedKilowatts, 0)
	c.injectVotes(slot, 101, laterBallotKilowatts, laterVoters...)
	c.stopMembers(listIDs(0, 7)...)
	c.runFor(13 * time.Second)
	// Five restarted acceptors decide new slots, but are no recovery quorum.
	c.isLost = nil
	c.startMembers(listIDs(0, 5)...)
	c.runFor(20 * time.Second)
	return c, slot
}

// requireRecordedSetpoint starts returning, and checks the setpoint with which slot then closes.
func (c *cluster) requireRecordedSetpoint(slot model.Slot, expectedKilowatts uint32, returning ...model.NodeID) {
	c.t.Helper()
	c.startMembers(returning...)
	c.runFor(30 * time.Second)
	decision, _ := c.members[0].store.GetDecision(slot)
	testutil.RequireEqual(c.t, "recorded kW", decision.Kilowatts, expectedKilowatts)
	testutil.RequireEqual(c.t, "output kW", c.getStatus(0).Output.Kilowatts, shedKilowatts)
}

func TestSlotRecordsTheContinuedSetpointIfAQuorumExcludesTheOther(t *testing.T) {
	// The acceptors return at each stage of a recovery attempt.
	for delaySlots := range 20 {
		c, slot := continueMinorityVote(t, 2, 5)
		c.runFor(time.Duration(delaySlots) * model.SlotDuration)
		c.requireRecordedSetpoint(slot, shedKilowatts, 5, 6)
	}
}

func TestOnlyTheSlotWithTwoSetpointsWaitsForTheAcceptorThatCanExcludeOne(t *testing.T) {
	c, slot := continueMinorityVote(t, 2, 5)
	c.startMembers(5)
	c.runFor(30 * time.Second)
	for other := slot - 8; other < slot+60; other++ {
		testutil.RequireEqual(t, "slot is decided", c.hasDecision(0, other), other != slot)
	}
	testutil.RequireEqual(t, "has a pending reason", c.getStatus(0).PendingReason != "", true)
	c.requireRecordedSetpoint(slot, shedKilowatts, 6)
}

// Without a recovery quorum, the earlier setpoint can have been applied. With three old disks, the later one can have been reported.
func TestOutputAndSlotEachKeepTheSetpointThatCanHaveBeenChosen(t *testing.T) {
	c, slot := continueMinorityVote(t, 3, 5, 6)
	c.requireRecordedSetpoint(slot, laterBallotKilowatts, 5, 6)
}

func TestSlotStaysPendingWhileTheAbsentAcceptorsCanHaveChosenEitherSetpoint(t *testing.T) {
	// In the later ballot, acceptors 3 and 4 have voted too, and return with old disks.
	for ballot, chosenKilowatts := range map[int]uint32{100: shedKilowatts, 101: laterBallotKilowatts} {
		c := startZoneCluster(t, 7, 3)
		slot := c.cutAllLinks()
		c.injectVotes(slot, 100, shedKilowatts, listIDs(0, 3)...)
		c.injectVotes(slot, ballot, chosenKilowatts, 5, 6)
		c.stopMembers(listIDs(0, 7)...)
		c.runFor(13 * time.Second)
		c.isLost = nil
		c.startMembers(listIDs(0, 5)...)
		c.runFor(20 * time.Second)
		testutil.RequireEqual(t, "is armed", c.getStatus(0).Output.Armed, true)
		testutil.RequireEqual(t, "slot is decided", c.hasDecision(0, slot), false)
		c.requireRecordedSetpoint(slot, chosenKilowatts, 5, 6)
	}
}
