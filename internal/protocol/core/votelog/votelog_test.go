package votelog_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

const slot = componenttest.Slot

func newLog() (*componenttest.Fixture, *votelog.Log) {
	topology := componenttest.NewTopology()
	f := componenttest.New(topology, topology.Committee[0])
	return f, f.NewLog()
}

func TestActionsRunInOrderOnceAllEarlierWritesAreSynced(t *testing.T) {
	f, log := newLog()
	order := ""
	log.Persist(0, nil, func() { order += "a" })
	log.Persist(slot, []model.Vote{{Slot: slot}}, func() { order += "b" })
	first := f.Effects.SyncSequence
	log.Persist(slot, nil, func() { order += "c" })
	log.Persist(slot+1, nil, func() { order += "d" })
	for _, test := range []struct {
		sequence uint64
		expected string
	}{{first - 1, "a"}, {first, "abc"}, {f.Effects.SyncSequence, "abcd"}} {
		if log.HandleSync(test.sequence); order != test.expected {
			t.Errorf("sequence=%d: order=%q, expected %q", test.sequence, order, test.expected)
		}
	}
	if f.Effects.SyncSequence != first+1 || f.Effects.Horizon != slot+1 || len(f.Effects.Votes) != 1 {
		t.Errorf("effects=%+v, expected two writes, one vote and the higher horizon", *f.Effects)
	}
}

func TestSlowSyncIsReportedWithItsWholeDurationAndForgotten(t *testing.T) {
	f, log := newLog()
	for range 2 {
		log.Persist(slot, nil, func() {})
		f.SetTime(f.Now + 200*time.Millisecond)
	}
	log.HandleSync(f.Effects.SyncSequence)
	if now, later := log.GetSlowSync(f.Instant.Monotonic), log.GetSlowSync(f.Instant.Monotonic+time.Minute); now != 400*time.Millisecond || later != 0 {
		t.Errorf("slow sync=%v, and %v a minute later; expected 400ms and 0", now, later)
	}
}

func TestStalledSyncStopsVotingUntilItEnds(t *testing.T) {
	f, log := newLog()
	log.Persist(slot, nil, func() {})
	if f.SetTime(f.Now + votelog.StalledSync); log.CanVote() || log.GetSlowSync(f.Instant.Monotonic) != votelog.StalledSync {
		t.Error("the log permits votes, or reports no slow sync")
	}
	if log.HandleSync(f.Effects.SyncSequence); !log.CanVote() {
		t.Error("the log permits no vote after the sync")
	}
}

func TestRecoveryExcludesTheSlotsOfLostWritesAndRewritesTheHorizon(t *testing.T) {
	f, log := newLog()
	log.Persist(slot+2, nil, func() { t.Error("an action ran although its write has failed") })
	cause := errors.New("no space left")
	log.HandleFailure(cause)
	if log.HandleFailure(errors.New("a later error")); log.CanVote() || !errors.Is(log.Failure, cause) {
		t.Errorf("failure=%v, expected the first cause, and no vote", log.Failure)
	}
	f.Effects.Reset()
	log.HandleRecovery()
	if !log.CanVote() || log.Guard.Permits(slot+1) || !log.Guard.Permits(slot+2) || !log.DescribeVotes(slot+1, slot+1).Restarted || f.Effects.SyncSequence == 0 || f.Effects.Horizon != slot+2 {
		t.Errorf("log=%+v effects=%+v, expected votes from slot+2, after a write of the horizon", *log, *f.Effects)
	}
	log.HandleSync(f.Effects.SyncSequence)
}

func TestOnlyVotesWithAStoredDecisionAreRetired(t *testing.T) {
	f, log := newLog()
	for _, voted := range []model.Slot{slot, slot + 1} {
		log.Acceptor.Accept(voted, consensus.PreparedBallot, model.Value{})
	}
	f.History.Store(slot+1, slot+1, 100)
	f.RunUntil(f.Now+100*model.SlotDuration, votelog.NewRetirement(log, f.Schedule))
	if slots := log.Acceptor.ListSlots(); !slices.Equal(slots, []model.Slot{slot}) {
		t.Errorf("slots=%v, expected only the undecided %d", slots, slot)
	}
}

func TestRecoveredVotesAreRetiredAfterTheNextDecision(t *testing.T) {
	for start := slot + 100; start < slot+116; start++ {
		f, log := newLog()
		const first = slot - consensus.MaxRecoverySlots
		log.Acceptor.AcceptRange(first, []consensus.Run{{Count: consensus.MaxRecoverySlots}}, log.Acceptor.GetNextRecoveryBallot(slot, f.ID), consensus.Reply{})
		f.History.Store(first, slot-1, 100)
		f.SetTime((start - 1).GetStart())
		retirement, timing := votelog.NewRetirement(log, f.Schedule), f.Schedule.GetTiming()
		if f.RunUntil(start.GetStart()+timing.Announce+timing.Spread, retirement); log.Acceptor.CountSlots() != consensus.MaxRecoverySlots {
			t.Errorf("slot=%d: %d votes at the time of the decision, expected all %d", start, log.Acceptor.CountSlots(), consensus.MaxRecoverySlots)
		}
		if f.RunUntil((start + 1).GetStart(), retirement); log.Acceptor.CountSlots() != 0 {
			t.Errorf("slot=%d: %d votes at its end, expected none", start, log.Acceptor.CountSlots())
		}
	}
}

func TestVoteBelowTheStoredHorizonIsSyncedToo(t *testing.T) {
	f, log := newLog()
	log.Persist(slot+1, nil, func() {})
	log.HandleSync(f.Effects.SyncSequence)
	runCount := 0
	log.Persist(slot, nil, func() { runCount++ })
	if log.Persist(slot, []model.Vote{{Slot: slot}}, func() { runCount++ }); runCount != 1 || len(f.Effects.Votes) != 1 || log.GetSlowSync(f.Instant.Monotonic) != 0 {
		t.Errorf("%d actions ran, effects=%+v; expected only the one without a vote", runCount, *f.Effects)
	}
}

func TestNoVoteWithoutAFloor(t *testing.T) {
	if f, _ := newLog(); f.NewLogWithoutFloor().CanVote() {
		t.Error("the log permits votes before the horizon read")
	}
}
