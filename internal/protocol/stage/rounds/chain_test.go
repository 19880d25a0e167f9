package rounds_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/rounds"
	"github.com/mistral-grid/gridpact/internal/testutil"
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
	return receiveValueOfPreviousSlot(floor, holderCount, componenttest.NewDecide(slot-1, 700, componenttest.NewTopology().Initial).Value)
}

// receiveValueOfPreviousSlot is receiveVoteOfPreviousSlot for any value. The slot before the vote has decided 100 kW.
func receiveValueOfPreviousSlot(floor model.Slot, holderCount int, value model.Value) *coordinatorFixture {
	topology := componenttest.NewTopology()
	f := &coordinatorFixture{Fixture: componenttest.New(topology, componenttest.GetRoles(topology, slot).Coordinators[0])}
	f.log = f.NewLogWithoutFloor()
	f.log.CompleteHorizonRead(floor, 0)
	f.Coordinator = rounds.NewCoordinator(f.Context, f.Schedule, f.log, &f.Frame, f.Stubs, stableEpochs{f.Stubs})
	f.Decide(slot-2, 100)
	vote := consensus.Predecessor{Slot: slot - 1, Ballot: consensus.PreparedBallot, Value: value}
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

func TestMinoritysVoteForAnUnchangedSetpointIsAdoptedOnlyIfItAppliesACommand(t *testing.T) {
	topology := componenttest.NewTopology()
	for _, hasOrder := range []bool{false, true} {
		value := componenttest.NewDecide(slot-2, 100, topology.Initial).Value
		decided, offer := shedding.DecodeState(slot-2, value), shedding.NewOffer(value.Proposal)
		if hasOrder {
			var commands shedding.CommandQueue
			// A queue offers no command in its first slot.
			commands.AddOldest(&topology.Cluster, &decided, slot-2, &offer)
			_, err := commands.Submit(&topology.Cluster, &decided, 0, slot-2, model.Command{Kind: model.CommandOrder})
			testutil.RequireNoError(t, err)
			commands.AddOldest(&topology.Cluster, &decided, slot-1, &offer)
		}
		value.Proposal, value.Output = shedding.Decide(&topology.Cluster, slot-1, shedding.Base{Slot: slot - 2, Value: value}, offer, &shedding.Evidence{})
		requests := componenttest.TakeSent[*wire.Adopt](receiveValueOfPreviousSlot(slot-1, 1, value).Fixture).Messages
		if (len(requests) > 0) != hasOrder {
			t.Errorf("hasOrder=%t: %d requests to adopt the vote, expected some only with an order", hasOrder, len(requests))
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
