package actuation_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
)

const actionTime = 180 * time.Millisecond

// checkOutputAt reads the output at an offset from the start of slot+1.
func (f *fixture) checkOutputAt(offset time.Duration, kilowatts uint32, isValid bool) {
	f.t.Helper()
	f.SetTime((slot + 1).GetStart() + offset)
	f.standing.Now = f.Now
	f.checkOutput(f.Slot, kilowatts, isValid)
}

// newFixtureWithChange has a marked slot+1 of 200 kW, which is due after actionTime.
func newFixtureWithChange(t *testing.T, actsEarly bool) *fixture {
	f := newFixture(t)
	f.DecideWithActionTime(slot+1, 200, actionTime)
	f.Decisions.Mark(&wire.Certificate{Anchor: slot + 1, Levels: knowledge.Levels{1}, ActsEarly: actsEarly}, nil, (slot + 2).GetStart())
	return f
}

func TestEarlyCertificateActsAtTheDueTime(t *testing.T) {
	f := newFixtureWithChange(t, true)
	f.checkOutputAt(actionTime-1, 100, true)
	if until := f.subject.GetValidUntil(f.Instant.Monotonic, f.standing); until != f.Instant.Monotonic+1 || f.subject.GetNextDue() != f.Now+1 {
		t.Errorf("valid for %v, and the timer is due in %v; expected 1ns each", until-f.Instant.Monotonic, f.subject.GetNextDue()-f.Now)
	}
	f.checkOutputAt(actionTime, 200, true)
	// After a step back, the others still show the previous output.
	f.checkOutputAt(actionTime-10*time.Millisecond, 200, false)
}

func TestOutputIsValidAfterTheDueTimeOnlyWithAPostponement(t *testing.T) {
	f := newFixtureWithChange(t, false)
	f.checkOutputAt(actionTime, 100, false)
	f.Decisions.RecordPostponement(slot + 1)
	f.checkOutputAt(model.SlotDuration-1, 100, true)
	f.checkOutputAt(model.SlotDuration, 200, true)
}

func TestUnprovenClockStepBracketsTheDueTime(t *testing.T) {
	f := newFixtureWithChange(t, true)
	f.standing.Lead, f.standing.Lag = 20*time.Millisecond, 30*time.Millisecond
	f.checkOutputAt(actionTime-f.standing.Lead-1, 100, true)
	f.checkOutputAt(actionTime-f.standing.Lead, 100, false)
	f.checkOutputAt(actionTime+f.standing.Lag-1, 100, false)
	f.checkOutputAt(actionTime+f.standing.Lag, 200, true)
}
