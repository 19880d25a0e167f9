package rounds_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/votelog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/epochs"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/rounds"
)

// stableEpochs is a rounds.Epochs whose configuration never changes.
type stableEpochs struct{ *componenttest.Stubs }

func (e stableEpochs) SelectEpoch(_ model.Slot, _ consensus.Predecessor, draftID model.RosterID) epochs.Selection {
	topology := e.EpochTopology
	return epochs.Selection{Topology: topology, Cluster: &topology.Cluster, IsDraftUsable: draftID != roster.UnknownID}
}

type coordinatorFixture struct {
	*componenttest.Fixture
	*rounds.Coordinator
	log *votelog.Log
}

// newCoordinator returns the first coordinator of round at the start of slot, with the previous decision.
func newCoordinator(round int) *coordinatorFixture {
	return newCoordinatorAfter(round, slot-9, 1, 0)
}

// newCoordinatorAfter is newCoordinator after a roster of anchor and actionDelay, whose digest differs from the coordinator's by digestChange.
func newCoordinatorAfter(round int, anchor, actionDelay model.Slot, digestChange uint32) *coordinatorFixture {
	topology := componenttest.NewTopology()
	f := &coordinatorFixture{Fixture: componenttest.New(topology, componenttest.GetRoles(topology, slot).GetCoordinators(round)[0])}
	f.log = f.NewLog()
	f.Coordinator = rounds.NewCoordinator(f.Context, f.Schedule, f.log, &f.Frame, f.Stubs, stableEpochs{f.Stubs})
	previous := f.NewRoster(anchor, actionDelay, roster.Roster{})
	previous.Digest += digestChange
	f.Learn(componenttest.NewDecide(slot-1, 100, previous))
	f.StartSlot()
	return f
}

// receiveOffers sends an offer of 1,000 kW plus the group's index from each group from firstGroup on.
func (f *coordinatorFixture) receiveOffers(round, firstGroup int) (highest uint32) {
	for group := firstGroup; group < len(f.Schedule.GetRoles(slot).Heads); group++ {
		highest = uint32(1000 + group)
		f.HandleOffer(&wire.Offer{Slot: slot, Round: round, Group: group, Content: shedding.NewOffer(model.Proposal{Kilowatts: highest, Present: true})})
	}
	return highest
}

func (f *coordinatorFixture) receiveReports(senders []model.NodeID, report consensus.Report) {
	for _, id := range senders {
		f.HandleReport(id, &wire.Report{Slot: slot, Report: report})
	}
}

func (f *coordinatorFixture) getQuorum() []model.NodeID {
	return f.Topology.Committee[:f.Topology.Quorums.Majority]
}

func (f *coordinatorFixture) newVote(round int, kilowatts uint32) consensus.Report {
	return consensus.Report{Round: round, Binding: true, Accepted: consensus.PreparedBallot, Value: componenttest.NewDecide(slot, kilowatts, f.Topology.Initial).Value}
}

func (f *coordinatorFixture) takeProposals(end time.Duration) componenttest.Sent[*wire.Propose] {
	f.RunUntil(end, f)
	return componenttest.TakeSent[*wire.Propose](f.Fixture)
}

func TestCoordinatorProposesOnceAfterTheLastOfferOrItsDeadline(t *testing.T) {
	for firstGroup := range 2 {
		f := newCoordinator(1)
		highest, timing := f.receiveOffers(1, firstGroup), f.Schedule.GetTiming()
		f.RunUntil(slot.GetStart()+timing.GetDraftEnd(), f)
		if isWaiting := len(f.Outbox) == 0; isWaiting != (firstGroup == 1) {
			t.Errorf("firstGroup=%d: isWaiting=%t", firstGroup, isWaiting)
		}
		sent := f.takeProposals(slot.GetStart() + timing.Collect)
		if len(sent.To) != timing.ProposeFanOut || sent.Messages[0].Ballot != consensus.PreparedBallot || sent.Messages[0].Value.Kilowatts != highest {
			t.Fatalf("firstGroup=%d: proposals=%+v, expected %d of %d kW", firstGroup, sent.Messages, timing.ProposeFanOut, highest)
		}
		if f.receiveOffers(1, 0); len(f.Outbox) > 0 {
			t.Errorf("firstGroup=%d: the coordinator has proposed twice", firstGroup)
		}
	}
}

func TestCoordinatorIncludesTheOfferOfAHeadWhoseClockIsBehind(t *testing.T) {
	f := newCoordinator(1)
	f.RunUntil(slot.GetStart()+f.Schedule.GetTiming().Collect, f)
	expected := f.receiveOffers(1, 1) + 1
	f.RunUntil(f.Now+7*time.Millisecond, f)
	f.HandleOffer(&wire.Offer{Slot: slot, Round: 1, Content: shedding.NewOffer(model.Proposal{Kilowatts: expected, Present: true})})
	if sent := f.takeProposals(f.Now); len(sent.To) == 0 || sent.Messages[0].Value.Kilowatts != expected {
		t.Errorf("proposals=%+v, expected %d kW", sent.Messages, expected)
	}
}

func TestCoordinatorDoesNotProposeAtItsFloor(t *testing.T) {
	f := newCoordinator(1)
	f.log.ExcludeThrough(slot)
	if f.receiveOffers(1, 0); len(f.takeProposals((slot+1).GetStart()-1).To) > 0 {
		t.Error("the coordinator has proposed, although an earlier process can have")
	}
}

func TestCoordinatorProposesTheNewestDraftThatLeavesOutTheFewest(t *testing.T) {
	f := newCoordinator(1)
	var expected model.RosterID
	for index, draft := range []struct {
		anchor   model.Slot
		unlisted roster.Set
	}{{slot - 1, roster.Set{4, 5}}, {slot - 1, roster.Set{4}}, {slot - 1, roster.Set{4, 5, 6}}, {slot - 2, nil}} {
		members := f.NewRoster(slot-1-model.Slot(index), 1, roster.Roster{Unlisted: draft.unlisted})
		if f.HandleDraft(&wire.Draft{Slot: slot, Anchor: draft.anchor, ID: members.ID}); index == 1 {
			expected = members.ID
		}
	}
	if f.receiveOffers(1, 0); f.takeProposals(slot.GetStart() + f.Schedule.GetTiming().Collect).Messages[0].Value.Roster != expected {
		t.Errorf("the proposal does not name roster=%d", expected)
	}
}

func TestOnlyAQuorumOfAcceptorsWithOneValueDecides(t *testing.T) {
	f := newCoordinator(2)
	quorum := f.getQuorum()
	f.receiveReports(slices.Concat(quorum[1:], quorum[1:], []model.NodeID{componenttest.FindLeaf(f.Topology)}), f.newVote(2, 200))
	if f.receiveReports(f.Topology.Committee[len(quorum):][:1], f.newVote(2, 300)); len(f.Announcements) > 0 {
		t.Fatal("a repeated vote, that of a non-acceptor or one for another value has completed the quorum")
	}
	if f.receiveReports(quorum[:1], f.newVote(2, 200)); len(f.Announcements) != 1 || f.Announcements[0].Decide.Value.Kilowatts != 200 || !f.Announcements[0].Decide.IsTimely {
		t.Errorf("announcements=%+v, expected one timely decision of 200 kW", f.Announcements)
	}
}

func TestQuorumWithALateVoteDecidesWithoutAnOutput(t *testing.T) {
	f := newCoordinator(2)
	late := f.newVote(2, 200)
	late.IsLate = true
	f.receiveReports(f.getQuorum()[1:], f.newVote(2, 200))
	f.receiveReports(f.getQuorum()[:1], late)
	if f.RunUntil(f.Now+f.Schedule.GetTiming().Hop, f); len(f.Announcements) != 1 || f.Announcements[0].Decide.IsTimely {
		t.Errorf("announcements=%+v, expected one that is not timely", f.Announcements)
	}
}

func TestTimerOfADroppedSlotAnnouncesNothing(t *testing.T) {
	f := newCoordinator(2)
	late := f.newVote(2, 200)
	late.IsLate = true
	f.receiveReports(f.getQuorum(), late)
	f.DropSlotsFrom(slot)
	f.receiveOffers(2, 0)
	if f.RunUntil(f.Now+f.Schedule.GetTiming().Hop, f); len(f.Announcements) > 0 {
		t.Errorf("announcements=%+v, expected none from the votes of another committee", f.Announcements)
	}
}

func TestVotesShortOfAQuorumAreReproposedToTheSilentAcceptors(t *testing.T) {
	f := newCoordinator(2)
	voters := f.getQuorum()[1:]
	f.receiveReports(voters, f.newVote(2, 200))
	sent := f.takeProposals(f.Schedule.GetTiming().GetRoundStart(slot, 2) - 1)
	if len(sent.To) != len(f.Topology.Committee)-len(voters) || slices.Contains(sent.To, voters[0]) || !sent.Messages[0].IsReproposal || sent.Messages[0].Value.Kilowatts != 200 {
		t.Errorf("proposals=%+v to %v, expected the reproposal to all but %v", sent.Messages, sent.To, voters)
	}
}

func TestLaterRoundProposesAReportedVoteAndElseTheOffers(t *testing.T) {
	for _, hasVote := range []bool{false, true} {
		f := newCoordinator(3)
		timing, promise := f.Schedule.GetTiming(), consensus.Report{Round: 3, Binding: true}
		f.RunUntil(timing.GetRoundStart(slot, 3), f)
		expected, first := f.receiveOffers(3, 0), promise
		if hasVote {
			expected, first = 200, f.newVote(3, 200)
		}
		f.receiveReports(f.getQuorum()[:1], first)
		f.receiveReports(f.getQuorum()[1:], promise)
		if sent := f.takeProposals(f.Now + timing.Round); len(sent.To) == 0 || sent.Messages[0].Ballot != consensus.GetGatheredBallot(3) || sent.Messages[0].Value.Kilowatts != expected {
			t.Errorf("hasVote=%t: proposals=%+v, expected %d kW in round 3's ballot", hasVote, sent.Messages, expected)
		}
	}
}

func TestOnlyACoordinatorThatThePreviousDecisionFixesUsesThePreparedBallot(t *testing.T) {
	foreign, outsider := newCoordinatorAfter(1, slot-9, 1, 1), newCoordinator(3)
	for name, f := range map[string]*coordinatorFixture{"another schedule": foreign, "no role": outsider} {
		if f.receiveOffers(1, 0); len(f.takeProposals((slot+1).GetStart()-1).To) > 0 {
			t.Errorf("%s: the controller has proposed", name)
		}
	}
}

// Leases rest on the lookback, and an older draft would list a controller again that has been counted out.
func TestDraftWithTooShortALookbackOrAnOlderAnchorIsNotProposed(t *testing.T) {
	for _, draft := range []struct {
		anchor, lookback model.Slot
		isProposed       bool
	}{{slot - 1, 3, true}, {slot - 1, 2, false}, {slot - 4, 3, false}} {
		f := newCoordinatorAfter(1, slot-3, 3, 0)
		previous, members := f.Decisions.GetDecidedRoster(slot-1), f.NewRoster(draft.anchor, draft.lookback, roster.Roster{})
		f.HandleDraft(&wire.Draft{Slot: slot, Anchor: draft.anchor, ID: members.ID})
		f.receiveOffers(1, 0)
		if actual := f.takeProposals(slot.GetStart() + f.Schedule.GetTiming().Collect).Messages[0].Value.Roster; actual != map[bool]model.RosterID{true: members.ID, false: previous.ID}[draft.isProposed] {
			t.Errorf("%+v: roster=%+v", draft, roster.ParseID(actual))
		}
	}
}

func TestDraftFromBeforeAnInitialRosterDoesNotLowerItsStride(t *testing.T) {
	f := newCoordinator(1)
	initial, next := f.Topology.Initial.AddStride(model.MaxStride), slot+model.MaxStride.CountSlots()
	f.Decisions.RememberRoster(initial)
	decide := componenttest.NewDecide(slot, 100, initial)
	f.Learn(decide)
	f.ID = f.Schedule.GetRoles(next).Coordinators[0]
	f.RunUntil(next.GetStart(), f)
	members := f.NewRoster(slot-1, 15, roster.Roster{})
	f.HandleDraft(&wire.Draft{Slot: next, Anchor: slot - 1, ID: members.ID})
	if sent := f.takeProposals((next + 1).GetStart() - 1).Messages; len(sent) == 0 || sent[0].Value.Roster != initial.ID {
		t.Errorf("proposals=%+v, expected roster=%d", sent, initial.ID)
	}
}
