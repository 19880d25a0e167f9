package certification_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/broadcast"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/certification"
)

type acknowledgerFixture struct {
	*componenttest.Fixture
	*certification.Acknowledger
	position  *overlay.Position
	children  []model.NodeID
	condition roster.Condition
	isExact   bool
}

// newAcknowledger returns the controller that choose names. It holds the previous decision, and sent 3 datagrams in that slot.
func newAcknowledger(choose func(*overlay.Topology) model.NodeID) *acknowledgerFixture {
	topology := componenttest.NewTopology()
	f := &acknowledgerFixture{Fixture: componenttest.New(topology, choose(topology)), isExact: true}
	f.Acknowledger = certification.NewAcknowledger(f.Context, f.Schedule, certification.NewMarker(f.Context, f.Schedule, &f.Frame, f.Decisions), certification.Reporter{
		GetFeederReport: func(*decisions.Entry) allocation.Report { return allocation.Report{} },
		GetCensus:       func(*decisions.Entry) shedding.Census { return shedding.Census{} },
		GetSent:         func(model.Slot) (model.Counts, bool) { return model.Counts{Datagrams: 3}, f.isExact },
		GetCondition:    func() roster.Condition { return f.condition },
	})
	f.position = componenttest.GetLayout(topology).GetPosition(f.ID)
	f.children = componenttest.ListOccupants(topology, f.position.Children...)
	f.Decide(slot-1, 100)
	if !f.position.IsLeaf() {
		f.ObserveSender(f.Schedule.GetOccupant(slot, componenttest.GetLayout(topology), f.position.Parent), slot, broadcast.OriginPush)
	}
	return f
}

// newAck returns the acknowledgement of a controller that holds only the anchor, and sent one datagram.
func newAck() *wire.Ack {
	return &wire.Ack{Anchor: slot, Statement: knowledge.Statement{Levels: knowledge.Levels{1}, Sums: knowledge.Sums{Counts: model.Counts{Datagrams: 1, Rounds: 2}}}}
}

func (f *acknowledgerFixture) acknowledgeFrom(ids []model.NodeID) {
	for _, id := range ids {
		f.HandleAck(id, newAck())
	}
}

func (f *acknowledgerFixture) takeAcks() componenttest.Sent[*wire.Ack] {
	return componenttest.TakeSent[*wire.Ack](f.Fixture)
}

func TestLeafStatesItsLevelsCountsAndConditionOnce(t *testing.T) {
	f := newAcknowledger(componenttest.FindLeaf)
	f.condition.Defects = roster.DefectSlowDisk
	f.StartRound(f.Decide(slot, 200), -1)
	f.StartRound(f.Decide(slot, 200), -1)
	sent := f.takeAcks()
	if !slices.Equal(sent.To, componenttest.ListOccupants(f.Topology, f.position.Parent)) {
		t.Fatalf("acknowledgements to %v, expected one to the parent", sent.To)
	}
	if ack := sent.Messages[0]; ack.Levels != (knowledge.Levels{1, 1}) || ack.Counts.Datagrams != 3 || ack.Requests.Find(f.ID) != f.condition {
		t.Errorf("ack=%+v, expected two decisions, 3 datagrams and the slow disk", ack)
	}
}

func TestInexactCountsAreLeftOut(t *testing.T) {
	f := newAcknowledger(componenttest.FindLeaf)
	f.isExact = false
	f.StartRound(f.Decide(slot, 200), -1)
	if ack := f.takeAcks().Messages[0]; ack.Counts.Datagrams != 0 || len(ack.Uncounted) != 1 || len(ack.Missing) != 0 {
		t.Errorf("ack=%+v, expected a covered controller that is uncounted", ack)
	}
}

func TestControllerThatCannotMarkDoesNotAcknowledge(t *testing.T) {
	f := newAcknowledger(componenttest.FindLeaf)
	f.Frame.Measured = false
	f.StartRound(f.Decide(slot, 200), -1)
	if f.AnswerPoll(0, f.Decisions.Load(slot)); len(f.Outbox) > 0 {
		t.Errorf("acknowledgements to %v, expected none", f.takeAcks().To)
	}
}

func TestReturningControllerLowersNoLevel(t *testing.T) {
	f := newAcknowledger(componenttest.FindLeaf)
	f.SetTime((slot + 10).GetStart())
	f.StartRound(f.Learn(componenttest.NewDecide(f.Slot, 200, f.NewRoster(slot, 1, roster.Roster{Unlisted: roster.Set{f.ID}}))), -1)
	if ack := f.takeAcks().Messages[0]; !reflect.DeepEqual(ack.Statement, knowledge.NewReturningStatement(f.ID)) {
		t.Errorf("ack=%+v, expected only a request to be listed", ack)
	}
}

func TestRelayMergesEachChildOnceAndNobodyElse(t *testing.T) {
	f := newAcknowledger(componenttest.FindRelay)
	f.acknowledgeFrom(f.children[:1])
	f.StartRound(f.Decide(slot, 200), -1)
	f.acknowledgeFrom([]model.NodeID{f.children[1], f.Topology.Committee[0]})
	if f.acknowledgeFrom(f.children[1 : len(f.children)-1]); len(f.Outbox) > 0 {
		t.Fatal("the relay has acknowledged before its last child")
	}
	f.acknowledgeFrom(f.children[len(f.children)-1:])
	f.RunUntil((slot + 2).GetStart(), f)
	sent := componenttest.TakeSent[wire.Message](f.Fixture)
	if ack := sent.Messages[0].(*wire.Ack); len(sent.To) != 1 || !ack.ForSubtree || len(ack.Missing) > 0 || ack.Levels != (knowledge.Levels{1}) || int(ack.Counts.Datagrams) != 3+len(f.children) {
		t.Errorf("messages to %v, first %+v; expected one complete acknowledgement with the least levels and the sum", sent.To, ack)
	}
}

func TestRelayPollsASilentLeafAndReportsItAsMissingAndThenAsPresent(t *testing.T) {
	f := newAcknowledger(componenttest.FindRelay)
	f.StartRound(f.Decide(slot, 200), -1)
	f.acknowledgeFrom(f.children[1:])
	f.RunUntil(slot.GetStart()+f.position.AckTimeout-1, f)
	sent := componenttest.TakeSent[wire.Message](f.Fixture)
	parent := f.Schedule.GetOccupant(slot, componenttest.GetLayout(f.Topology), f.position.Parent)
	if !slices.Equal(sent.To, []model.NodeID{f.children[0], f.children[0], parent}) {
		t.Fatalf("messages to %v, expected two polls to controller=%d and a report to the parent", sent.To, f.children[0])
	}
	poll, report := sent.Messages[0].(*wire.Decide), sent.Messages[2].(*wire.Ack)
	if !poll.IsPoll || !poll.AsksForDirectAnswer || !slices.Equal(report.Missing, []uint16{1}) {
		t.Fatalf("poll=%+v report=%+v, expected a request for a direct answer and missing=[1]", poll, report)
	}
	f.RunUntil(f.Now+f.position.Hop, f)
	f.acknowledgeFrom(f.children[:1])
	if acks := f.takeAcks().Messages; len(acks) != 1 || len(acks[0].Missing) > 0 {
		t.Errorf("acknowledgements=%+v, expected only a complete one", acks)
	}
}

func TestRelayAsksForNoDirectAnswerIfMoreLeavesAreSilentThanLossExplains(t *testing.T) {
	f := newAcknowledger(componenttest.FindRelay)
	f.StartRound(f.Decide(slot, 200), -1)
	f.RunUntil(f.Now+model.SlotDuration/2, f)
	var redirected []model.NodeID
	polls := componenttest.TakeSent[*wire.Decide](f.Fixture)
	for index, poll := range polls.Messages {
		if poll.AsksForDirectAnswer {
			redirected = append(redirected, polls.To[index])
		}
	}
	if !roster.NewSet(polls.To).Includes(roster.NewSet(f.children)) || len(roster.NewSet(redirected)) > 2 {
		t.Errorf("polls to %v, redirected=%v; expected polls to all children, and at most 2 redirected", polls.To, redirected)
	}
}

func TestDirectAnswerGoesToEachCertifierOnce(t *testing.T) {
	f := newAcknowledger(componenttest.FindLeaf)
	f.AnswerCertifiers(f.Decide(slot, 200))
	f.AnswerCertifiers(f.Decide(slot, 200))
	if actual, expected := f.takeAcks().To, f.Schedule.GetRoles(slot+1).GetCertifiers(); !slices.Equal(actual, expected) {
		t.Errorf("answers to %v, expected to %v", actual, expected)
	}
}

func TestLatePollGetsNoDirectAnswer(t *testing.T) {
	f := newAcknowledger(componenttest.FindLeaf)
	timing := f.Schedule.GetTiming()
	f.SetTime(slot.GetStart() + timing.Announce + timing.AckTimeout)
	if f.AnswerCertifiers(f.Decide(slot, 200)); len(f.Outbox) > 0 {
		t.Errorf("answers to %v, expected none once the certifiers poll", f.takeAcks().To)
	}
}

func TestRelayDoesNotWaitForAnUnlistedLeaf(t *testing.T) {
	f := newAcknowledger(componenttest.FindRelay)
	f.StartRound(f.Learn(componenttest.NewDecide(slot, 200, f.NewRoster(slot-1, 1, roster.Roster{Unlisted: f.children[:1]}))), -1)
	f.acknowledgeFrom(f.children[1:])
	if sent := f.takeAcks(); len(sent.To) != 1 || !slices.Equal(sent.Messages[0].Missing, []uint16{1}) {
		t.Errorf("acknowledgements=%+v, expected one at once, without the unlisted leaf", sent.Messages)
	}
}

func TestRelayUnderAnotherScheduleStatesOnlyItself(t *testing.T) {
	f := newAcknowledger(componenttest.FindRelay)
	members := f.NewRoster(slot-1, 1, roster.Roster{})
	members.Digest++
	f.StartRound(f.Learn(componenttest.NewDecide(slot, 200, members)), 0)
	f.acknowledgeFrom(f.children)
	f.RunUntil((slot + 1).GetStart(), f)
	if sent := f.takeAcks(); len(sent.To) != 1 || sent.Messages[0].ForSubtree || sent.Messages[0].ForGroup {
		t.Errorf("acknowledgements=%+v, expected one, about the sender alone", sent.Messages)
	}
}

func TestHeadCountsAGrandchildOnceWithOrWithoutItsRelay(t *testing.T) {
	f := newAcknowledger(componenttest.FindLeaf)
	layout, relay := componenttest.GetLayout(f.Topology), componenttest.FindRelay(f.Topology)
	grandchild := layout.GetOccupant(layout.GetPosition(relay).Children[1])
	f.StartRound(f.Decide(slot, 200), layout.GetPosition(grandchild).Group)
	subtree := newAck()
	subtree.ForSubtree, subtree.Counts.Datagrams = true, 20
	for index, ack := range []*wire.Ack{newAck(), subtree} {
		f.HandleAck([]model.NodeID{grandchild, relay}[index], ack)
		f.RunUntil(f.Now+model.SlotDuration/2, f)
		merged := slices.DeleteFunc(f.takeAcks().Messages, func(ack *wire.Ack) bool { return !ack.ForGroup || ack.ForIssuer })
		if len(merged) == 0 || merged[0].Counts != ack.Counts {
			t.Errorf("index=%d: acknowledgements=%+v, expected that of a group with counts=%+v", index, merged, ack.Counts)
		}
	}
}

func TestRelayWithADeadChildForwardsEveryLateAcknowledgement(t *testing.T) {
	const lateCount = 4
	f := newAcknowledger(componenttest.FindRelay)
	f.StartRound(f.Decide(slot, 200), -1)
	f.acknowledgeFrom(f.children[1+lateCount:])
	for missingCount := 1 + lateCount; missingCount > 0; missingCount-- {
		f.RunUntil(f.Now+model.SlotDuration/2, f)
		if sent := f.takeAcks(); len(sent.To) != 1 || len(sent.Messages[0].Missing) != missingCount {
			t.Fatalf("acknowledgements=%+v, expected one with %d missing", sent.Messages, missingCount)
		}
		f.acknowledgeFrom(f.children[missingCount-1 : missingCount])
	}
}

func TestQueuedPollsOfOneSenderGetOneAnswer(t *testing.T) {
	f := newAcknowledger(componenttest.FindLeaf)
	for range 2 {
		for _, sender := range []model.NodeID{198, 199, 198, 199} {
			f.AnswerPoll(sender, f.Decide(slot, 200))
		}
		if to := f.takeAcks().To; !slices.Equal(to, []model.NodeID{198, 199}) {
			t.Errorf("answers to %v, expected one to each sender", to)
		}
		f.SetTime(f.Now + 2*f.position.Hop)
	}
}

func TestLeafBypassesOnlyAParentThatHasNotSentTheDecision(t *testing.T) {
	for _, test := range []struct {
		origin                     broadcast.Origin
		hasParentSent              bool
		ackCount, nextSlotAckCount int
	}{
		{broadcast.OriginPush, false, 2, 0}, {broadcast.OriginPush, true, 1, 0},
		{broadcast.OriginPull, false, 2, 0}, {broadcast.OriginPull, true, 1, 0},
		{broadcast.OriginMassPull, false, 2, 0}, {broadcast.OriginMassPull, true, 1, 0},
	} {
		f := newAcknowledger(func(topology *overlay.Topology) model.NodeID {
			return componenttest.ListOccupants(topology, componenttest.GetLayout(topology).GetPosition(componenttest.FindRelay(topology)).Children...)[0]
		})
		if f.ObserveSender(f.ID, slot, test.origin); test.hasParentSent {
			f.ObserveSender(componenttest.FindRelay(f.Topology), slot, broadcast.OriginPush)
		}
		f.StartRound(f.Decide(slot, 200), -1)
		f.RunUntil(f.Now+3*f.position.Hop, f)
		ackCount := len(f.takeAcks().To)
		f.RunUntil((slot + 1).GetStart(), f)
		if nextSlotAckCount := len(f.takeAcks().To); ackCount != test.ackCount || nextSlotAckCount != test.nextSlotAckCount {
			t.Errorf("ackCount=%d nextSlotAckCount=%d, expected %+v", ackCount, nextSlotAckCount, test)
		}
	}
}

func TestHeadBypassesOnlyAParentThatHasNotSentTheDecision(t *testing.T) {
	for _, hasParentSent := range []bool{false, true} {
		f := newAcknowledger(func(topology *overlay.Topology) model.NodeID {
			return componenttest.ListOccupants(topology, componenttest.GetLayout(topology).GetPosition(componenttest.FindRelay(topology)).Children...)[0]
		})
		if f.StartRound(f.Decide(slot, 200), 0); hasParentSent {
			f.ObserveSender(componenttest.FindRelay(f.Topology), slot, broadcast.OriginPush)
		}
		f.RunUntil((slot + 1).GetStart(), f)
		if hasBypassed := slices.ContainsFunc(f.takeAcks().Messages, func(ack *wire.Ack) bool { return ack.IsBypass }); hasBypassed == hasParentSent {
			t.Errorf("hasBypassed=%t with hasParentSent=%t", hasBypassed, hasParentSent)
		}
	}
}

func TestSlowdownIsVotedOnOnlyIfItDiffersFromTheNetworks(t *testing.T) {
	for _, test := range []struct {
		measured                 uint16
		slowerCount, fasterCount uint32
	}{{90, 1, 0}, {30, 0, 0}, {0, 0, 1}} {
		f := newAcknowledger(componenttest.FindLeaf)
		f.condition.Slowdown.Delay = test.measured
		entry := f.Learn(componenttest.NewDecide(slot, 200, f.NewRoster(slot-1, 1, roster.Roster{Network: roster.Slowdown{Delay: 30}})))
		f.AnswerPoll(0, entry)
		if ack := f.takeAcks().Messages[0]; ack.Votes.Delay.Slower.Count != test.slowerCount || ack.Votes.Delay.Faster.Count != test.fasterCount {
			t.Errorf("%+v: ack=%+v", test, ack)
		}
	}
}

func TestLeafAcknowledgesAfterItsOtherRolesHaveUsedUpTheBudget(t *testing.T) {
	f := newAcknowledger(componenttest.FindLeaf)
	for range f.Governor.GetRemaining(budget.Current) {
		f.Governor.Admit(budget.Current)
	}
	f.StartRound(f.Decide(slot, 200), -1)
	if acks := f.takeAcks(); len(acks.To) != 1 {
		t.Errorf("acknowledgements to %v, expected one", acks.To)
	}
}
