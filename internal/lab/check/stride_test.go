package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestImpliedSlotNeedsAnInstanceThatARoundHasDecided(t *testing.T) {
	instance := model.MaxStride.RoundUp(model.GetSlot(getTime(lateIndex-8, 0)))
	for name, test := range map[string]struct {
		impliedOffset          model.Slot
		round                  uint8
		hasOutput, isViolation bool
	}{
		"after a timely instance":    {1, 2, true, false},
		"after a late instance":      {1, 2, false, false},
		"after a recovered instance": {1, 0, false, true},
		"instead of every instance":  {0, 2, true, true},
	} {
		r := newLongRun(controllerCount)
		r.Edit(func(record *record) bool {
			return record.Kind == history.KindDecided || record.Kind == history.KindReadBack
		}, func(record *record) {
			switch record.Slot {
			case instance + test.impliedOffset:
				record.Decision = model.Decision{Round: model.ImpliedRound}
			case instance:
				record.Decision.HasOutput, record.Decision.Round = test.hasOutput, test.round
			}
		})
		violations := checkRecords(&r.Header, r.GetSorted()).Violations
		if slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.Evidence, "refused without a round") }) != test.isViolation {
			t.Errorf("%s: violations=%v, expected isViolation=%t", name, violations, test.isViolation)
		}
	}
}

func TestStrideMustEndIfItsInstancesMeetTheDeadline(t *testing.T) {
	for latency, expectedCount := range map[time.Duration]int{model.DecisionDeadline: 1, model.DecisionDeadline + 1: 0} {
		checker := NewChecker(&newLongRun(controllerCount).Header)
		for slot := model.Slot(2); slot < 2+2*maxNeedlessRefusals; slot++ {
			decisions := []decisionTime{{at: slot.GetStart() + latency}}
			checker.checkStrideIsNeeded(&slotState{slot: slot, rounds: roundState{isImplied: slot%2 == 1, maxRound: 2, decisions: decisions}})
		}
		if violations := checker.result.Violations; len(violations) != expectedCount {
			t.Errorf("latency=%v: violations=%v, expected %d", latency, violations, expectedCount)
		}
	}
}
