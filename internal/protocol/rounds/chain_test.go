package rounds_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rounds"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

func TestLateVoteIsReportedAsLateInEveryRound(t *testing.T) {
	f := newAcceptor(true)
	f.log.Acceptor.Promise(slot+1, 1)
	f.receiveMatchingProposals()
	lastRound := 0
	for round := 2; round <= 5; round++ {
		for _, report := range f.takeReports(f.Schedule.GetTiming().GetRoundStart(slot, round)).Messages {
			if report.Slot != slot || !report.Binding {
				continue
			}
			if lastRound = report.Round; report.Accepted == 0 || !report.IsLate {
				t.Fatalf("report=%+v, expected a late vote", report.Report)
			}
		}
	}
	if lastRound < 3 {
		t.Errorf("lastRound=%d, expected a promise after the vote's own report", lastRound)
	}
}

// receiveVoteOfPreviousSlot returns a coordinator without offers, to which holderCount of a quorum of promises report a vote of 700 kW in the previous slot.
func receiveVoteOfPreviousSlot(floor model.Slot, holderCount int) *coordinatorFixture {
	topology := componenttest.NewTopology()
	f := &coordinatorFixture{Fixture: componenttest.New(topology, componenttest.GetRoles(topology, slot).Coordinators[0])}
	f.log = f.NewLogWithoutFloor()
	f.log.CompleteHorizonRead(floor, 0)
	f.Coordinator = rounds.NewCoordinator(f.Context, f.Schedule, f.log, &f.Frame)
	f.Decide(slot-2, 100)
	vote := consensus.Predecessor{Slot: slot - 1, Ballot: consensus.PreparedBallot, Value: componenttest.NewDecide(slot-1, 700, topology.Initial).Value}
	f.receiveReports(f.getQuorum()[:holderCount], consensus.Report{Round: 1, Binding: true, Predecessor: vote})
	f.receiveReports(f.getQuorum()[holderCount:], consensus.Report{Round: 1, Binding: true, Predecessor: f.Decisions.GetPredecessor(slot)})
	f.RunUntil(f.Schedule.GetTiming().GetRoundStart(slot, 2), f)
	return f
}

func TestSlotHasNoOutputStateWhileTheRoundsOfAMinoritysVoteRun(t *testing.T) {
	quorum := componenttest.NewTopology().Quorums.Majority
	for holderCount, expected := range map[int]bool{1: false, quorum - 1: false, quorum: true} {
		proposals := componenttest.TakeSent[*wire.Propose](receiveVoteOfPreviousSlot(slot-9, holderCount).Fixture).Messages
		if len(proposals) == 0 || proposals[0].Value.Output.Present != expected {
			t.Errorf("holderCount=%d: proposals=%+v, expected an output state=%t", holderCount, proposals, expected)
		}
	}
}

func TestMinoritysVoteWithoutRoundsIsAdoptedBeforeAnyProposal(t *testing.T) {
	messages := componenttest.TakeSent[wire.Message](receiveVoteOfPreviousSlot(slot-1, 1).Fixture).Messages
	for _, message := range messages {
		if adopt, isAdopt := message.(*wire.Adopt); !isAdopt || adopt.Vote.Value.Kilowatts != 700 {
			t.Fatalf("message=%+v, expected only requests to adopt the vote", message)
		}
	}
	if quorum := componenttest.NewTopology().Quorums.Majority; len(messages) < quorum {
		t.Errorf("%d requests, expected at least %d", len(messages), quorum)
	}
}

func TestSlotWithoutAnOutputStateIsNotTimelyAndTheNextOneGathers(t *testing.T) {
	coordinator := newCoordinator(2)
	vote := coordinator.newVote(2, 700)
	vote.Value.Output = model.OutputState{}
	coordinator.receiveReports(coordinator.getQuorum(), vote)
	if coordinator.RunUntil(slot.GetStart()+model.SlotDuration/2, coordinator); len(coordinator.Announcements) != 1 || coordinator.Announcements[0].Decide.IsTimely {
		t.Errorf("announcements=%+v, expected one that is not timely", coordinator.Announcements)
	}

	f := newAcceptor(false)
	f.Learn(&wire.Decide{Slot: slot - 1, Value: vote.Value}).Record.DecidedAt -= model.SlotDuration / 2
	if reports := f.takeReports(f.Now).Messages; len(reports) == 0 || reports[0].Round != 1 {
		t.Errorf("reports=%+v, expected promises for round 1", reports)
	}
}
