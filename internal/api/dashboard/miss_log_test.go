package dashboard

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

func TestTargetCoversTheWindow(t *testing.T) {
	var log MissLog
	number := testFirstSlot
	addSlots := func(count int, outcome webpage.Outcome, expectedTitle string) {
		t.Helper()
		for range count {
			log.AddSlot(number, &webpage.Slot{Outcome: outcome})
			number++
		}
		testutil.RequireEqual(t, "title", log.GetTargetNotice().Title, expectedTitle)
	}
	addSlots(5, webpage.OutcomeUnknown, "Target not measured.")
	addSlots(5, webpage.OutcomeNoProposal, "Target not measured.")
	addSlots(1, webpage.OutcomeMiss, "Target not met.")
	addSlots(998, webpage.OutcomeOnTime, "Target not met.")
	addSlots(1, webpage.OutcomeOnTime, "Target met.")
	addSlots(3, webpage.OutcomeLateWithoutProposal, "Target not met.")
	addSlots(targetWindowSlots-3, webpage.OutcomeOnTime, "Target not met.")
	addSlots(1, webpage.OutcomeOnTime, "Target met.")
	testutil.RequireEqual(t, "row count", len(log.GetTable().Rows), 2)
}

func TestMissLogIsBounded(t *testing.T) {
	var log MissLog
	for index := range model.Slot(1000) {
		log.AddSlot(testFirstSlot+index, &webpage.Slot{Outcome: webpage.OutcomeMiss, Cause: webpage.Cause{Summary: []string{"even", "odd"}[index%2]}})
	}
	rows := log.GetTable().Rows
	testutil.RequireEqual(t, "row count", len(rows), maxMissRuns)
	testutil.RequireEqual(t, "newest row", rows[0].Cells, []string{"7200000999", "08:04:09 to now", "1", "odd"})
}

func TestSlotsThatRecoveryClosesLaterBecomeOneRun(t *testing.T) {
	var log MissLog
	for index := range model.Slot(8) {
		log.AddSlot(testFirstSlot+index, &webpage.Slot{})
	}
	for _, index := range []model.Slot{3, 0, 2, 1, 1, -1} {
		log.replaceUnknownSlot(testFirstSlot+index, &webpage.Slot{Outcome: webpage.OutcomeMiss, Cause: webpage.Cause{Summary: causeOutage}})
	}
	testutil.RequireEqual(t, "rows", log.GetTable().Rows, []webpage.Row{{Cells: []string{"7200000000", "08:00:00 to 08:00:01 UTC", "4 (1 s)", causeOutage}}})
	testutil.RequireEqual(t, "title", log.GetTargetNotice().Title, "Target not met.")
}
