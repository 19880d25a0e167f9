package check

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	removedID = model.NodeID(5)
	// earlyIndex begins an epoch that is well established in the target slot.
	earlyIndex = 0
)

func keepCluster(*model.Cluster) {}

func removeController(next *model.Cluster) { next.Removed = []model.NodeID{removedID} }

// alterAfterChange returns an alteration that begins epoch 2 in the slot startIndex, and then applies alterations.
func alterAfterChange(startIndex int, edit func(*model.Cluster), alterations ...func(*run)) func(*run) {
	return func(r *run) {
		r.ChangeConfiguration(startIndex, edit)
		for _, alter := range alterations {
			alter(r)
		}
	}
}

func editRecords(isSelected historytest.Filter, edit func(*record)) func(*run) {
	return func(r *run) { r.Edit(isSelected, edit) }
}

func addRecord(added record) func(*run) { return func(r *run) { r.Add(added) } }

func isRequest(record *record) bool { return record.Kind == history.KindConfigurationRequested }

func TestRemovedControllerIsNoSiteInService(t *testing.T) {
	r := historytest.NewRun(controllerCount, maxFaults, slotCount)
	r.ChangeConfiguration(earlyIndex, removeController)
	for id := range model.NodeID(controllerCount) {
		if id != removedID {
			r.Add(record{Kind: history.KindFaultStarted, Controller: id, At: getTime(targetIndex-1, 0), Fault: history.FaultPlannedAbsence, Until: model.Never})
		}
	}
	checker := NewChecker(&r.Header)
	for _, next := range r.GetSorted() {
		checker.CheckRecord(&next)
	}
	if before, after := checker.findSlot(targetSlot-2), checker.findSlot(targetSlot); !before.hasSiteInService || after.hasSiteInService {
		t.Errorf("hasSiteInService=%t, then %t, expected it only before the maintenance of all members", before.hasSiteInService, after.hasSiteInService)
	}
}

func TestControllersAgreeOnTheEpochs(t *testing.T) {
	alterRecords := func(kind history.Kind, edit func(*record), ids ...model.NodeID) func(*run) {
		return alterAfterChange(targetIndex, removeController, editRecords(matchRecords(kind, targetIndex, ids...), edit))
	}
	runTestCases(t, PromiseAgreement, []testCase{
		{"unaltered", alterAfterChange(targetIndex, removeController), ""},
		{"two configurations in one epoch", alterRecords(history.KindConfigurationChanged, func(r *record) { r.ConfigurationHash++ }, 3), "another configuration or start"},
		{"two start slots", alterRecords(history.KindConfigurationChanged, func(r *record) { r.Slot++ }, 0), "another configuration or start"},
		{"skipped epoch", alterRecords(history.KindConfigurationChanged, func(r *record) { r.Epoch++ }), "does not follow epoch 1"},
		{"one decision in another epoch", alterRecords(history.KindDecided, func(r *record) { r.Epoch-- }, 3), "but another did in epoch 2"},
		{"all decisions in another epoch", alterRecords(history.KindDecided, func(r *record) { r.Epoch-- }), "but belongs to epoch 2"},
	})
}

func TestEpochsAndSetpointsAreThoseRequested(t *testing.T) {
	setCaps := func(next *model.Cluster) { next.Policy.ProposalCaps = slices.Repeat([]uint32{1}, controllerCount) }
	requireConfirmation := func(next *model.Cluster) { next.Policy.ConfirmationCount = 2 }
	lastIndex := slotCount + historytest.MarginSlots - 1
	runTestCases(t, PromiseValidity, []testCase{
		{"other parameters", alterAfterChange(targetIndex, keepCluster, func(r *run) { r.Header.Changes[0].MaxExcluded++ }), "those of no cluster file"},
		{"no request", alterAfterChange(targetIndex, keepCluster, func(r *run) { r.Remove(isRequest) }), "no operator has requested"},
		{"one change in two epochs", alterAfterChange(earlyIndex, keepCluster, func(r *run) {
			digest := history.ComputeClusterDigest(&r.Header.Changes[0])
			r.Add(record{Kind: history.KindConfigurationCommitted, At: getTime(targetIndex, 0), Slot: targetSlot, Epoch: 3, ClusterDigest: digest})
		}), "repeats an earlier change"},
		{"dropped id", alterAfterChange(targetIndex, func(next *model.Cluster) { next.Zones = next.Zones[1:] }), "drops an id"},
		{"setpoint above the new cap", alterAfterChange(targetIndex-1, setCaps), "has a lower cap"},
		{"first slot has the old cap", alterAfterChange(lastIndex, setCaps), ""},
		{"setpoint without the new confirmation", alterAfterChange(targetIndex-1, requireConfirmation), "confirmation_count sites proposed only"},
		{"first slot has the old confirmation", alterAfterChange(lastIndex, requireConfirmation), ""},
		{"removed proposer", alterAfterChange(earlyIndex, removeController,
			editRecords(matchRecords(history.KindDecided, targetIndex), func(r *record) { r.Decision.Proposer = removedID })), "which is no member"},
	})
}

func TestKnowledgeAndLivenessFollowTheEpoch(t *testing.T) {
	at := getTime(targetIndex, 10*ms)
	countOut := func(ids ...model.NodeID) func(*run) {
		return editRecords(matchMarks(1, targetIndex), func(r *record) { r.Excluded = ids })
	}
	limitExclusions := func(next *model.Cluster) { next.MaxExcluded = 1 }
	addController := func(next *model.Cluster) { next.Zones = make([]int, controllerCount+1) }
	// The added controller never starts, so all marks of its epoch count it out.
	countOutAdded := editRecords(func(r *record) bool { return r.Kind == history.KindKnown && r.Epoch == 2 }, func(r *record) { r.Excluded = []model.NodeID{controllerCount} })
	runTestCases(t, PromiseKnowledge, []testCase{
		{"removed controller is live at the first mark", alterAfterChange(targetIndex, removeController,
			editRecords(matchRecords(history.KindLease, targetIndex-1, removedID), func(r *record) { r.Until += 50 * ms })), "the removed controller 5 was live"},
		{"removed controller takes a lease", alterAfterChange(earlyIndex, removeController,
			addRecord(record{Kind: history.KindLease, Controller: removedID, At: at, Until: at + ms})), "took a lease, but is no member in epoch 2"},
		{"removed controller is valid", alterAfterChange(earlyIndex, removeController,
			addRecord(record{Kind: history.KindOutputRead, Controller: removedID, At: at, Armed: true, Valid: true})), "showed a valid output, but is no member"},
		{"removed controller applies", alterAfterChange(targetIndex-1, removeController,
			addRecord(record{Kind: history.KindApplied, Controller: removedID, At: at, Slot: targetSlot - 1})), "applied a slot, but is no member"},
		{"added controller is live before its epoch", alterAfterChange(targetIndex+1, addController, countOutAdded,
			addRecord(record{Kind: history.KindLease, Controller: controllerCount, At: at, Until: at + ms})), "took a lease, but is no member in epoch 1"},
		{"added controller is not counted out", alterAfterChange(targetIndex, addController), "controller 9, not counted out"},
		{"added controller is exempt from max_excluded", alterAfterChange(earlyIndex, addController, countOutAdded, countOut(0, 1, 2, 3, controllerCount)), ""},
		{"added controller has been live", alterAfterChange(earlyIndex, addController, countOutAdded, countOut(0, 1, 2, 3, controllerCount),
			addRecord(record{Kind: history.KindStarted, Controller: controllerCount, At: getTime(1, 0)}),
			addRecord(record{Kind: history.KindLease, Controller: controllerCount, At: getTime(1, 0), Until: getTime(1, ms)})), "counted out 5 controllers"},
		{"old depth", alterAfterChange(targetIndex, func(next *model.Cluster) { next.Depth = 1 }), "expected at most depth 1"},
		{"old max_excluded", alterAfterChange(targetIndex, limitExclusions, countOut(1, 2)), "counted out 2 controllers"},
		{"old max_excluded in the old epoch", alterAfterChange(targetIndex+1, limitExclusions, countOut(1, 2)), ""},
		{"leaving controller is exempt from max_excluded", alterAfterChange(targetIndex+1, removeController, countOut(0, 1, 2, 3, removedID)), ""},
		{"removal is not requested yet", alterAfterChange(slotCount, removeController, countOut(0, 1, 2, 3, removedID)), "counted out 5 controllers"},
	})
}

func TestMarkOfAnEarlierEpochMayHaveTheDepthInForce(t *testing.T) {
	const markerID = model.NodeID(3)
	// Epoch 2 has depth 3. Controller markerID marks the target slot by a certificate of epoch 1, in the slot after that of all its marks of depth 2.
	addMark := func(startIndex int, depth uint8, alterations ...func(*run)) func(*run) {
		mark := record{Kind: history.KindKnown, Controller: markerID, At: getTime(targetIndex+2, ms), Slot: targetSlot, Epoch: 1, Depth: depth}
		return alterAfterChange(startIndex, func(next *model.Cluster) { next.Depth = 3 }, append(alterations, addRecord(mark))...)
	}
	removeRecords := func(isSelected historytest.Filter) func(*run) { return func(r *run) { r.Remove(isSelected) } }
	runTestCases(t, PromiseKnowledge, []testCase{
		{"after the change", addMark(targetIndex+1, 3), ""},
		{"above both depths", addMark(targetIndex+1, 4), "expected at most depth 3"},
		{"before the change", addMark(targetIndex+2, 3), "expected at most depth 2"},
		{"change is in force only at others", addMark(targetIndex+1, 3, removeRecords(matchRecords(history.KindConfigurationChanged, targetIndex+1, markerID))), "expected at most depth 2"},
		{"another controller lacks level 2", addMark(targetIndex+1, 3, removeRecords(matchMarks(2, targetIndex, 4))), "lacked level 2"},
	})
}

func TestRoundBoundFollowsTheEpoch(t *testing.T) {
	setRound := func(round uint8) func(*run) {
		return editRecords(matchRecords(history.KindDecided, targetIndex, 4), func(r *record) { r.Decision.Round = round })
	}
	killFour := func(r *run) {
		for id := range model.NodeID(4) {
			r.Kill(id, getTime(1, 0))
		}
	}
	runTestCases(t, PromiseRounds, []testCase{
		{"removed controller is no crash", alterAfterChange(earlyIndex, removeController, setRound(3),
			func(r *run) { r.AddFault(history.FaultKill, removedID, getTime(targetIndex, ms), model.Never) }), "expected 1 to 2 with f=0"},
		{"higher max_faults", alterAfterChange(earlyIndex, func(next *model.Cluster) { next.MaxFaults = 4 }, killFour, setRound(3)), "expected 1 to 2 with f=0"},
	})
}

func TestCostFollowsTheEpoch(t *testing.T) {
	lowerBudget := func(next *model.Cluster) { next.Link.BudgetPerSlot = model.MinBudgetPerSlot }
	sendDatagrams := func(id model.NodeID, count uint32) func(*run) {
		return addRecord(record{Kind: history.KindTraffic, Controller: id, At: getTime(targetIndex+1, 0), Slot: targetSlot, Traffic: history.Traffic{SentDatagrams: count}})
	}
	runTestCases(t, PromiseCost, []testCase{
		{"old budget", alterAfterChange(earlyIndex, lowerBudget, sendDatagrams(3, model.MinBudgetPerSlot)), "the budget of 16"},
		{"total leaves out a removed controller", alterAfterChange(earlyIndex, removeController, sendDatagrams(removedID, 1)), ""},
		{"total includes a removed controller", alterAfterChange(earlyIndex, removeController, sendDatagrams(removedID, 1),
			editRecords(matchRecords(history.KindCounts, targetIndex), func(r *record) { r.Counts.Datagrams++ })), "the others' links carried 32 datagrams"},
	})
}
