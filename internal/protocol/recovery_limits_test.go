package protocol_test

import (
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// proposeWithoutThreeAcceptors returns seven controllers with max_faults=3, of which 4 to 6 are cut off.
func proposeWithoutThreeAcceptors(t *testing.T) (*cluster, model.Slot) {
	c := startZoneCluster(t, 7, 3)
	c.loseMessages(func(from, to model.NodeID, _ wire.Message) bool { return max(from, to) >= 4 })
	c.runFor(3 * time.Second)
	return c, c.proposeOnce(shedKilowatts)
}

// isDecisionDelayed selects the messages whose loss leaves the decision of slot at controllers 0 and 1.
func isDecisionDelayed(slot model.Slot, from, to model.NodeID, message wire.Message) bool {
	decide, isDecide := message.(*wire.Decide)
	report, isReport := message.(*wire.Report)
	return max(from, to) >= 4 || isDecide && decide.Slot == slot || isReport && report.Slot == slot && to > 1
}

// runUntilFirstDecision returns the cluster at the instant at which only reporters have decided slot.
func runUntilFirstDecision(t *testing.T) (c *cluster, slot model.Slot, reporters []model.NodeID) {
	const maxFaults = 3
	c, slot = proposeWithoutThreeAcceptors(t)
	c.loseMessages(func(from, to model.NodeID, message wire.Message) bool {
		return isDecisionDelayed(slot, from, to, message)
	})
	for deadline := c.elapsed + time.Second; len(reporters) == 0 && c.elapsed < deadline; {
		c.runFor(stepDuration)
		reporters = slices.DeleteFunc(listIDs(0, 4), func(id model.NodeID) bool { return !c.hasDecision(id, slot) })
	}
	if len(reporters) == 0 || len(reporters) > maxFaults {
		t.Fatalf("reporters=%v, expected 1 to %d", reporters, maxFaults)
	}
	return c, slot, reporters
}

// restartWithout cuts the power, and runs all seven controllers except absent. It returns the files that they start with.
func (c *cluster) restartWithout(absent []model.NodeID) (disks []map[string]string) {
	survivors := slices.DeleteFunc(listIDs(0, 7), func(id model.NodeID) bool { return slices.Contains(absent, id) })
	c.stopMembers(absent...)
	for _, id := range survivors {
		files := c.members[id].files.Clone()
		files.LosePower()
		disks = append(disks, readDataDirectory(c.t, files))
	}
	c.restartAfterPowerCut(survivors...)
	c.runFor(30 * time.Second)
	testutil.RequireEqual(c.t, "is armed", c.getStatus(6).Output.Armed, true)
	return disks
}

func (c *cluster) hasDecision(id model.NodeID, slot model.Slot) bool {
	_, found := c.members[id].store.GetDecision(slot)
	return found
}

// refuseSlotOnOldDisks repeats runUntilFirstDecision up to decidedAt, but reporters receive neither the value nor a vote.
// The voters then lose power, and the others refuse the slot. Controllers 4 to 6 end with their disks of decidedAt.
func refuseSlotOnOldDisks(t *testing.T, reporters []model.NodeID, decidedAt, duration time.Duration) *cluster {
	c, slot := proposeWithoutThreeAcceptors(t)
	c.loseMessages(func(from, to model.NodeID, message wire.Message) bool {
		propose, isPropose := message.(*wire.Propose)
		report, isReport := message.(*wire.Report)
		hasValue := isPropose && propose.Slot == slot || isReport && report.Slot == slot && report.Accepted != 0
		return isDecisionDelayed(slot, from, to, message) || hasValue && slices.Contains(reporters, to)
	})
	c.runFor(decidedAt - c.elapsed)
	disks := map[model.NodeID]*memfs.FS{}
	for id := range model.NodeID(7) {
		if slices.Contains(reporters, id) {
			continue
		}
		if disks[id] = c.members[id].files.Clone(); id < 4 {
			c.members[id].engine = nil
		}
	}
	c.cutAllLinks()
	c.runFor(duration / 2)
	c.isLost = nil
	c.runFor(decidedAt + duration - c.elapsed)
	for id, files := range disks {
		c.members[id].files = files
	}
	return c
}

// The running controllers start with equal disks and clocks in two runs, whose absent controllers have reported different
// outcomes. So any answer but pending would split one of the runs.
func TestSlotStaysPendingInTwoRunsWithEqualDisksAndDifferentReports(t *testing.T) {
	const outageDuration = time.Minute
	decided, slot, reporters := runUntilFirstDecision(t)
	refused := refuseSlotOnOldDisks(t, reporters, decided.elapsed, outageDuration)
	decided.elapsed += outageDuration
	testutil.RequireEqual(t, "time of the restart", refused.elapsed, decided.elapsed)
	if !reflect.DeepEqual(decided.restartWithout(reporters), refused.restartWithout(reporters)) {
		t.Fatal("the running controllers start with different files in the two runs, expected equal bytes")
	}
	for expectedKilowatts, c := range map[uint32]*cluster{shedKilowatts: decided, 0: refused} {
		testutil.RequireEqual(t, "controllers without the decision", len(c.listUndecided(slot)), 7-len(reporters))
		c.startMembers(reporters...)
		reported, found := c.members[reporters[0]].store.GetDecision(slot)
		testutil.RequireEqual(t, "reported kW", []any{reported.Kilowatts, found}, []any{expectedKilowatts, true})
		c.runFor(time.Minute)
		for _, member := range c.members {
			decision, found := member.store.GetDecision(slot)
			testutil.RequireEqual(t, "final outcome", []any{decision.Proposal, found}, []any{reported.Proposal, true})
		}
	}
}

func TestStatusExplainsPendingSlotsUntilTheyAreClosed(t *testing.T) {
	c, _, reporters := runUntilFirstDecision(t)
	c.restartWithout(reporters)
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

func readDataDirectory(t *testing.T, files *memfs.FS) map[string]string {
	names, err := files.ListDirectory("data")
	testutil.RequireNoError(t, err)
	contents := map[string]string{}
	for _, name := range names {
		var content strings.Builder
		file, err := files.OpenFile("data/"+name, false)
		testutil.RequireNoError(t, err)
		_, err = io.Copy(&content, io.NewSectionReader(file, 0, 1<<30))
		testutil.RequireNoError(t, err)
		contents[name] = content.String()
	}
	return contents
}
