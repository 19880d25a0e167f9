package collection_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func checkProvisionalThenFinal(t *testing.T, offers []*wire.Offer, receiverCount int, expectedKilowatts uint32) {
	t.Helper()
	if len(offers) != 2*receiverCount || !offers[0].IsProvisional || offers[receiverCount].IsProvisional || offers[receiverCount].Content.GetHighest().Kilowatts != expectedKilowatts {
		t.Errorf("offers=%+v, expected a provisional one and a final one of %d kW to each of %d receivers", offers, expectedKilowatts, receiverCount)
	}
}

func TestRelaySendsItsFinalOfferOnceItsIngressIsIdle(t *testing.T) {
	f := newFixture(componenttest.FindRelay)
	position := f.layout.GetPosition(f.ID)
	var kilowatts uint32
	for offset := time.Duration(0); offset < position.OfferLimit; offset += f.layout.Timing.Core.SerializationDelay {
		f.RunUntil(next.GetStart()+offset, f)
		f.ReceivedAt, kilowatts = f.Now, kilowatts+1
		f.receiveOffer(199, kilowatts, wire.ToRelay)
	}
	checkProvisionalThenFinal(t, f.takeOffers(next.GetStart()+position.OfferLimit).Messages, 1, kilowatts)
}

func TestHeadWaitsForTheFinalOfferOfARelay(t *testing.T) {
	var relayID model.NodeID
	f := newFixture(func(topology *overlay.Topology) model.NodeID {
		relayID = componenttest.FindRelay(topology)
		return componenttest.GetRoles(topology, next-1).Heads[componenttest.GetLayout(topology).GetPosition(relayID).Group]
	})
	relay := f.layout.GetPosition(relayID)
	f.HandleOffer(relayID, &wire.Offer{Slot: next, Target: wire.ToHead, IsProvisional: true})
	f.RunUntil(next.GetStart()+relay.OfferLimit+relay.Hop, f)
	f.receiveOffer(relayID, 700, wire.ToHead)
	checkProvisionalThenFinal(t, f.takeOffers(f.Now+time.Millisecond).Messages, f.Topology.PreparedSetSize, 700)
}

func TestRelayForwardsARaiseAfterAnyNumberOfOffers(t *testing.T) {
	f := newFixture(componenttest.FindRelay)
	const raiseCount = 20
	for index := range raiseCount {
		f.RunUntil(next.GetStart()+time.Duration(index)*5*time.Millisecond, f)
		f.receiveOffer(199, uint32(index+1), wire.ToRelay)
	}
	if offers := f.takeOffers((next + 1).GetStart() - 1).Messages; len(offers) > 8 || offers[len(offers)-1].Content.GetHighest().Kilowatts != raiseCount {
		t.Errorf("offers=%+v, expected at most 8, and %d kW in the last", offers, raiseCount)
	}
}

func TestHeadDoesNotMistakeAQueueOfLongVotesForAnIdleIngress(t *testing.T) {
	f := newUndecidedFixture(findHead)
	decide := componenttest.NewDecide(next-1, 500, f.Topology.Initial)
	for index := range byte(200) {
		decide.Value.Output.Encoded += string([]byte{index})
	}
	f.Learn(decide)
	voteTime := f.layout.Timing.Core.GetSerializationTime(model.TypicalPayloadBytes + len(decide.Value.Output.Encoded))
	for offset := time.Duration(0); offset < f.layout.Timing.Collect-f.layout.Timing.Hop; offset += voteTime {
		if offers := f.takeOffers(next.GetStart() + offset).Messages; len(offers) > 0 && !offers[0].IsProvisional {
			t.Fatalf("offers=%+v at %v, expected no final one", offers, offset)
		}
		f.ReceivedAt = f.Now
	}
}

func TestHeadRepeatsItsOfferToACoordinatorThatALateRosterAdds(t *testing.T) {
	f := newFixture(findHead)
	previous := f.takeOffers(next.GetStart() + f.layout.Timing.Collect).To
	f.Decisions.Load(next - 1).Roster = f.NewRoster(next-2, 1, roster.Roster{Unlisted: roster.Set{previous[0]}})
	expected := slices.DeleteFunc(slices.Clone(f.Schedule.GetRoles(next).Coordinators), roster.NewSet(previous).Contains)
	f.OfferToNewCoordinators(next)
	f.OfferToNewCoordinators(next)
	if actual := f.takeOffers(f.Now).To; len(actual) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("offers to %v, expected one to each of %v", actual, expected)
	}
}

func TestRelayWithoutAnOfferForwardsAProvisionalOne(t *testing.T) {
	f := newFixture(componenttest.FindRelay)
	position := f.layout.GetPosition(f.ID)
	f.RunUntil(next.GetStart(), f)
	f.HandleOffer(199, &wire.Offer{Slot: next, Target: wire.ToRelay, IsProvisional: true})
	// A busy ingress postpones the final offer.
	for offset := time.Duration(0); offset < position.OfferLimit; offset += f.layout.Timing.Core.SerializationDelay {
		f.RunUntil(next.GetStart()+offset, f)
		f.ReceivedAt = f.Now
	}
	if offers := f.takeOffers(f.Now).Messages; len(offers) != 1 || !offers[0].IsProvisional {
		t.Errorf("offers=%+v, expected one provisional offer", offers)
	}
}
