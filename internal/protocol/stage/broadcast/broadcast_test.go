package broadcast_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/broadcast"
)

const slot = componenttest.Slot

type fixture struct {
	*componenttest.Fixture
	*broadcast.Broadcast
	layout *overlay.Layout
}

// newFixture returns the controller that choose names, at the start of slot, with the previous decision.
func newFixture(choose func(*overlay.Topology) model.NodeID) *fixture {
	topology := componenttest.NewTopology()
	return newFixtureIn(topology, choose(topology))
}

// newFixtureIn is newFixture for the controller id of topology.
func newFixtureIn(topology *overlay.Topology, id model.NodeID) *fixture {
	f := &fixture{Fixture: componenttest.New(topology, id), layout: componenttest.GetLayout(topology)}
	f.Broadcast = broadcast.New(f.Context, f.Schedule, f.Stubs)
	f.Decide(slot-1, 100)
	f.StartSlot()
	return f
}

func findHead(topology *overlay.Topology) model.NodeID {
	return componenttest.GetRoles(topology, slot).Heads[1]
}

func (f *fixture) listChildren(index int) []model.NodeID {
	ids := componenttest.ListOccupants(f.Topology, f.layout.Positions[index].Children...)
	// A head can be its own child. Messages to the sender itself are listed last.
	if rank := slices.Index(ids, f.ID); rank >= 0 {
		return append(slices.Delete(ids, rank, rank+1), f.ID)
	}
	return ids
}

func (f *fixture) getDueTime(decided model.Slot) time.Duration {
	return decided.GetStart() + f.layout.Timing.GetPullOffset(f.layout.GetPosition(f.ID))
}

// takePulls returns the requests for item that were sent up to end.
func (f *fixture) takePulls(end time.Duration, item wire.Item) (pulls componenttest.Sent[*wire.Pull]) {
	f.RunUntil(end, f)
	sent := componenttest.TakeSent[*wire.Pull](f.Fixture)
	for index, pull := range sent.Messages {
		if pull.Item == item {
			pulls.To, pulls.Messages = append(pulls.To, sent.To[index]), append(pulls.Messages, pull)
		}
	}
	return pulls
}

func newVerdict(anchor model.Slot) *wire.Verdict {
	return &wire.Verdict{Slot: slot, Certificate: wire.Certificate{Anchor: anchor}}
}

func TestRelayForwardsADecisionOnceAndAgainIfItTurnsOutTimely(t *testing.T) {
	f := newFixture(componenttest.FindRelay)
	expected := componenttest.ListOccupants(f.Topology, f.layout.GetPosition(f.ID).Receivers...)
	decide := componenttest.NewDecide(slot, 200, f.Topology.Initial)
	for _, decide.IsTimely = range []bool{false, true} {
		f.Forward(0, f.Learn(decide))
		f.Forward(0, f.Learn(decide))
		if sent := componenttest.TakeSent[*wire.Decide](f.Fixture); !slices.Equal(sent.To, expected) || sent.Messages[0].Value != decide.Value || sent.Messages[0].IsTimely != decide.IsTimely {
			t.Errorf("isTimely=%t: sent to %v, expected the decision to %v", decide.IsTimely, sent.To, expected)
		}
	}
}

func TestSteadyDecisionHasNoCopiesAndCarriesTheVerdict(t *testing.T) {
	f := newFixture(findHead)
	decide, expected := componenttest.NewDecide(slot, 100, f.Topology.Initial), f.listChildren(f.layout.Heads[1])
	decide.IsSteady = true
	f.HandleCandidate(newVerdict(slot - 1))
	f.Forward(0, f.Learn(decide))
	datagramCount := len(f.Outbox) + len(f.Loopback)/2
	if sent := componenttest.TakeSent[*wire.Verdict](f.Fixture); !slices.Equal(sent.To, expected) || datagramCount != len(expected) || sent.Messages[0].Certificate.Anchor != slot-1 {
		t.Errorf("%d datagrams and verdicts to %v, expected one datagram with both messages to each of %v", datagramCount, sent.To, expected)
	}
}

func TestCopiesAreSentOnlyIfTheOutputChanges(t *testing.T) {
	for kilowatts, expectsCopies := range map[uint32]bool{100: false, 200: true} {
		f := newFixture(findHead)
		f.Forward(0, f.Decide(slot, kilowatts))
		sent, childCount := componenttest.TakeSent[*wire.Decide](f.Fixture), len(f.listChildren(f.layout.Heads[1]))
		if len(sent.To) < childCount || len(sent.To) > childCount != expectsCopies {
			t.Errorf("kilowatts=%d: %d receivers for %d children, expected copies=%t", kilowatts, len(sent.To), childCount, expectsCopies)
		}
	}
}

func TestLateHostSendsNoSecondCopies(t *testing.T) {
	countDecisions := func(hostDelay time.Duration) (count int) {
		for id := range model.NodeID(200) {
			f := newFixture(func(*overlay.Topology) model.NodeID { return id })
			f.Schedule.SetHostDelay(hostDelay)
			f.Forward(0, f.Decide(slot, 200))
			count += len(componenttest.TakeSent[*wire.Decide](f.Fixture).To)
		}
		return count
	}
	// A head that also sends a copy to one of its children sends only one datagram.
	if punctual, late := countDecisions(0), countDecisions(2*time.Millisecond); punctual < 590 || late < 390 || late > 400 {
		t.Errorf("punctual hosts send %d decisions and late ones %d, expected three and two per controller", punctual, late)
	}
}

func TestPullWaitsForTheCopiesAfterANewProposal(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	f.Forward(0, f.Decide(slot, 100))
	f.SetTime((slot + 1).GetStart())
	f.ExpectChange()
	f.StartSlot()
	if pulls := f.takePulls(f.getDueTime(slot+1), wire.ItemDecision); len(pulls.To) > 0 {
		t.Errorf("pulls to %v, expected none yet", pulls.To)
	}
}

func TestPullWaitsForTheCopiesWhileTheOutputChanges(t *testing.T) {
	for kilowatts, expectsEarlyPull := range map[uint32]bool{100: true, 200: false} {
		f := newFixture(componenttest.FindLeaf)
		f.Forward(0, f.Decide(slot, kilowatts))
		hasEarlyPull := len(f.takePulls(f.getDueTime(slot+1), wire.ItemDecision).To) > 0
		end := (slot + 1).GetStart() + model.DecisionDeadline - 2*f.layout.Timing.RoundTrip
		if hasEarlyPull != expectsEarlyPull || len(f.takePulls(end, wire.ItemDecision).To) == 0 {
			t.Errorf("kilowatts=%d: hasEarlyPull=%t, expected %t and a pull two round trips before the deadline",
				kilowatts, hasEarlyPull, expectsEarlyPull)
		}
	}
}

func TestOverdueDecisionIsPulledFromTwoIndependentLeaves(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	if pulls := f.takePulls(f.getDueTime(slot)-1, wire.ItemDecision); len(pulls.To) > 0 {
		t.Fatalf("pulls to %v before the decision is due", pulls.To)
	}
	pulls := f.takePulls(f.getDueTime(slot), wire.ItemDecision)
	if len(pulls.To) != 2 || !pulls.Messages[0].Subscribes || pulls.Messages[1].Subscribes {
		t.Fatalf("pulls to %v, expected two, of which the first subscribes", pulls.To)
	}
	own, first, second := f.layout.GetPosition(f.ID), f.layout.GetPosition(pulls.To[0]), f.layout.GetPosition(pulls.To[1])
	if zones := f.Topology.Cluster.Zones; !first.IsLeaf() || !second.IsLeaf() || first.Group == own.Group || second.Group == own.Group || first.Group == second.Group || zones[pulls.To[0]] == zones[pulls.To[1]] {
		t.Errorf("pulls to %v, expected leaves of two other groups, in two zones", pulls.To)
	}
}

func TestRepairBacksOffAfterRepeatedLatenessButNotAfterOneLoss(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	for index, test := range []struct{ isLate, expectsPull bool }{{false, false}, {true, true}, {true, true}, {true, false}, {true, false}, {false, false}, {false, false}, {true, true}} {
		decided := slot + model.Slot(index)
		arrival := f.getDueTime(decided) - time.Millisecond
		if test.isLate {
			arrival += 40 * time.Millisecond
		}
		if pulls := f.takePulls(arrival, wire.ItemDecision); len(pulls.To) > 0 != test.expectsPull {
			t.Errorf("index=%d: pulls to %v, expected %+v", index, pulls.To, test)
		}
		f.Forward(0, f.Decide(decided, 100))
	}
}

func TestSubscribersAreServedOnArrivalAndBounded(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	f.HandlePull(199, &wire.Pull{Slot: slot})
	for id := range model.NodeID(64) {
		f.HandlePull(100+id, &wire.Pull{Slot: slot, Subscribes: true})
	}
	f.Forward(0, f.Decide(slot, 200))
	if to := componenttest.TakeSent[*wire.Decide](f.Fixture).To; len(to) < 2 || len(to) > 16 || to[0] != 100 {
		t.Errorf("decisions to %v, expected only the first few subscribers", to)
	}
	f.HandleVerdict(0, newVerdict(slot))
	componenttest.TakeSent[wire.Message](f.Fixture)
	f.HandlePull(199, &wire.Pull{Slot: slot})
	if to := componenttest.TakeSent[*wire.Verdict](f.Fixture).To; !slices.Equal(to, []model.NodeID{199}) {
		t.Errorf("verdicts to %v, expected one with the pulled decision", to)
	}
}

func TestMissingVerdictIsPulledInTimeForTheBoundary(t *testing.T) {
	for _, hasVerdict := range []bool{false, true} {
		f := newFixture(componenttest.FindLeaf)
		for earlier := slot - 5; earlier < slot; earlier++ {
			f.Decide(earlier, 100)
		}
		if f.Forward(0, f.Decide(slot, 100)); hasVerdict {
			f.HandleVerdict(0, newVerdict(0))
		}
		if pulls := f.takePulls((slot+1).GetStart()-f.layout.Timing.RoundTrip, wire.ItemVerdict); len(pulls.To) == 0 != hasVerdict {
			t.Errorf("hasVerdict=%t: pulls to %v", hasVerdict, pulls.To)
		}
	}
}

func TestMissingActionCertificateIsPulledInTimeForTheDueTime(t *testing.T) {
	for _, hasCertificate := range []bool{false, true} {
		f := newFixture(componenttest.FindLeaf)
		entry := f.Decide(slot, 200)
		f.Forward(0, entry)
		if hasCertificate {
			f.HandleAction(0, &wire.ActionCertificate{Slot: slot})
		}
		if pulls := f.takePulls(entry.GetDueTime()-f.layout.Timing.RoundTrip, wire.ItemAction); len(pulls.To) == 0 != hasCertificate {
			t.Errorf("hasCertificate=%t: pulls to %v", hasCertificate, pulls.To)
		}
	}
}

func TestRelayForwardsOnlyAnActionCertificateThatActsEarlier(t *testing.T) {
	f := newFixture(componenttest.FindRelay)
	f.Forward(0, f.Decide(slot, 200))
	componenttest.TakeSent[wire.Message](f.Fixture)
	for _, step := range []struct {
		actAt     time.Duration
		isAdopted bool
	}{{300, true}, {320, false}, {300, false}, {280, true}} {
		isAdopted := f.HandleAction(0, &wire.ActionCertificate{Slot: slot, ActAt: step.actAt * time.Millisecond})
		if sent := componenttest.TakeSent[*wire.ActionCertificate](f.Fixture); isAdopted != step.isAdopted || len(sent.To) > 0 != isAdopted {
			t.Errorf("%+v: adopted=%t, and sent to %v", step, isAdopted, sent.To)
		}
	}
}

func TestRelayForwardsOnlyAVerdictWithANewerCertificate(t *testing.T) {
	f := newFixture(componenttest.FindRelay)
	for _, test := range []struct {
		anchor model.Slot
		isNew  bool
		// A receiver that holds the first verdict cannot notice the loss of the second.
		copyCount int
	}{{0, true, 0}, {0, false, 0}, {slot, true, 1}, {slot - 1, false, 0}} {
		isNew, to := f.HandleVerdict(0, newVerdict(test.anchor)), componenttest.TakeSent[*wire.Verdict](f.Fixture).To
		var expected []model.NodeID
		if test.isNew {
			expected = f.listChildren(f.layout.GetIndex(f.ID))
		}
		if isNew != test.isNew || len(to) != len(expected)+test.copyCount || !slices.Equal(to[:len(expected)], expected) {
			t.Errorf("%+v: isNew=%t, sent to %v", test, isNew, to)
		}
	}
}

func TestHeadIssuesTheSlotsCertificateAtOnceAndAnythingElseAtItsDeadline(t *testing.T) {
	for _, anchor := range []model.Slot{0, slot - 1, slot} {
		f := newFixture(findHead)
		f.Forward(0, f.Decide(slot, 200))
		f.HandleCandidate(newVerdict(anchor))
		early := componenttest.TakeSent[*wire.Verdict](f.Fixture)
		f.RunUntil((slot+1).GetStart()-f.layout.Timing.VerdictSpread, f)
		issued, other := componenttest.TakeSent[*wire.Verdict](f.Fixture), early
		if anchor == slot {
			issued, other = early, issued
		}
		if !slices.Equal(issued.To, f.listChildren(f.layout.Heads[1])) || issued.Messages[0].Certificate.Anchor != anchor || len(other.To) > 0 {
			t.Errorf("anchor=%d: verdicts to %v, and at the other time to %v; expected one to each child", anchor, issued.To, other.To)
		}
	}
}

func TestHeadKeepsTheHighestTotalOfEachSlot(t *testing.T) {
	f := newFixture(findHead)
	for _, datagramCount := range []uint32{500, 700, 600} {
		f.HandleCandidate(&wire.Verdict{Slot: slot, Totals: []wire.Total{{Slot: slot - 1, Counts: model.Counts{Datagrams: datagramCount}}}})
	}
	f.HandleCandidate(newVerdict(slot))
	f.Forward(0, f.Decide(slot, 200))
	if totals := componenttest.TakeSent[*wire.Verdict](f.Fixture).Messages[0].Totals; len(totals) != 1 || totals[0].Counts.Datagrams != 700 {
		t.Errorf("totals=%+v, expected one of 700 datagrams", totals)
	}
}

func TestDecisionDoesNotWaitForItsRoster(t *testing.T) {
	f := newFixture(componenttest.FindRelay)
	const senderID = 199
	members := &roster.Roster{ID: roster.Name{Anchor: slot - 1, ActionDelay: 1, Lookback: 1}.GetID(), Digest: f.Topology.Initial.Digest}
	entry := f.Learn(componenttest.NewDecide(slot, 200, members))
	f.Forward(senderID, entry)
	receivers := componenttest.TakeSent[*wire.Decide](f.Fixture).To
	if pulls := f.takePulls((slot + 1).GetStart(), wire.ItemRoster); len(receivers) == 0 || len(pulls.To) == 0 || pulls.To[0] == senderID || pulls.Messages[0].Roster != members.ID {
		t.Fatalf("decisions to %v and roster pulls to %v, expected both, and the first pull to another peer than the sender, whose link may be congested", receivers, pulls.To)
	}
	f.Decisions.RememberRoster(members)
	f.Decisions.ResolveRoster(entry)
	f.Forward(senderID, entry)
	if sent := componenttest.TakeSent[wire.Message](f.Fixture); !slices.Equal(sent.To, receivers) || sent.Messages[0].(*wire.Roster).ID != members.ID {
		t.Errorf("messages to %v, expected only the roster to %v", sent.To, receivers)
	}
}

func TestAnnouncersOfALateRoundReachEveryChildOfTheHeads(t *testing.T) {
	var reached, expected []model.NodeID
	for index := range consensus.CoordinatorsPerRound {
		f := newFixture(componenttest.FindLeaf)
		decide := componenttest.NewDecide(slot, 200, f.Topology.Initial)
		decide.Round = 3
		f.Announce(f.Learn(decide), index)
		reached, expected = append(reached, componenttest.TakeSent[*wire.Decide](f.Fixture).To...), slices.Clone(f.Schedule.GetRoles(slot).Heads)
		for _, head := range f.layout.Heads {
			expected = append(expected, f.listChildren(head)...)
		}
	}
	if !slices.Equal(roster.NewSet(reached), roster.NewSet(expected)) {
		t.Errorf("reached=%v, expected %v", reached, expected)
	}
}

func TestEveryOtherHeadGetsASteadyDecisionFromTwoAnnouncers(t *testing.T) {
	var reached, expected []model.NodeID
	for index := range consensus.CoordinatorsPerRound {
		f := newFixture(componenttest.FindLeaf)
		decide := componenttest.NewDecide(slot, 100, f.Topology.Initial)
		decide.IsSteady = true
		if f.Announce(f.Learn(decide), index); f.GetGroup(slot) != index {
			t.Errorf("group=%d, expected the announcer's index %d", f.GetGroup(slot), index)
		}
		reached, expected = append(reached, componenttest.TakeSent[*wire.Decide](f.Fixture).To...), slices.Repeat(f.Schedule.GetRoles(slot).Heads[consensus.CoordinatorsPerRound:], 2)
	}
	if len(expected) == 0 || !slices.Equal(slices.Sorted(slices.Values(reached)), slices.Sorted(slices.Values(expected))) {
		t.Errorf("reached=%v, expected %v", reached, expected)
	}
}

func TestOlderCertificateDoesNotReplaceAHeadsCandidate(t *testing.T) {
	f := newFixture(findHead)
	f.HandleCandidate(newVerdict(slot))
	f.HandleCandidate(newVerdict(slot - 1))
	f.Forward(0, f.Decide(slot, 200))
	if verdicts := componenttest.TakeSent[*wire.Verdict](f.Fixture).Messages; len(verdicts) == 0 || verdicts[0].Certificate.Anchor != slot {
		t.Errorf("verdicts=%+v, expected the slot's own certificate", verdicts)
	}
}

func TestPullIsAnsweredWithTheRequestedItemAlone(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	members := f.NewRoster(slot-1, 1, roster.Roster{Unlisted: roster.Set{5}})
	f.Learn(componenttest.NewDecide(slot, 200, members))
	for item, expected := range map[wire.Item]string{wire.ItemDecision: "*wire.Roster*wire.Decide", wire.ItemVerdict: "", wire.ItemRoster: "*wire.Roster"} {
		f.HandlePull(199, &wire.Pull{Slot: slot, Item: item, Roster: members.ID})
		actual := ""
		for _, message := range componenttest.TakeSent[wire.Message](f.Fixture).Messages {
			actual += fmt.Sprintf("%T", message)
		}
		if actual != expected {
			t.Errorf("item=%d: reply=%q, expected %q", item, actual, expected)
		}
	}
}

func TestHeadOfASteadySlotForwardsALaterCertificateOfThatSlot(t *testing.T) {
	f := newFixture(findHead)
	decide := componenttest.NewDecide(slot, 100, f.Topology.Initial)
	decide.IsSteady = true
	f.HandleCandidate(newVerdict(slot - 1))
	f.Forward(0, f.Learn(decide))
	componenttest.TakeSent[*wire.Verdict](f.Fixture)
	f.HandleCandidate(newVerdict(slot))
	if sent := componenttest.TakeSent[*wire.Verdict](f.Fixture); len(sent.To) == 0 || sent.Messages[0].Certificate.Anchor != slot {
		t.Errorf("verdicts=%+v, expected the certificate of slot %d", sent.Messages, slot)
	}
}

func TestLateDecisionThatUnlistsAHeadAndManyAcceptorsGoesToTheOtherAcceptors(t *testing.T) {
	const lateSlot = slot + 20
	f := newFixture(componenttest.FindLeaf)
	for decided := slot; decided < lateSlot; decided++ {
		f.SetTime(decided.GetStart())
		f.Decide(decided, 100)
	}
	f.SetTime((lateSlot + 2).GetStart())
	roles := f.Schedule.GetRoles(lateSlot)
	deadCount := f.Topology.Cluster.MaxFaults - 1
	unlisted := roster.NewSet(slices.Concat(f.Topology.Committee[:deadCount], roles.Heads[:1]))
	f.Announce(f.Learn(componenttest.NewDecide(lateSlot, 200, f.NewRoster(lateSlot-1, 1, roster.Roster{Unlisted: unlisted}))), 1)
	if reached := roster.NewSet(componenttest.TakeSent[*wire.Decide](f.Fixture).To); !reached.Includes(roster.NewSet(f.Topology.Committee[deadCount:])) {
		t.Errorf("reached=%v, expected the listed acceptors %v", reached, f.Topology.Committee[deadCount:])
	}
}
