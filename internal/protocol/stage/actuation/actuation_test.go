package actuation_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/actuation"
)

const slot = componenttest.Slot

type fixture struct {
	*componenttest.Fixture
	t        *testing.T
	subject  *actuation.Actuation
	standing actuation.Standing
}

// newFixture returns a live controller in slot+1, which has applied 100 kW from slot.
func newFixture(t *testing.T) *fixture {
	f := newRestartedFixture(t, model.Actuation{})
	f.decideSlot(slot, 100, 1)
	f.certifySlot(slot, slot+1)
	f.checkOutput(slot+1, 100, true)
	return f
}

func newRestartedFixture(t *testing.T, lastOutput model.Actuation) *fixture {
	f := &fixture{Fixture: componenttest.New(componenttest.NewTopology(), 0), t: t, standing: actuation.Standing{IsLive: true, LeaseEnd: model.Never}}
	f.subject = actuation.New(f.Context, f.Decisions.Table, lastOutput, f.Decisions.RecordApplied, f.getEvidence)
	return f
}

func (f *fixture) getEvidence(model.Slot) *shedding.Evidence {
	return &shedding.Evidence{Anchor: f.standing.NewestAnchor}
}

func (f *fixture) decideSlot(decided model.Slot, kilowatts uint32, actionDelay model.Slot) {
	f.Learn(componenttest.NewDecide(decided, kilowatts, f.NewRoster(decided-1, actionDelay, roster.Roster{})))
}

// certifySlot marks only anchor, for use from actSlot.
func (f *fixture) certifySlot(anchor, actSlot model.Slot) {
	f.Decisions.Mark(&wire.Certificate{Anchor: anchor, Levels: knowledge.Levels{1}}, nil, actSlot.GetStart())
	f.standing.NewestAnchor = max(f.standing.NewestAnchor, anchor)
}

func (f *fixture) readOutput(during model.Slot) model.Actuation {
	f.SetTime(max(f.Now, during.GetStart()))
	f.subject.Update(f.Now, f.standing)
	return f.subject.Read(during, f.standing)
}

func (f *fixture) checkOutput(during model.Slot, kilowatts uint32, isValid bool) {
	f.t.Helper()
	if output := f.readOutput(during); output.Kilowatts != kilowatts || output.Valid != isValid {
		f.t.Errorf("slot+%d: output=%+v, expected %d kW with valid=%t", during-slot, output, kilowatts, isValid)
	}
}

func TestSlotIsAppliedAtTheLaterOfItsDueBoundaryAndItsCertificates(t *testing.T) {
	for _, test := range []struct{ actionDelay, actAge model.Slot }{{1, 1}, {3, 1}, {1, 3}, {2, 3}} {
		f := newFixture(t)
		f.decideSlot(slot+1, 200, test.actionDelay)
		f.certifySlot(slot+1, slot+1+test.actAge)
		appliedAge := max(test.actionDelay, test.actAge)
		for age := range appliedAge {
			f.checkOutput(slot+1+age, 100, age < test.actionDelay)
		}
		if output := f.readOutput(slot + 1 + appliedAge); output.Slot != slot+1 || output.ChangedAt != f.Now || f.Decisions.Load(slot+1).Record.AppliedAt != f.Now {
			t.Errorf("%+v: output=%+v, expected slot+1, applied at this boundary", test, output)
		}
	}
}

func TestHeldOutputIsInvalidWhileADifferentOneIsDue(t *testing.T) {
	f := newFixture(t)
	f.decideSlot(slot+1, 200, 2)
	f.checkOutput(slot+2, 100, true)
	f.decideSlot(slot+2, 100, 2)
	f.checkOutput(slot+3, 100, false)
	f.decideSlot(slot+3, 100, 2)
	// The newest due slot has the held value, but others may still show slot+1.
	f.checkOutput(slot+4, 100, false)
	f.certifySlot(slot+1, slot+3)
	f.checkOutput(slot+4, 200, false)
	f.certifySlot(slot+2, slot+4)
	f.checkOutput(slot+4, 100, true)
}

func TestNewerSlotThatIsDueFirstIsNotUndoneWhenTheActionDelayFalls(t *testing.T) {
	f := newFixture(t)
	f.decideSlot(slot+1, 200, 3)
	f.decideSlot(slot+2, 300, 1)
	f.checkOutput(slot+3, 100, false)
	f.certifySlot(slot+1, slot+4)
	f.certifySlot(slot+2, slot+3)
	f.checkOutput(slot+3, 300, true)
	f.decideSlot(slot+3, 300, 1)
	f.checkOutput(slot+4, 300, true)
}

func TestOutputIsInvalidAcrossAGapBeforeTheSlotOfTheLease(t *testing.T) {
	f := newFixture(t)
	f.checkOutput(slot+2, 100, false)
	f.decideSlot(slot+2, 100, 3)
	f.standing.LeaseSlot = slot + 2
	f.checkOutput(slot+2, 100, false)
	f.decideSlot(slot+1, 100, 3)
	f.checkOutput(slot+2, 100, true)
}

func TestGapAfterTheSlotOfTheLeaseInvalidatesOnceItIsDue(t *testing.T) {
	f := newFixture(t)
	f.standing.LeaseSlot = slot
	f.decideSlot(slot+2, 100, 3)
	f.checkOutput(slot+3, 100, true)
	f.checkOutput(slot+4, 100, false)
}

func TestSlotsWithoutAnOutputStateLeaveTheOutputValidUntilItIsDisarmed(t *testing.T) {
	f := newFixture(t)
	for decided := slot + 1; decided <= slot+5; decided++ {
		decide := componenttest.NewDecide(decided, 200, f.NewRoster(slot, 1, roster.Roster{}))
		decide.Value.Output = model.OutputState{}
		f.Learn(decide)
		f.certifySlot(decided, decided+1)
		f.checkOutput(decided+1, 100, decided < slot+5)
	}
}

func TestRiseOfTheActionDelayAfterASteadySlotDoesNotDisarm(t *testing.T) {
	for kilowatts, expected := range map[uint32]bool{100: true, 200: false} {
		f := newFixture(t)
		f.decideSlot(slot+1, kilowatts, 1)
		f.decideSlot(slot+2, kilowatts, 8)
		f.certifySlot(slot+1, slot+10)
		if output := f.readOutput(slot + 9); output.Armed != expected {
			t.Errorf("output=%+v after a due slot with %d kW, expected armed=%t", output, kilowatts, expected)
		}
	}
}

func TestDueSlotOfUnknownOutputInvalidatesButIsNeverApplied(t *testing.T) {
	f := newFixture(t)
	f.Decisions.LearnOutcome(1, slot+1, model.Decision{Proposal: model.Proposal{Kilowatts: 100, Present: true}})
	f.certifySlot(slot+1, slot+2)
	f.checkOutput(slot+2, 100, false)
}

func TestSupersededSlotIsNeverApplied(t *testing.T) {
	for kilowatts, isValid := range map[uint32]bool{100: true, 200: false} {
		f, late := newFixture(t), componenttest.NewDecide(slot+1, kilowatts, componenttest.NewTopology().Initial)
		late.IsTimely = false
		f.Learn(late)
		f.certifySlot(slot+1, slot+2)
		f.checkOutput(slot+2, 100, isValid)
	}
}

func TestControllerIsDisarmedWithoutRecentCertificatesOrALease(t *testing.T) {
	f := newFixture(t)
	for later := slot + 1; later < slot+12; later++ {
		f.decideSlot(later, 100, 1)
		// About four slots without a certificate are tolerated.
		if output, age := f.readOutput(later+1), later-slot; output.Valid != output.Armed || age <= 3 && !output.Armed || age > 5 && output.Armed {
			t.Errorf("age=%d: output=%+v", age, output)
		}
	}
	f.certifySlot(slot+11, slot+12)
	f.checkOutput(slot+12, 100, true)
	f.standing.IsLive = false
	f.checkOutput(slot+12, 100, false)
}

func TestOutputFromBeforeTheStartIsShownButNeverValid(t *testing.T) {
	f := newRestartedFixture(t, model.Actuation{Slot: slot - 1, Kilowatts: 700, Armed: true, Valid: true, ChangedAt: time.Hour})
	f.standing.NewestAnchor = slot - 1
	f.checkOutput(slot, 700, false)
	f.decideSlot(slot, 700, 1)
	f.certifySlot(slot, slot+1)
	if output := f.readOutput(slot + 1); !output.Valid || output.ChangedAt != time.Hour || output.KnownDepth != 1 {
		t.Errorf("output=%+v, expected a valid one of depth 1 with the earlier ChangedAt", output)
	}
}

func TestPausedControllerReportsWhenItsOutputLapsed(t *testing.T) {
	f := newFixture(t)
	expected := f.ConvertToMonotonic((slot + 2).GetStart())
	f.TakeEvents(0)
	f.readOutput(slot + 4)
	if events := f.TakeEvents(model.EventOutputChanged); len(events) != 1 || events[0].At != expected || events[0].Output.Valid {
		t.Errorf("events=%+v, expected one invalid output at %v", events, expected)
	}
}

func TestInvalidationRevokesTheClaimOfACurrentOutput(t *testing.T) {
	f := newFixture(t)
	f.TakeEvents(0)
	f.SetTime(f.Now + 10*time.Millisecond)
	f.standing.IsLive = false
	f.readOutput(f.Slot)
	if events := f.TakeEvents(model.EventOutputCurrent); len(events) != 1 || events[0].Until != f.Instant.Monotonic || f.subject.GetValidUntil(f.standing) != f.Instant.Monotonic {
		t.Errorf("events=%+v, expected a claim that ends at %v", events, f.Instant.Monotonic)
	}
}

func TestNoSlotIsAppliedTwiceOrValidAfterTheTimeHasGoneBack(t *testing.T) {
	f := newFixture(t)
	f.TakeEvents(0)
	if f.readOutput(slot + 1); len(f.Effects.Events) > 0 {
		t.Errorf("events=%+v without any change, expected none", f.Effects.Events)
	}
	f.decideSlot(slot-1, 50, 1)
	f.certifySlot(slot-1, slot)
	f.SetTime(slot.GetStart())
	f.checkOutput(slot, 100, false)
}

func TestStoredSlotWithoutItsValueIsNotApplied(t *testing.T) {
	f := newFixture(t)
	f.Decisions.LearnOutcome(1, slot+1, model.Decision{HasOutput: true, OutputKilowatts: 200})
	f.certifySlot(slot+1, slot+2)
	f.checkOutput(slot+2, 100, false)
}

// A slot without a known output must not count as one of 0 kW.
func TestRefusalFromAHistoryInvalidatesAnOutputOfZero(t *testing.T) {
	f := newFixture(t)
	f.decideSlot(slot+1, 0, 1)
	f.certifySlot(slot+1, slot+2)
	f.checkOutput(slot+2, 0, true)
	f.Decisions.LearnOutcome(1, slot+2, model.Decision{})
	f.checkOutput(slot+3, 0, false)
}

func TestEachChangeOfTheValueOrAFlagIsReported(t *testing.T) {
	f := newFixture(t)
	checkReport := func(during model.Slot) {
		t.Helper()
		f.TakeEvents(0)
		if output, events := f.readOutput(during), f.TakeEvents(model.EventOutputChanged); len(events) != 1 || events[0].Output != output {
			t.Errorf("slot+%d: events=%+v, expected one with %+v", during-slot, events, output)
		} else if expected := f.subject.GetValidUntil(f.standing); output.Valid && events[0].Until != expected {
			t.Errorf("slot+%d: the event is valid until %v, expected %v", during-slot, events[0].Until, expected)
		}
	}
	f.decideSlot(slot+1, 200, 1)
	f.certifySlot(slot+1, slot+2)
	checkReport(slot + 2)
	checkReport(slot + 3)
	f.standing.IsLive = false
	checkReport(slot + 3)
}

func TestLaterRiseOfTheActionDelayDoesNotArmAnOutdatedOutput(t *testing.T) {
	f := newFixture(t)
	f.readOutput(slot + 8)
	f.decideSlot(slot+8, 200, 12)
	f.certifySlot(slot+8, slot+20)
	if output := f.readOutput(slot + 9); output.Armed {
		t.Errorf("output=%+v, expected a disarmed one, because it was due 8 slots ago", output)
	}
}

func TestSteadySlotsWithoutCertificatesDoNotDisarmOnceALaterOneArrives(t *testing.T) {
	f := newFixture(t)
	for decided := slot + 1; decided <= slot+6; decided++ {
		f.decideSlot(decided, 100, 3)
	}
	f.certifySlot(slot+6, slot+9)
	f.checkOutput(slot+8, 100, true)
}

func TestOverdueSlotBehindOneWithALongerActionDelayDisarms(t *testing.T) {
	f := newFixture(t)
	f.decideSlot(slot+1, 200, 15)
	f.decideSlot(slot+2, 300, 1)
	f.decideSlot(slot+3, 300, 15)
	if output := f.readOutput(slot + 8); output.Armed {
		t.Errorf("output=%+v, expected a disarmed one, because others can have applied 300 kW 5 slots ago", output)
	}
}

func TestSlotIsNotAppliedWithoutItsConfiguration(t *testing.T) {
	f := newRestartedFixture(t, model.Actuation{})
	f.decideSlot(slot, 100, 1)
	f.certifySlot(slot, slot+1)
	f.Stubs.EpochTopology = nil
	f.checkOutput(slot+1, 0, false)
}

func TestOutputKeepsItsDepthAfterItsSlotLeavesTheWindow(t *testing.T) {
	f := newFixture(t)
	const lastSlot = slot + model.Slot(time.Minute/model.SlotDuration)
	for during := slot + 1; during <= lastSlot; during++ {
		if output := f.readOutput(during); output.Slot != slot || output.KnownDepth != 1 {
			t.Fatalf("slot+%d: output=%+v, expected slot=%d with depth 1", during-slot, output, slot)
		}
		f.decideSlot(during, 100, 1)
	}
}

func TestOutputFromBeforeTheStartKeepsItsStoredDepth(t *testing.T) {
	f := newRestartedFixture(t, model.Actuation{Slot: slot - 1000, Kilowatts: 100, KnownDepth: 2})
	if output := f.readOutput(slot); output.KnownDepth != 2 {
		t.Errorf("output=%+v, expected depth 2", output)
	}
	f.decideSlot(slot, 100, 1)
	f.certifySlot(slot, slot+1)
	if output := f.readOutput(slot + 1); output.Slot != slot || output.KnownDepth != 1 {
		t.Errorf("output=%+v, expected slot=%d with depth 1", output, slot)
	}
}

func TestFallOfTheActionDelaySkipsOnlyOutputsThatANewerSlotHasReplaced(t *testing.T) {
	const fallSlot = slot + 11
	for _, newestKilowatts := range []uint32{100, 200} {
		f := newFixture(t)
		for decided := slot + 1; decided < fallSlot; decided++ {
			f.decideSlot(decided, 200, 11)
			f.certifySlot(decided, decided+11)
			f.readOutput(decided + 1)
		}
		f.decideSlot(fallSlot, newestKilowatts, 1)
		f.certifySlot(fallSlot, fallSlot+1)
		f.checkOutput(fallSlot+1, newestKilowatts, true)
	}
}

func TestLateCertificateDoesNotRevertTheStoredOutput(t *testing.T) {
	for _, isOutdated := range []bool{false, true} {
		f := newRestartedFixture(t, model.Actuation{Slot: slot + 1, Kilowatts: 900, IsOutdated: isOutdated})
		shown := f.readOutput(slot + 2)
		f.decideSlot(slot, 100, 1)
		f.certifySlot(slot, slot+1)
		if output := f.readOutput(slot + 2); output != shown {
			t.Errorf("output=%+v, expected %+v as before the older slot's certificate", output, shown)
		}
		f.decideSlot(slot+1, 900, 1)
		f.certifySlot(slot+1, slot+2)
		f.checkOutput(slot+2, 900, true)
	}
}

func TestStoredSlotFromAWrongClockDelaysNoOutput(t *testing.T) {
	f := newRestartedFixture(t, model.Actuation{Slot: slot + 1_000_000, Kilowatts: 900})
	f.decideSlot(slot, 100, 1)
	f.certifySlot(slot, slot+1)
	f.checkOutput(slot+1, 100, true)
}

func TestEventOfAMissedDeadlineNamesTheLastAppliedSlot(t *testing.T) {
	f := newFixture(t)
	f.decideSlot(slot+1, 100, 1)
	f.certifySlot(slot+1, slot+2)
	f.checkOutput(slot+2, 100, true)
	f.TakeEvents(model.EventOutputChanged)
	f.readOutput(slot + 9)
	if event := f.TakeEvents(model.EventOutputChanged)[0]; event.Slot != slot+1 || event.Output.Slot != slot+1 || event.Output.Valid {
		t.Errorf("event=%+v, expected an invalid output of slot=%d", event, slot+1)
	}
}
