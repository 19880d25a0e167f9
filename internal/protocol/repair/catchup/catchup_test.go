package catchup_test

import (
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overload"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/repair/catchup"
)

const slot = componenttest.Slot

type fixture struct {
	*componenttest.Fixture
	*catchup.CatchUp
	// decisionLag is how many slots late each decision comes.
	decisionLag model.Slot
	// isBackedOff keeps the backoff at level 1, which fetches in every second slot.
	isBackedOff bool
}

func newFixture(id model.NodeID) *fixture {
	f := &fixture{Fixture: componenttest.New(componenttest.NewTopology(), id)}
	f.CatchUp = catchup.New(f.Context, f.Schedule, f.Decisions.LearnOutcome)
	return f
}

// StartSlot decides each slot, so that the cluster is not stalled.
func (f *fixture) StartSlot() {
	f.Decide(f.Slot-1-f.decisionLag, 100)
	f.Schedule.Backoff.ObserveSlot(overload.SlotOnTime)
	for f.isBackedOff && f.Schedule.Backoff.GetLevel() == 0 {
		f.Schedule.Backoff.ObserveSlot(overload.SlotLate)
	}
	f.CatchUp.StartSlot()
}

// fetchFrom lets server answer the fetches of slotCount slots, and returns their count.
func (f *fixture) fetchFrom(server *fixture, slotCount model.Slot) (fetchCount int) {
	for end := f.Slot + slotCount; f.Slot < end; {
		f.RunUntil(min(f.GetNextDue(), (f.Slot+1).GetStart()), f)
		server.SetTime(f.Now)
		for _, fetch := range componenttest.TakeSent[*wire.Fetch](f.Fixture).Messages {
			fetchCount++
			server.SendHistory(f.ID, fetch.Last, fetch.Count)
			for _, batch := range componenttest.TakeSent[*wire.Batch](server.Fixture).Messages {
				f.HandleBatch(server.ID, batch)
			}
		}
	}
	return fetchCount
}

func TestRandomGapsAreFilledWithThePeersDecisionsAndThenFetchesStop(t *testing.T) {
	const origin = slot - 3000
	for seed := range uint64(10) {
		random, f, server := rand.New(rand.NewPCG(seed, 0)), newFixture(0), newFixture(1)
		for first := origin; first < slot; {
			last, kilowatts := min(slot-1, first+model.Slot(random.IntN(1+int(seed)*10))), random.Uint32N(3)
			if server.History.Store(first, last, kilowatts); random.IntN(2) == 0 {
				f.History.Store(first, last, kilowatts)
			}
			first = last + 1
		}
		f.ExtendHistory(slot - 100)
		f.ExtendHistory(origin)
		f.fetchFrom(server, 1000)
		for past := origin; past < slot; past++ {
			expected, _ := server.History.GetDecision(past)
			if actual, _ := f.History.GetDecision(past); actual != expected {
				t.Fatalf("seed=%d slot%d: decision=%+v, expected %+v", seed, past-slot, actual, expected)
			}
		}
		if fetchCount := f.fetchFrom(server, 100); fetchCount > 0 {
			t.Errorf("seed=%d: %d fetches with a complete history", seed, fetchCount)
		}
	}
}

func TestGapThatNoPeerFillsIsOpenAndFetchedLessOften(t *testing.T) {
	f, server := newFixture(0), newFixture(1)
	f.ExtendHistory(slot - 10)
	early := f.fetchFrom(server, 100)
	f.fetchFrom(server, 2000)
	if late, gaps := f.fetchFrom(server, 100), f.ListOpenGaps(); late == 0 || 3*late > early || len(gaps) != 1 || gaps[0].First != slot-10 || gaps[0].Last != slot-1 {
		t.Errorf("%d early and %d late fetches, gaps=%+v; expected a backoff and the 10 missing slots", early, late, gaps)
	}
}

func TestLateDecisionsDoNotStarveAnOlderGap(t *testing.T) {
	const origin = slot - 3000
	f, server := newFixture(0), newFixture(1)
	f.decisionLag = 2
	server.History.Store(origin, slot-1, 100)
	f.History.Store(slot-10, slot-1, 100)
	f.ExtendHistory(origin)
	f.fetchFrom(server, 20)
	if missing, found := f.History.FindNewestMissing(origin, slot-1); found {
		t.Errorf("slot%d is still missing after 20 slots", missing-slot)
	}
}

func TestLateDecisionsDoNotStarveAnOpenGapUnderTheBackoff(t *testing.T) {
	const missing = slot - 20
	// The two controllers fetch in slots of different parities.
	for id := range model.NodeID(2) {
		f, server := newFixture(id), newFixture(2)
		f.History.Store(missing+1, slot-1, 100)
		f.ExtendHistory(missing)
		f.fetchFrom(server, 10)
		f.decisionLag, f.isBackedOff = 2, true
		f.fetchFrom(server, 10)
		server.History.Store(missing, missing, 100)
		f.fetchFrom(server, 40)
		if _, isStored := f.History.GetDecision(missing); !isStored {
			t.Errorf("id=%d: the open gap is not filled after 40 slots", id)
		}
	}
}

func TestRescanRefillsACorruptRecord(t *testing.T) {
	const corrupt = slot - 9000
	f, server := newFixture(0), newFixture(1)
	f.History.Store(corrupt-10, slot-1, 100)
	server.History.Store(corrupt-10, slot-1, 100)
	f.ExtendHistory(corrupt - 10)
	f.fetchFrom(server, 10)
	f.History.Delete(corrupt)
	f.Rescan()
	if fetchCount := f.fetchFrom(server, 10); fetchCount != 1 || !f.Decisions.HasStoredDecision(corrupt) {
		t.Errorf("%d fetches, expected one that restores the record", fetchCount)
	}
}

func TestDecisionsBehindALongOutageAreFetched(t *testing.T) {
	const outageStart = slot - 100_000
	for _, test := range []struct{ stored, timeoutSlots model.Slot }{{outageStart + 5, 8}, {outageStart + 50_000, 400}} {
		f, server := newFixture(0), newFixture(1)
		f.History.Store(outageStart-100, outageStart, 100)
		server.History.Store(test.stored, test.stored, 100)
		f.ExtendHistory(outageStart - 100)
		if f.fetchFrom(server, test.timeoutSlots); !f.Decisions.HasStoredDecision(test.stored) {
			t.Errorf("slot%d is still missing after %d slots", test.stored-slot, test.timeoutSlots)
		}
	}
}

func TestEachOfManyOpenGapsIsFetchedOnceItIsClosed(t *testing.T) {
	const gapCount, origin = 100, slot - 1000
	f, server := newFixture(0), newFixture(1)
	for index := range model.Slot(gapCount) {
		f.History.Store(origin+10*index+1, origin+10*index+9, 100)
	}
	server.History.Store(origin, origin, 100)
	f.ExtendHistory(origin)
	if f.fetchFrom(server, 1000); !f.Decisions.HasStoredDecision(origin) {
		t.Fatal("the oldest slot is still missing")
	}
	for _, g := range f.ListOpenGaps() {
		if run, found := f.FindMissingRun(g); found && (run.First != run.Last || f.Decisions.HasStoredDecision(run.Last)) {
			t.Fatalf("run=%+v, expected one missing slot", run)
		}
	}
	for index := model.Slot(0); index < gapCount; index += 7 {
		server.History.Store(origin+10*index, origin+10*index, 100)
	}
	f.fetchFrom(server, 8000)
	for index := model.Slot(0); index < gapCount; index += 7 {
		if !f.Decisions.HasStoredDecision(origin + 10*index) {
			t.Errorf("gap %d is still missing", index)
		}
	}
}

func TestGapIsFetchedAfterTheClockStepsBack(t *testing.T) {
	f, server := newFixture(0), newFixture(1)
	server.History.Store(slot-10, slot-1, 100)
	f.ExtendHistory(slot - 10)
	f.Slot += 2 * model.Slot(f.Topology.Cluster.RetentionSlots)
	f.CatchUp.StartSlot()
	f.HandleTimer(step.Timer{})
	f.ClearTimers()
	f.Slot = slot
	if f.fetchFrom(server, 10); !f.Decisions.HasStoredDecision(slot - 10) {
		t.Error("the slots that the wrong clock took for expired are still missing")
	}
}

func TestOneFetchCoversManyShortRunsOfOldSlots(t *testing.T) {
	const origin, runCount = slot - 1000, 160
	f, server := newFixture(0), newFixture(1)
	server.History.Store(origin, slot-1, 100)
	for index := range model.Slot(runCount) {
		f.History.Store(origin+4*index+1, origin+4*index+3, 100)
	}
	f.History.Store(origin+4*runCount, slot-1, 100)
	f.ExtendHistory(origin)
	fetchCount := f.fetchFrom(server, 200)
	if missing, found := f.History.FindNewestMissing(origin, slot-1); found || fetchCount > runCount/8 {
		t.Errorf("fetchCount=%d, missing slot=%d, expected at most %d fetches and a complete history", fetchCount, missing, runCount/8)
	}
}

// stalledHistory times out on each read of old slots.
type stalledHistory struct{ *componenttest.History }

func (stalledHistory) TryRead(func()) bool { return false }

func TestGapExpiresWhileTheDiskStalls(t *testing.T) {
	f, server := newFixture(0), newFixture(1)
	f.Topology.Cluster.RetentionSlots = model.MinRetentionSlots
	f.ExtendHistory(slot - 10)
	f.fetchFrom(server, 20)
	f.Decisions.History = stalledHistory{f.History}
	if f.fetchFrom(server, 2*model.MinRetentionSlots); len(f.ListOpenGaps()) > 0 {
		t.Errorf("gaps=%+v, expected none before the retention", f.ListOpenGaps())
	}
}

func TestDecisionInsideAnOpenGapDoesNotStarveOlderSlots(t *testing.T) {
	f, server := newFixture(0), newFixture(1)
	f.ExtendHistory(slot - 10)
	f.fetchFrom(server, 10)
	f.History.Store(slot-3, slot-3, 100)
	server.History.Store(slot-5, slot-5, 100)
	if f.fetchFrom(server, 40); !f.Decisions.HasStoredDecision(slot - 5) {
		t.Errorf("slot-5 is still missing after 40 slots, gaps=%+v", f.ListOpenGaps())
	}
}

func TestStoredDecisionClosesItsImpliedSlotsWithoutAPeer(t *testing.T) {
	const source = slot - 200
	f := newFixture(0)
	f.Effects.Records = append(f.Effects.Records, model.SlotRecord{Slot: source, Decision: model.Decision{Round: 2, ImpliedCount: 3}})
	f.History.Store(source+5, slot-1, 100)
	f.ExtendHistory(source)
	f.RunUntil((f.Slot + 8).GetStart(), f)
	batches := componenttest.TakeSent[*wire.Batch](f.Fixture).Messages
	if expected := (wire.DecisionRun{Last: source + 3, Count: 3, Decision: model.Decision{Round: model.ImpliedRound}}); len(batches) == 0 || batches[0].Runs[0] != expected {
		t.Errorf("batches=%+v, expected the run %+v", batches, expected)
	}
}
