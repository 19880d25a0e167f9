package rounds_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/rounds"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const slot = componenttest.Slot

type acceptorFixture struct {
	*componenttest.Fixture
	*rounds.Acceptor
	log   *votelog.Log
	roles *overlay.Roles
}

// newAcceptor returns the first acceptor that the coordinators address, at the start of slot.
func newAcceptor(hasPrevious bool) *acceptorFixture {
	topology := componenttest.NewTopology()
	return newAcceptorOf(topology, componenttest.GetRoles(topology, slot).GetAcceptors()[0], hasPrevious)
}

func newAcceptorOf(topology *overlay.Topology, id model.NodeID, hasPrevious bool) *acceptorFixture {
	f := &acceptorFixture{Fixture: componenttest.New(topology, id), roles: componenttest.GetRoles(topology, slot)}
	f.log = f.NewLog()
	if f.Acceptor = rounds.NewAcceptor(f.Context, f.Schedule, f.log, &f.Frame); hasPrevious {
		f.Decide(slot-1, 100).Record.DecidedAt -= model.SlotDuration / 2
	}
	f.StartSlot()
	return f
}

func (f *acceptorFixture) receiveProposal(from model.NodeID, index int, kilowatts uint32) bool {
	return f.HandlePropose(from, &wire.Propose{Slot: slot, Index: index, Ballot: consensus.PreparedBallot, Value: componenttest.NewDecide(slot, kilowatts, f.Topology.Initial).Value})
}

func (f *acceptorFixture) receiveMatchingProposals() bool {
	f.receiveProposal(f.roles.Coordinators[0], 0, 200)
	return f.receiveProposal(f.roles.Coordinators[1], 1, 200)
}

// takeReports runs until end, confirms the writes, and returns the reports.
func (f *acceptorFixture) takeReports(end time.Duration) componenttest.Sent[*wire.Report] {
	f.RunUntil(end, f)
	f.log.HandleSync(f.Effects.SyncSequence)
	return componenttest.TakeSent[*wire.Report](f.Fixture)
}

func TestVoteForTwoMatchingProposalsIsReportedToTheHeadsAfterItsSync(t *testing.T) {
	f := newAcceptor(true)
	if !f.receiveMatchingProposals() || len(f.Outbox) > 0 || len(f.Effects.Votes) != 1 || f.Effects.Horizon <= slot {
		t.Fatalf("effects=%+v and %d datagrams, expected a vote and a later horizon to sync, and no datagram", *f.Effects, len(f.Outbox))
	}
	if sent := f.takeReports(f.Now); !slices.Equal(sent.To, f.roles.Heads) || sent.Messages[2].Index != 2 || sent.Messages[2].Value.Kilowatts != 200 || sent.Messages[2].IsLate {
		t.Errorf("reports=%+v to %v, expected a timely vote to %v", sent.Messages, sent.To, f.roles.Heads)
	}
}

func TestAcceptorRefusesProposals(t *testing.T) {
	for name, prepare := range map[string]func(*acceptorFixture){
		"at its floor":                  func(f *acceptorFixture) { f.log.ExcludeThrough(slot) },
		"with a failed disk":            func(f *acceptorFixture) { f.log.HandleFailure(errors.New("input/output error")) },
		"ahead of the committee's time": func(f *acceptorFixture) { f.Frame.Low -= clock.MaxVoteLead + time.Millisecond },
		"from a sender without the role": func(f *acceptorFixture) {
			f.roles = componenttest.GetRoles(f.Topology, slot+1)
		},
		"after a promise": func(f *acceptorFixture) { f.takeReports(f.getFirstPromiseTime()) },
	} {
		f := newAcceptor(true)
		if prepare(f); f.receiveMatchingProposals() {
			t.Errorf("%s: the acceptor has voted", name)
		}
	}
}

func TestVoteAfterALaterDecisionIsLate(t *testing.T) {
	f := newAcceptor(true)
	f.Decide(slot+1, 300)
	if f.receiveMatchingProposals(); !f.takeReports(f.Now).Messages[0].IsLate {
		t.Error("the vote is timely although a later slot has passed it over")
	}
}

func TestUnmatchedProposalOpensRound2EarlyAndIsPassedOn(t *testing.T) {
	f := newAcceptor(true)
	f.receiveProposal(f.roles.Coordinators[0], 0, 200)
	sent := f.takeReports(f.Schedule.GetTiming().GetRoundStart(slot, 2) - 1)
	if !slices.Equal(sent.To, f.roles.GetCoordinators(2)) || !sent.Messages[0].Binding || sent.Messages[0].Predecessor.Slot != slot || sent.Messages[0].Predecessor.Value.Kilowatts != 200 {
		t.Errorf("reports=%+v to %v, expected a promise for round 2 that holds the proposal", sent.Messages, sent.To)
	}
}

// N572
func TestHighestOfThreeDifferentProposalsOfAGatheredBallotIsPassedOn(t *testing.T) {
	f := newAcceptor(false)
	f.takeReports(f.Schedule.GetTiming().GetRoundStart(slot, 1))
	for index, kilowatts := range []uint32{200, 400, 300} {
		value := componenttest.NewDecide(slot, kilowatts, f.Topology.Initial).Value
		f.HandlePropose(f.roles.Coordinators[index], &wire.Propose{Slot: slot, Index: index, Ballot: consensus.GetGatheredBallot(1), Value: value})
	}
	report := f.takeReports(f.Schedule.GetTiming().GetRoundStart(slot, 2)).Messages[0]
	if report.Round != 2 || report.Accepted != 0 || report.Predecessor.Slot != slot || report.Predecessor.Value.Kilowatts != 400 {
		t.Errorf("report=%+v, expected a promise for round 2 without a vote that holds the proposal of 400 kW", report)
	}
}

func TestAcceptorWithoutThePreviousDecisionPromisesInEachRound(t *testing.T) {
	f := newAcceptor(false)
	for round := 1; round <= 2; round++ {
		sent := f.takeReports(f.Schedule.GetTiming().GetRoundStart(slot, round))
		if !slices.Equal(sent.To, f.roles.GetCoordinators(round)) || sent.Messages[0].Round != round || !sent.Messages[0].Binding || !sent.Messages[0].IsUninformed {
			t.Fatalf("round=%d: reports=%+v to %v, expected an uninformed promise to its coordinators", round, sent.Messages, sent.To)
		}
	}
}

func TestPromiseIsNotSentOnceItsRoundIsOver(t *testing.T) {
	f := newAcceptor(false)
	if sent := f.takeReports(f.Schedule.GetTiming().GetRoundStart(slot, 2)); slices.ContainsFunc(sent.Messages, func(report *wire.Report) bool { return report.Round != 2 }) || len(sent.To) == 0 {
		t.Errorf("reports=%+v after a slow sync, expected only those of round 2", sent.Messages)
	}
}

func TestAcceptorThatMayNotVoteReportsNothing(t *testing.T) {
	for name, prepare := range map[string]func(*acceptorFixture){
		"at its floor":           func(f *acceptorFixture) { f.log.ExcludeThrough(slot) },
		"with a failed disk":     func(f *acceptorFixture) { f.log.HandleFailure(errors.New("input/output error")) },
		"after a higher promise": func(f *acceptorFixture) { f.log.Acceptor.Promise(slot, 9) },
	} {
		f := newAcceptor(true)
		if prepare(f); len(f.takeReports(f.Schedule.GetTiming().GetRoundStart(slot, 2)).To) > 0 {
			t.Errorf("%s: the acceptor has reported", name)
		}
	}
}

func TestVoteAfterAPromiseForALaterSlotIsLate(t *testing.T) {
	f := newAcceptor(true)
	f.log.Acceptor.Promise(slot+1, 1)
	if f.receiveMatchingProposals(); !f.takeReports(f.Now).Messages[0].IsLate {
		t.Error("the vote is timely although a later slot can have passed it over")
	}
}

func TestOneReproposalFromAnySenderSuffices(t *testing.T) {
	f := newAcceptor(true)
	propose := &wire.Propose{Slot: slot, Ballot: consensus.PreparedBallot, Value: componenttest.NewDecide(slot, 200, f.Topology.Initial).Value, IsReproposal: true, IsSteady: true}
	if hasVoted, sent := f.HandlePropose(f.roles.Heads[0], propose), f.takeReports(f.Now); !hasVoted || !slices.Equal(sent.To, f.roles.GetCoordinators(2)) {
		t.Errorf("hasVoted=%t, reports to %v; expected a steady vote to round 2's coordinators alone", hasVoted, sent.To)
	}
}

func TestSlotThatEndsABacklogWaitsForRound2OfThePreviousSlot(t *testing.T) {
	const lastSlot = slot + timeconst.StaleSlots
	f := newAcceptor(true)
	// Each slot is decided later than the one before, the last one after the start of lastSlot.
	for decided := slot; decided < lastSlot-1; decided++ {
		for f.Slot < decided+2 {
			f.SetTime((f.Slot + 1).GetStart())
			f.StartSlot()
		}
		f.SetTime(f.Now + time.Duration(decided-slot)*25*time.Millisecond)
		f.Decide(decided, 100)
		f.FinishSlot(decided)
	}
	// A single proposal stays unmatched, so the acceptor promises round 2 without a vote.
	coordinator := f.Schedule.GetRoles(lastSlot - 1).Coordinators[0]
	f.HandlePropose(coordinator, &wire.Propose{Slot: lastSlot - 1, Ballot: consensus.PreparedBallot, Value: componenttest.NewDecide(lastSlot-1, 200, f.Topology.Initial).Value})
	previousRound := 0
	for f.Now < (lastSlot + 2).GetStart() {
		for _, report := range f.takeReports(f.Now + time.Millisecond).Messages {
			switch report.Slot {
			case lastSlot - 1:
				previousRound = report.Round
			case lastSlot:
				testutil.RequireEqual(t, "round of the previous slot at the first report", previousRound, 3)
				return
			}
		}
	}
	t.Errorf("no report for slot=%d, expected one after round 2 of the previous slot", lastSlot)
}
