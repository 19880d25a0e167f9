package actuation_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
)

const actionTime = 180 * time.Millisecond

// checkOutputAt reads the output at an offset from the start of slot+2.
func (f *fixture) checkOutputAt(offset time.Duration, kilowatts uint32, isValid bool) {
	f.t.Helper()
	f.SetTime((slot + 2).GetStart() + offset)
	f.standing.Now = f.Now
	f.checkOutput(f.Slot, kilowatts, isValid)
}

// newFixtureWithChange has a slot+2 of 200 kW, which is due after actionTime. Action certificates name the offsets instants.
func newFixtureWithChange(t *testing.T, instants ...time.Duration) *fixture {
	f := newFixture(t)
	f.DecideWithActionTime(slot+1, 100, actionTime)
	f.DecideWithActionTime(slot+2, 200, actionTime)
	for _, instant := range instants {
		f.Decisions.MarkAction(&wire.ActionCertificate{Slot: slot + 2, ActAt: instant})
	}
	return f
}

func TestActionCertificateActsAtTheDueTime(t *testing.T) {
	f := newFixtureWithChange(t, actionTime)
	f.checkOutputAt(actionTime-1, 100, true)
	if until := f.subject.GetValidUntil(f.standing); until != f.Instant.Monotonic+1 || f.subject.GetNextDue() != f.Now+1 {
		t.Errorf("valid for %v, and the timer is due in %v; expected 1ns each", until-f.Instant.Monotonic, f.subject.GetNextDue()-f.Now)
	}
	f.checkOutputAt(actionTime, 200, true)
	// After a step back, the others still show the previous output.
	f.checkOutputAt(actionTime-10*time.Millisecond, 200, false)
}

func TestOutputIsInvalidUntilTheEarliestInstantOfLateCertificates(t *testing.T) {
	const earliest = actionTime + 20*time.Millisecond
	f := newFixtureWithChange(t, earliest+20*time.Millisecond, earliest, earliest+40*time.Millisecond)
	f.checkOutputAt(actionTime, 100, false)
	f.checkOutputAt(earliest-1, 100, false)
	f.checkOutputAt(earliest, 200, true)
}

func TestNoActionCertificateActsBeforeTheDueTime(t *testing.T) {
	newFixtureWithChange(t, 0).checkOutputAt(actionTime-1, 100, true)
}

func TestNamedMarkActsAtTheBoundaryUnlessAnActionCertificateIsEarlier(t *testing.T) {
	for _, instants := range [][]time.Duration{nil, {model.SlotDuration + 50*time.Millisecond}} {
		f := newFixtureWithChange(t, instants...)
		f.Decisions.Mark(&wire.Certificate{Anchor: slot + 2, Levels: knowledge.Levels{1}}, nil, (slot + 3).GetStart())
		f.checkOutputAt(model.SlotDuration-1, 100, false)
		f.checkOutputAt(model.SlotDuration, 200, true)
	}
}

func TestUnprovenClockStepBracketsTheDueTime(t *testing.T) {
	f := newFixtureWithChange(t, actionTime)
	f.standing.Lead, f.standing.Lag = 20*time.Millisecond, 30*time.Millisecond
	f.checkOutputAt(actionTime-f.standing.Lead-1, 100, true)
	f.checkOutputAt(actionTime-f.standing.Lead, 100, false)
	f.checkOutputAt(actionTime+f.standing.Lag-1, 100, false)
	f.checkOutputAt(actionTime+f.standing.Lag, 200, true)
}

func TestOutputStaysValidUntilTheBoundaryAfterTheActionTimeHasFallen(t *testing.T) {
	f := newFixture(t)
	f.DecideWithActionTime(slot+1, 100, model.SlotDuration)
	f.DecideWithActionTime(slot+2, 200, actionTime)
	f.checkOutputAt(model.SlotDuration-1, 100, true)
	f.checkOutputAt(model.SlotDuration, 100, false)
}
