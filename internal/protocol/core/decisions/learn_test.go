package decisions_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const slot = componenttest.Slot

func newFixture() *componenttest.Fixture { return componenttest.New(componenttest.NewTopology(), 0) }

func newOutcome(kilowatts uint32) model.Decision {
	return model.Decision{Proposal: model.Proposal{Kilowatts: kilowatts, Present: true}}
}

func TestConflictingDecisionIsCountedReportedAndNotAdopted(t *testing.T) {
	const peer, oldSlot = 7, slot - 1000
	for name, state := range map[string]func(*componenttest.Fixture) bool{
		"another setpoint": func(f *componenttest.Fixture) bool {
			return f.Decisions.LearnValue(peer, componenttest.NewDecide(slot, 200, f.Topology.Initial))
		},
		"another roster": func(f *componenttest.Fixture) bool {
			return f.Decisions.LearnValue(peer, componenttest.NewDecide(slot, 100, f.NewRoster(slot, 1, roster.Roster{})))
		},
		"a value for a stored slot": func(f *componenttest.Fixture) bool {
			return f.Decisions.LearnValue(peer, componenttest.NewDecide(slot-1, 200, f.Topology.Initial))
		},
		"a refusal from a history": func(f *componenttest.Fixture) bool { return f.Decisions.LearnOutcome(peer, slot, model.Decision{}) },
		"an old slot":              func(f *componenttest.Fixture) bool { return f.Decisions.LearnOutcome(peer, oldSlot, newOutcome(200)) },
	} {
		f := newFixture()
		f.History.Store(oldSlot, slot-1, 100)
		f.Decide(slot, 100)
		isNew, events := state(f), f.TakeEvents(model.EventConflict)
		if isNew || f.Decisions.ConflictCount != 1 || len(events) != 1 || events[0].Peer != peer {
			t.Fatalf("%s: isNew=%t conflicts=%d events=%+v, expected one conflict with peer=%d", name, isNew, f.Decisions.ConflictCount, events, peer)
		}
		if stored, _ := f.History.GetDecision(events[0].Slot); stored.Kilowatts != 100 {
			t.Errorf("%s: stored decision=%+v, expected 100 kW", name, stored)
		}
	}
}

func TestValueAddsTheOutputToAnOutcomeWithoutAConflict(t *testing.T) {
	f := newFixture()
	f.Decisions.LearnOutcome(1, slot, newOutcome(100))
	f.Decide(slot, 100)
	f.Decisions.LearnOutcome(1, slot, newOutcome(100))
	if stored, _ := f.History.GetDecision(slot); !stored.HasOutput || stored.Round != 0 || f.Decisions.ConflictCount != 0 {
		t.Errorf("decision=%+v conflicts=%d, expected an output, the first round and no conflict", stored, f.Decisions.ConflictCount)
	}
}

func TestOutcomesOutsideTheRetentionAreIgnoredAndACorruptRecordIsRewritten(t *testing.T) {
	f := newFixture()
	if f.Decisions.LearnOutcome(1, slot+1, newOutcome(1)) || f.Decisions.LearnOutcome(1, f.Decisions.GetRetentionStart()-1, newOutcome(1)) {
		t.Error("a future or expired outcome was learned")
	}
	f.Decide(slot, 100)
	f.History.Delete(slot)
	f.Decisions.LearnOutcome(1, slot, newOutcome(100))
	if f.SetTime((slot + 4).GetStart()); !f.Decisions.HasStoredDecision(slot) {
		t.Error("the deleted record was not written again")
	}
}

func TestMarksAreReportedPerDepthAndStoredWithAllExclusions(t *testing.T) {
	f := newFixture()
	f.Decide(slot-2, 100)
	f.Decide(slot, 100)
	f.Decisions.Mark(&wire.Certificate{Anchor: slot, Levels: knowledge.Levels{1, 2, 8}}, roster.Set{4}, (slot + 2).GetStart())
	f.Decisions.Mark(&wire.Certificate{Anchor: slot, Levels: knowledge.Levels{2}}, roster.Set{3}, (slot + 1).GetStart())
	if events, levels := f.TakeEvents(model.EventKnown), f.Decisions.GetLevels(slot); len(events) != 4 || levels != (knowledge.Levels{2, 0, 2}) {
		t.Errorf("events=%+v levels=%v, expected depths 1 and 2 of the two decided slots", events, levels[:4])
	}
	f.SetTime((slot + 4).GetStart())
	if record, _ := f.History.GetRecord(slot); record.KnownDepth != 2 || !slices.Equal(record.Excluded, []model.NodeID{3, 4}) || f.Decisions.Load(slot).ActAt != (slot+1).GetStart() {
		t.Errorf("record=%+v, expected depth 2 without controllers 3 and 4, and the earlier boundary", record)
	}
}

func TestTotalIsReplacedOnlyByOneThatLeavesOutFewer(t *testing.T) {
	f := newFixture()
	entry := f.Decide(slot-1, 100)
	f.Learn(componenttest.NewDecide(slot, 100, f.NewRoster(slot-1, 1, roster.Roster{Unlisted: roster.Set{4}})))
	for _, test := range []struct {
		toggles           roster.Set
		offered, expected uint32
	}{{nil, 10, 10}, {roster.Set{5}, 11, 10}, {roster.Set{4}, 12, 12}} {
		f.Decisions.RecordTotal(&wire.Total{Slot: slot - 1, Counts: model.Counts{Datagrams: test.offered}, Toggles: test.toggles})
		if record := entry.Record; record.Counts.Datagrams != test.expected || record.Counts.Complete != (test.expected == 12) || len(record.Uncounted) > 0 == record.Counts.Complete {
			t.Errorf("%+v: record=%+v", test, record)
		}
	}
}

func TestPredecessorOutlastsTheWindowAndNeverComesFromALaterSlot(t *testing.T) {
	f := newFixture()
	f.Decide(slot, 200)
	f.Decide(slot-3, 100)
	if earlier := f.Decisions.GetPredecessor(slot); earlier.Slot != slot-3 {
		t.Errorf("predecessor=%+v, expected slot-3", earlier)
	}
	f.SetTime(f.Now + time.Hour)
	f.Decisions.GetLevels(f.Slot)
	if newest := f.Decisions.GetPredecessor(f.Slot); newest.Slot != slot || newest.Value.Output.Kilowatts != 200 {
		t.Errorf("predecessor=%+v after an hour, expected the newest decision", newest)
	}
}

func TestRosterIsLearnedInFullOrFromAKnownBase(t *testing.T) {
	sender := newFixture()
	base := sender.NewRoster(slot-2, 1, roster.Roster{Unlisted: roster.Set{4}})
	members := sender.NewRoster(slot-1, 1, roster.Roster{Unlisted: roster.Set{4, 6}})
	f := newFixture()
	delta := decisions.DescribeRoster(members, base)
	if f.Decisions.LearnRoster(delta) || !f.Decisions.LearnRoster(decisions.DescribeRoster(base, nil)) || !f.Decisions.LearnRoster(delta) || f.Decisions.LearnRoster(delta) {
		t.Fatal("expected the change to be learned once, and only after its base")
	}
	if actual := f.Decisions.FindRoster(members.ID); !actual.HasSameContent(members) {
		t.Errorf("roster=%+v, expected %+v", actual, members)
	}
}

func TestSupersededDecisionGainsItsOutputOnceAndNeverLosesIt(t *testing.T) {
	f := newFixture()
	for index, test := range []struct{ isTimely, hasChanged, hasOutput bool }{{false, true, false}, {false, false, false}, {true, true, true}, {true, false, true}, {false, false, true}} {
		decide := componenttest.NewDecide(slot, 100, f.Topology.Initial)
		decide.IsTimely = test.isTimely
		hasChanged, events := f.Decisions.LearnValue(1, decide), f.TakeEvents(model.EventDecided)
		if entry := f.Decisions.Load(slot); hasChanged != test.hasChanged || len(events) > 0 != hasChanged || entry.Record.HasOutput != test.hasOutput || entry.IsTimely != test.hasOutput || f.Decisions.ConflictCount > 0 {
			t.Errorf("index=%d %+v: hasChanged=%t entry=%+v", index, test, hasChanged, *entry)
		}
	}
}

func TestEntryOfAnotherSlotIsNeverReturned(t *testing.T) {
	f := newFixture()
	f.Decide(slot, 100)
	for other := slot - 1000; other < slot+1000; other++ {
		if f.Decisions.FindDecided(other) != nil != (other == slot) || f.Schedule.IsActive(other) && !f.Decisions.IsInWindow(other) || f.Decisions.IsInWindow(other) && other > slot+1 {
			t.Fatalf("slot%+d: isDecided=%t isActive=%t isInWindow=%t", other-slot, f.Decisions.FindDecided(other) != nil, f.Schedule.IsActive(other), f.Decisions.IsInWindow(other))
		}
	}
}

func TestOlderDecisionDoesNotReplaceTheNewestRoster(t *testing.T) {
	f := newFixture()
	expected := f.Learn(componenttest.NewDecide(slot, 100, f.NewRoster(slot-1, 2, roster.Roster{}))).Roster
	f.Decide(slot-1, 100)
	if actual, actualSlot := f.Decisions.GetNewestRoster(); actual != expected || actualSlot != slot {
		t.Errorf("roster=%+v of slot%+d, expected %+v", actual, actualSlot-slot, expected)
	}
}

func TestOutputIsSteadyOnlyAfterAnUnbrokenMarkedRunOfItsValue(t *testing.T) {
	const missing = 0
	for _, test := range []struct {
		kilowatts          [3]uint32
		isMarked, isSteady bool
	}{{[3]uint32{5, 5, 5}, true, true}, {[3]uint32{5, 5, 5}, false, false}, {[3]uint32{5, 6, 5}, true, false}, {[3]uint32{5, missing, 5}, true, false}} {
		f := newFixture()
		for age, kilowatts := range test.kilowatts {
			if kilowatts != missing {
				f.Decide(slot-1-model.Slot(age), kilowatts)
			}
		}
		if test.isMarked {
			f.Decisions.Mark(&wire.Certificate{Anchor: slot - 3, Levels: knowledge.Levels{1}}, nil, (slot - 2).GetStart())
		}
		if f.Decisions.HasSteadyOutput(slot, model.Output{Kilowatts: 5}) != test.isSteady {
			t.Errorf("%+v: isSteady=%t", test, !test.isSteady)
		}
	}
}
