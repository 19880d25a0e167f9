package check

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// lateIndex is a measured slot that leaves room for a restart and its recovery before it.
const lateIndex = 60

func newLongRun(controllerCount int) *run {
	return historytest.NewRun(controllerCount, maxFaults, lateIndex+slotCount)
}

// exceedsRoundBound reports whether the checker rejects a decision of lateIndex in round.
func exceedsRoundBound(r *run, round uint8) bool {
	r.Edit(matchRecords(history.KindDecided, lateIndex), func(record *record) { record.Decision.Round = round })
	return slices.ContainsFunc(checkRecords(&r.Header, r.GetSorted()).Violations, func(v Violation) bool { return v.Promise == PromiseRounds && v.Slot == lateIndex })
}

func restartController(r *run, id model.NodeID, slotIndex int) {
	r.AddFault(history.FaultKill, id, getTime(slotIndex, ms), getTime(slotIndex, 2*ms))
}

func TestQueueAfterAFaultExcusesNoRound(t *testing.T) {
	r := newLongRun(controllerCount)
	restartController(r, 0, lateIndex-20)
	editTraffic(lateIndex, func(traffic *history.Traffic) { traffic.QueueDelay = time.Second })(r)
	if !exceedsRoundBound(r, 3) {
		t.Error("round=3 is accepted, expected a violation")
	}
}

func TestRestartedControllerCountsAsDownThroughItsFloor(t *testing.T) {
	const actionDelay = 10
	for restartIndex, expected := range map[int]bool{lateIndex - actionDelay - 1: false, lateIndex - actionDelay - 2: true} {
		r := newLongRun(controllerCount)
		r.Edit(func(record *record) bool { return record.Kind == history.KindApplied }, func(record *record) { record.At = (record.Slot + actionDelay).GetStart() })
		restartController(r, 0, restartIndex)
		if isViolation := exceedsRoundBound(r, 3); isViolation != expected {
			t.Errorf("restartIndex=%d: isViolation=%t, expected %t", restartIndex, isViolation, expected)
		}
	}
}

func TestAcceptorThatIsCatchingUpExcusesRoundsOnlyInABareMajority(t *testing.T) {
	const restartedID, restartIndex = maxFaults, lateIndex - 10
	for _, test := range []struct {
		controllerCount          int
		crashCount               model.NodeID
		hasCaughtUp, isViolation bool
	}{
		{2*maxFaults + 1, maxFaults, false, false},
		{2*maxFaults + 1, maxFaults, true, true},
		{2*maxFaults + 1, maxFaults - 1, false, true},
		{2*maxFaults + 3, maxFaults, false, true},
	} {
		r := newLongRun(test.controllerCount)
		restartController(r, restartedID, restartIndex)
		for id := range test.crashCount {
			r.Kill(id, getTime(lateIndex-1, 0))
		}
		for index := restartIndex; index < lateIndex; index++ {
			r.Edit(matchRecords(history.KindDecided, index, restartedID), func(record *record) { record.Decision.HasOutput = test.hasCaughtUp })
		}
		if isViolation := exceedsRoundBound(r, 0); isViolation != test.isViolation {
			t.Errorf("%+v: isViolation=%t", test, isViolation)
		}
	}
}
