package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	controllerCount = 9
	maxFaults       = 3
	slotCount       = 40
	winnerID        = model.NodeID(controllerCount - 1)
	// targetIndex is the measured slot that tests alter.
	targetIndex = 10
	targetSlot  = historytest.FirstSlot + targetIndex
	ms          = time.Millisecond
)

type (
	run    = historytest.Run
	record = history.Record
)

var (
	getTime      = historytest.GetTime
	matchRecords = historytest.Match
	matchMarks   = historytest.MatchMarks
	matchPeriod  = historytest.MatchPeriod
)

func checkRecords(header *history.Header, records []record) Result {
	checker := NewChecker(header)
	for index := range records {
		checker.CheckRecord(&records[index])
	}
	return checker.Finish()
}

func checkAlteredRun(alter func(*run)) Result {
	altered := historytest.NewRun(controllerCount, maxFaults, slotCount)
	alter(altered)
	return checkRecords(&altered.Header, altered.GetSorted())
}

// testCase expects a violation in the target slot with the evidence, or none at all if evidence is empty.
type testCase struct {
	name     string
	alter    func(*run)
	evidence string
}

func runTestCases(t *testing.T, promise Promise, cases []testCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			result := checkAlteredRun(test.alter)
			isExpected := func(v Violation) bool {
				return v.Promise == promise && v.Slot == targetIndex && strings.Contains(v.Evidence, test.evidence)
			}
			if test.evidence == "" && result.ViolationCount != 0 {
				t.Fatalf("violations=%v, expected none", result.Violations)
			}
			if test.evidence != "" && !slices.ContainsFunc(result.Violations, isExpected) {
				t.Fatalf("violations=%v, expected promise %d in slot %d with %q", result.Violations, promise, targetIndex, test.evidence)
			}
		})
	}
}

func TestCorrectHistoryIsFullyChecked(t *testing.T) {
	const longSlotCount = 3 * windowSlots
	correct := historytest.NewRun(controllerCount, maxFaults, longSlotCount)
	result := checkRecords(&correct.Header, correct.GetSorted())
	const allSlotCount = longSlotCount + 2*historytest.MarginSlots
	expected := Coverage{
		Decisions: controllerCount * allSlotCount, Marks: 2 * controllerCount * allSlotCount,
		RoundBoundSlots: longSlotCount, ExactCountSlots: allSlotCount, LinearCostSlots: longSlotCount, OutputSlots: allSlotCount, ExactOutputSlots: allSlotCount,
	}
	if result.ViolationCount != 0 || result.Coverage != expected {
		t.Fatalf("violations=%v coverage=%+v, expected none and %+v", result.Violations, result.Coverage, expected)
	}
}

func TestViolationListIsBoundedPerPromise(t *testing.T) {
	result := checkAlteredRun(func(r *run) {
		r.Edit(func(record *record) bool { return record.Kind == history.KindTraffic }, func(record *record) { record.Traffic.SentDatagrams = 200 })
		r.Edit(matchRecords(history.KindDecided, slotCount-1, 3), func(record *record) { record.Decision.Kilowatts++ })
	})
	hasSplit := slices.ContainsFunc(result.Violations, func(v Violation) bool { return v.Promise == PromiseAgreement })
	if len(result.Violations) != MaxViolations+1 || result.ViolationCount < controllerCount*slotCount || !hasSplit {
		t.Fatalf("listed=%d count=%d hasSplit=%v, expected %d, at least %d and true",
			len(result.Violations), result.ViolationCount, hasSplit, MaxViolations+1, controllerCount*slotCount)
	}
}

func TestOutcomeTableIsBounded(t *testing.T) {
	outcomes := newOutcomeTable()
	for slot := range model.Slot(maxChunks + 10) {
		outcomes.getEntry(slot * chunkSlots)
	}
	for index := range maxOpenProposals + 1 {
		outcomes.addProposal(20*chunkSlots+model.Slot(index>>16), model.Proposal{Present: true})
	}
	if len(outcomes.chunks) != maxChunks || outcomes.proposalCount > maxOpenProposals || !outcomes.getEntry(20*chunkSlots).hasDroppedProposals {
		t.Fatalf("chunks=%d proposals=%d, expected %d, at most %d and the oldest slot flagged", len(outcomes.chunks), outcomes.proposalCount, maxChunks, maxOpenProposals)
	}
}
