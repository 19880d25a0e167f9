package report

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestCauseNamesTheSlowStep(t *testing.T) {
	const arrivals = "first decision at 60.0 ms, controller 7 at 200.0 ms"
	for expected, alter := range map[string]func(*SlotResult){
		"Delivery to the last controller: " + arrivals:           func(*SlotResult) {},
		"Delivery to the last controller: 3 rounds, " + arrivals: func(r *SlotResult) { r.Rounds = 3 },
		"Coordinators failed or were unreachable: 4 rounds, first decision at 140.0 ms, controller 7 at 200.0 ms": func(r *SlotResult) {
			r.Rounds, r.FirstDecisionMs = 4, 140
		},
		"The vote was late: first decision at 170.0 ms, controller 7 at 200.0 ms; the host ran up to 120 ms late": func(r *SlotResult) {
			r.FirstDecisionMs, r.host.maxDelay = 170, 120*ms
		},
		"The decision did not reach a healthy controller: controller 7; link of controller 3 over its budget (20 of 16 datagrams); 4 datagrams lost": func(r *SlotResult) {
			r.DecisionMs, r.OverBudget, r.fullestLink, r.LostDatagrams = never, true, linkLoad{3, 20, 16}, 4
		},
		"No controller decided":                                   func(r *SlotResult) { r.State = StatePending },
		"Lost in an outage, and closed later by recovery":         func(r *SlotResult) { r.State, r.isRecovered = StateRefused, true },
		"A fault hit a controller that still lacked the decision": func(r *SlotResult) { r.isInterrupted, r.DecisionMs = true, 90 },
		"Coordinators failed or were unreachable: 30 controllers failed over 11 rounds, first decision at 180.0 ms, controller 7 at 200.0 ms": func(r *SlotResult) {
			r.isInterrupted, r.hasSample[0], r.Rounds, r.failedCount, r.FirstDecisionMs = true, true, 11, 30, 180
		},
		causeCommand: func(r *SlotResult) {
			r.State, r.followsCommand, r.DecisionMs, r.LostDatagrams = StateRefused, true, 90, 1
		},
	} {
		result := SlotResult{State: StateDecided, HealthyCount: 9, HighestProposal: model.Proposal{Present: true}, Rounds: 2, FirstDecisionMs: 60, DecisionMs: 200, LastController: 7}
		alter(&result)
		testutil.RequireEqual(t, "cause", result.getCause().String(), expected)
	}
}

func TestFullestLinkIsRelativeToItsBudget(t *testing.T) {
	var fullest linkLoad
	for _, load := range []linkLoad{{5, 100, 128}, {9, 15, 16}, {2, 110, 128}, {8, 15, 16}, {}} {
		fullest.keepFuller(load)
	}
	testutil.RequireEqual(t, "fullest link", fullest, linkLoad{8, 15, 16})
}

func TestSlowestSlotsHaveOneRowPerOutage(t *testing.T) {
	var rows []SlotResult
	for index, latency := range []Milliseconds{90, never, 900, 950, never, 200, 80, 160} {
		rows = append(rows, SlotResult{Index: int64(index), HighestProposal: model.Proposal{Present: true}, DecisionMs: latency, OnTime: latency <= deadlineMs})
	}
	var slots []string
	for _, row := range newSlowSlotTable(rows).Rows {
		slots = append(slots, row.Cells[0])
	}
	testutil.RequireEqual(t, "slots", slots, []string{"3", "7", "0", "6"})
}

func TestSlotThatACommandRefusedIsAMissOnlyInTheSummary(t *testing.T) {
	released := historytest.NewRun(controllerCount, 1, slotCount)
	released.Edit(matchRecords(history.KindDecided, targetIndex), func(record *record) { record.Decision = model.Decision{Round: 2} })
	released.Add(record{Kind: history.KindCommandDone, Slot: historytest.FirstSlot + targetIndex, At: getTime(targetIndex, 100*ms)})
	recorder, err := NewRecorder(Options{Header: released.Header})
	testutil.RequireNoError(t, err)
	recorder.Add(released.GetSorted()...)
	summary, err := recorder.Close(history.Resources{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "missed slots", summary.MissedSlots, 1)
	testutil.RequireEqual(t, "live banner", recorder.missLog.GetTargetNotice().Title, "Target met.")
}

func TestSlotThatTheEndOfShadowModeRefusedIsNoLiveMiss(t *testing.T) {
	run := historytest.NewRun(controllerCount, 1, slotCount)
	run.Header.Cluster.Policy.IsShadow = true
	run.ChangeConfiguration(targetIndex, func(cluster *model.Cluster) { cluster.Policy.IsShadow = false })
	run.Edit(matchRecords(history.KindDecided, targetIndex), func(record *record) { record.Decision = model.Decision{Round: 2} })
	recorder, err := NewRecorder(Options{Header: run.Header})
	testutil.RequireNoError(t, err)
	recorder.Add(run.GetSorted()...)
	_, err = recorder.Close(history.Resources{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "live banner", recorder.missLog.GetTargetNotice().Title, "Target met.")
}
