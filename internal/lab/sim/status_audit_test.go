package sim

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestStatusAuditRejectsDisagreement(t *testing.T) {
	var implied impliedStatus
	implied.addEvent(&model.Event{Kind: model.EventLease, Until: 400})
	implied.addEvent(&model.Event{Kind: model.EventApplied, Decision: model.Decision{HasOutput: true, OutputKilowatts: 7}})
	implied.addEvent(&model.Event{Kind: model.EventOutputCurrent, Until: 250})
	for _, test := range []struct {
		at                   time.Duration
		live, valid, matches bool
		kilowatts            uint32
	}{
		{100, true, true, true, 7}, {100, true, true, false, 8}, {100, true, false, false, 7}, {100, false, false, false, 7},
		{250, true, false, true, 7}, {250, true, false, false, 8}, {250, true, true, false, 7}, {400, false, false, true, 7}, {400, true, false, false, 7},
	} {
		status := model.Status{Live: test.live, Output: model.Actuation{Valid: test.valid, Kilowatts: test.kilowatts}}
		if implied.matchesStatus(&status, test.at) != test.matches {
			t.Errorf("%+v: matchesStatus=%t, expected %t", test, !test.matches, test.matches)
		}
	}
}

func TestStatusMayOnlyExpireEarlierAfterAClockFault(t *testing.T) {
	implied := impliedStatus{liveUntil: 400, currentUntil: 250, upperBoundUntil: 500}
	if !implied.matchesStatus(&model.Status{}, 100) || !implied.matchesStatus(&model.Status{Live: true}, 100) {
		t.Error("an earlier expiry was rejected")
	}
	if implied.matchesStatus(&model.Status{Live: true}, 400) || implied.matchesStatus(&model.Status{Live: true, Output: model.Actuation{Valid: true}}, 250) {
		t.Error("a later expiry was accepted")
	}
}

func TestEachChangeOfTheOutputMustBeReported(t *testing.T) {
	var implied impliedStatus
	if implied.hasReportedOutput(&model.Actuation{}) {
		t.Error("a start without an event was accepted")
	}
	reported := model.Actuation{Kilowatts: 7, Armed: true}
	implied.addEvent(&model.Event{Kind: model.EventOutputChanged, Output: reported})
	for _, output := range []model.Actuation{reported, {Kilowatts: 8, Armed: true}, {Kilowatts: 7}, {Kilowatts: 7, Armed: true, Valid: true}} {
		if actual := implied.hasReportedOutput(&output); actual != (output == reported) {
			t.Errorf("output=%+v: hasReportedOutput=%t after an event with %+v", output, actual, reported)
		}
	}
}
