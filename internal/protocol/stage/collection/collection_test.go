package collection_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/collection"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
)

// next is the slot whose proposals the tests collect. They go up the tree of componenttest.Slot.
const next = componenttest.Slot + 1

type fixture struct {
	*componenttest.Fixture
	*collection.Collection
	layout *overlay.Layout
}

func newUndecidedFixture(choose func(*overlay.Topology) model.NodeID) *fixture {
	return newFixtureWithTopology(componenttest.NewTopology(), choose)
}

func newFixtureWithTopology(topology *overlay.Topology, choose func(*overlay.Topology) model.NodeID) *fixture {
	f := &fixture{Fixture: componenttest.New(topology, choose(topology)), layout: componenttest.GetLayout(topology)}
	registry := requests.NewRegistry(requests.Config{Cluster: &topology.Cluster, ID: f.ID, IsAfterStart: func(model.Slot) bool { return true }})
	f.Collection = collection.New(f.Context, f.Schedule, registry, f.Stubs)
	return f
}

func newFixture(choose func(*overlay.Topology) model.NodeID) *fixture {
	f := newUndecidedFixture(choose)
	// Without the earlier decision, the acceptors would have had the roles of the previous slot, as in a stall.
	f.Decide(next-2, 500)
	f.Decide(next-1, 500)
	return f
}

func (f *fixture) submitProposal(t *testing.T, kilowatts uint32) model.Slot {
	first, _, err := f.SetProposal(model.ProposalRequest{Kilowatts: kilowatts, SlotCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	return first
}

func (f *fixture) receiveOffer(from model.NodeID, kilowatts uint32, target wire.OfferTarget) {
	f.HandleOffer(from, &wire.Offer{Slot: next, Target: target, Complete: true, Content: shedding.NewOffer(model.Proposal{Kilowatts: kilowatts, Proposer: from, Present: true})})
}

func (f *fixture) takeOffers(end time.Duration) componenttest.Sent[*wire.Offer] {
	f.RunUntil(end, f)
	return componenttest.TakeSent[*wire.Offer](f.Fixture)
}

func TestLeafSendsASecondCopyUnlessItIsARunnerUp(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	// Another controller wins each slot with 500 kW.
	for _, test := range []struct {
		kilowatts  uint32
		offerCount int
	}{{100, 2}, {200, 1}, {200, 2}, {500, 1}, {600, 2}, {0, 0}, {100, 2}} {
		if test.offerCount > 0 {
			f.submitProposal(t, test.kilowatts)
		}
		sent := f.takeOffers((f.Slot + 1).GetStart())
		if len(sent.To) != test.offerCount || test.offerCount > 0 && sent.To[0] != f.layout.GetOccupant(f.layout.GetPosition(f.ID).Parent) {
			t.Errorf("%+v: offers to %v, expected the first to the parent", test, sent.To)
		}
		f.Decide(f.Slot, 500)
	}
}

func TestProposalThatADecisionHasMissedAlsoGoesStraightToACollector(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	// Another controller wins each slot with 500 kW.
	for _, test := range []struct {
		kilowatts uint32
		target    wire.OfferTarget
	}{{100, wire.ToRelay}, {100, wire.ToRelay}, {600, wire.ToRelay}, {600, wire.ToHead}} {
		f.submitProposal(t, test.kilowatts)
		sent := f.takeOffers((f.Slot + 1).GetStart())
		if len(sent.To) != 2 || sent.Messages[0].Target != wire.ToRelay || sent.Messages[1].Target != test.target {
			t.Fatalf("%+v: offers=%+v", test, sent.Messages)
		}
		if test.target == wire.ToHead && !slices.Contains(f.Schedule.GetRoles(f.Slot-1).Collectors, sent.To[1]) {
			t.Errorf("%+v: the second offer goes to %d, expected a collector", test, sent.To[1])
		}
		f.Decide(f.Slot, 500)
	}
}

func TestRelayForwardsTheHighestOnceItsSubtreeIsComplete(t *testing.T) {
	f := newFixture(componenttest.FindRelay)
	children := componenttest.ListOccupants(f.Topology, f.layout.GetPosition(f.ID).Children...)
	// The first child's clock is ahead.
	f.receiveOffer(children[0], 900, wire.ToRelay)
	for _, id := range children[1:] {
		if sent := f.takeOffers(next.GetStart()); len(sent.To) > 0 {
			t.Fatalf("offers to %v before that of controller=%d", sent.To, id)
		}
		f.receiveOffer(id, 100, wire.ToRelay)
	}
	if sent := f.takeOffers(next.GetStart()); len(sent.To) != 1 || sent.Messages[0].Content.GetHighest().Kilowatts != 900 || !sent.Messages[0].Complete {
		t.Errorf("offers=%+v, expected one complete offer of 900 kW", sent.Messages)
	}
}

func TestRelayForwardsAtItsDeadlineAndThenAFewRaisesUpToTheHighest(t *testing.T) {
	f := newFixture(componenttest.FindRelay)
	f.receiveOffer(199, 100, wire.ToRelay)
	if sent := f.takeOffers(next.GetStart() + f.layout.GetPosition(f.ID).OfferDeadline + time.Millisecond); len(sent.To) != 1 || sent.Messages[0].Complete {
		t.Fatalf("offers=%+v, expected one that is incomplete", sent.Messages)
	}
	for _, kilowatts := range []uint32{50, 200, 150, 300, 400, 500, 600, 700, 800, 900} {
		f.receiveOffer(199, kilowatts, wire.ToRelay)
	}
	if raises := f.takeOffers(f.Now + 2*timeconst.SkewAllowance + f.layout.Timing.Hop).Messages; len(raises) < 2 || len(raises) > 5 || raises[0].Content.GetHighest().Kilowatts != 200 || raises[len(raises)-1].Content.GetHighest().Kilowatts != 900 {
		t.Errorf("offers=%+v, expected at most five, from 200 kW to 900 kW", raises)
	}
}

func findHead(topology *overlay.Topology) model.NodeID {
	return componenttest.GetRoles(topology, next-1).Heads[2]
}

func TestHeadOffersToEachRoundUntilTheDecision(t *testing.T) {
	f := newFixture(findHead)
	timing, roles := &f.layout.Timing, f.Schedule.GetRoles(next)
	f.receiveOffer(199, 700, wire.ToHead)
	for index, coordinators := range [][]model.NodeID{roles.Coordinators, roles.GetCoordinators(2), roles.GetCoordinators(3)} {
		sent := f.takeOffers(max(next.GetStart()+timing.Collect-timing.Hop, timing.GetRoundStart(next, index+1)))
		if !slices.Equal(roster.NewSet(sent.To), roster.NewSet(slices.Clone(coordinators))) || sent.Messages[0].Round != index+1 || sent.Messages[0].Group != 2 || sent.Messages[0].Content.GetHighest().Kilowatts != 700 {
			t.Fatalf("round=%d: offers=%+v to %v, expected 700 kW from group 2 to %v", index+1, sent.Messages, sent.To, coordinators)
		}
	}
	if f.FinishSlot(next); slices.ContainsFunc(f.takeOffers((next + 2).GetStart()).Messages, func(offer *wire.Offer) bool { return offer.Slot == next }) {
		t.Error("the head has offered after the decision")
	}
}

func TestHeadWithoutProposalsSaysSoAndLaterSendsOnlyAHigherSetpoint(t *testing.T) {
	f := newFixture(findHead)
	coordinatorCount := f.Topology.PreparedSetSize
	if sent := f.takeOffers(next.GetStart() + f.layout.Timing.Collect); len(sent.To) != coordinatorCount || !sent.Messages[0].Content.IsEmpty() {
		t.Fatalf("offers=%+v, expected an empty one to each coordinator", sent.Messages)
	}
	f.receiveOffer(198, 700, wire.ToHead)
	if f.receiveOffer(199, 700, wire.ToHead); len(f.takeOffers(f.Now).To) != coordinatorCount {
		t.Error("expected one further offer to each coordinator, and none for a tie")
	}
}

func TestSlowLeafHasAnEarlierCutOffThatItsFirstSlotStates(t *testing.T) {
	f := newFixture(componenttest.FindLeaf)
	members := f.NewRoster(next-1, 2, roster.Roster{Conditions: roster.Entries{{ID: f.ID, Condition: roster.Condition{Slowdown: roster.Slowdown{Delay: 80}}}}})
	f.Learn(componenttest.NewDecide(next, 500, members))
	cutOff := (next + 1).GetStart() - f.Schedule.GetLayout(next).GetPosition(f.ID).Lead
	f.takeOffers(cutOff - 1)
	before, sent := f.submitProposal(t, 900), f.takeOffers(cutOff)
	if after := f.submitProposal(t, 800); before != next+1 || after != next+2 || len(sent.To) == 0 || sent.Messages[0].Slot != next+1 || f.Slot != next {
		t.Errorf("first slots=%d,%d and offers=%+v, expected %d, %d and an offer before the boundary", before, after, sent.Messages, next+1, next+2)
	}
}

func TestHeadOffersAStandingRequestThatMissedTheDecisionForTheNextSlot(t *testing.T) {
	f := newFixture(findHead)
	cluster := &f.Topology.Cluster
	f.takeOffers(next.GetStart() + f.layout.Timing.Announce)
	f.Decide(next, 0)
	f.FinishSlot(next)
	late := shedding.Request{Site: 199, Kilowatts: 700, CheckedSlot: next - 1}
	var content shedding.Offer
	content.AddStandingRequest(cluster, &shedding.State{}, next, late)
	f.HandleOffer(late.Site, &wire.Offer{Slot: next, Target: wire.ToHead, Content: content})
	sent := f.takeOffers((next + 1).GetStart())
	if !slices.Equal(sent.To, f.Schedule.GetRoles(next+1).Coordinators) {
		t.Fatalf("offers=%+v to %v, expected one to each coordinator of the next slot", sent.Messages, sent.To)
	}
	if setpoint, output := shedding.Decide(cluster, next+1, shedding.Base{}, sent.Messages[0].Content, &shedding.Evidence{MarkedSlot: next}); setpoint.Present || output.Kilowatts != 700 {
		t.Errorf("setpoint=%+v output=%d, expected a refused slot with an output of 700 kW", setpoint, output.Kilowatts)
	}
}

func TestHeadWithALongQueueOffersBeforeTheCoordinatorsDeadline(t *testing.T) {
	f := newFixture(findHead)
	for kilowatts := range uint32(200) {
		f.receiveOffer(199, kilowatts, wire.ToHead)
	}
	if sent := f.takeOffers(next.GetStart() + f.layout.Timing.Collect - f.layout.Timing.Hop); len(sent.To) != f.Topology.PreparedSetSize {
		t.Errorf("offers to %v, expected one to each coordinator", sent.To)
	}
}

func TestHeadCoalescesRaisesWhileItsLastOfferOccupiesTheEgress(t *testing.T) {
	f := newFixture(findHead)
	f.takeOffers(next.GetStart() + f.layout.Timing.Collect + f.layout.Timing.Hop)
	for _, kilowatts := range []uint32{100, 200, 300} {
		f.receiveOffer(199, kilowatts, wire.ToHead)
	}
	var actual []uint32
	for _, offer := range f.takeOffers(f.Now + f.layout.Timing.Hop).Messages {
		actual = append(actual, offer.Content.GetHighest().Kilowatts)
	}
	if actual = slices.Compact(slices.Sorted(slices.Values(actual))); !slices.Equal(actual, []uint32{100, 300}) {
		t.Errorf("offers=%v kW, expected 100 and 300", actual)
	}
}

func TestRaiseThatCompletesTheSubtreeIsForwardedAtOnce(t *testing.T) {
	f := newFixture(componenttest.FindRelay)
	position := f.layout.GetPosition(f.ID)
	for index := range 3 {
		f.receiveOffer(199, uint32(index+1), wire.ToRelay)
		f.takeOffers(next.GetStart() + position.OfferDeadline + time.Duration(index+1)*timeconst.SkewAllowance)
	}
	f.receiveOffer(199, 900, wire.ToRelay)
	for _, child := range position.Children {
		f.HandleOffer(f.layout.GetOccupant(child), &wire.Offer{Slot: next, Complete: true})
	}
	if offers := f.takeOffers(f.Now).Messages; len(offers) != 1 || offers[0].Content.GetHighest().Kilowatts != 900 {
		t.Errorf("offers=%+v, expected one with 900 kW", offers)
	}
}
