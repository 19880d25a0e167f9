package rounds_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/core/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/rounds"
)

func TestCoordinatorWaitsForAnAnnouncedFinalOfferUntilTheLimit(t *testing.T) {
	for _, isFinalLost := range []bool{false, true} {
		f := newCoordinator(1)
		limit, expected := slot.GetStart()+f.Schedule.GetTiming().CollectLimit, f.receiveOffers(1, 1)
		f.HandleOffer(&wire.Offer{Slot: slot, Round: 1, IsProvisional: true})
		if sent := f.takeProposals(limit - 1); len(sent.To) > 0 {
			t.Fatalf("proposals=%+v, expected none before the final offer", sent.Messages)
		}
		if !isFinalLost {
			expected++
			f.HandleOffer(&wire.Offer{Slot: slot, Round: 1, Content: shedding.NewOffer(model.Proposal{Kilowatts: expected, Present: true})})
		}
		if sent := f.takeProposals(limit); len(sent.To) == 0 || sent.Messages[0].Value.Kilowatts != expected {
			t.Errorf("isFinalLost=%t: proposals=%+v, expected %d kW", isFinalLost, sent.Messages, expected)
		}
	}
}

func TestRefusalAfterAStandingSetpointWaitsForLateOffersUntilTheLimit(t *testing.T) {
	topology := componenttest.NewTopology()
	f := &coordinatorFixture{Fixture: componenttest.New(topology, componenttest.GetRoles(topology, slot).Coordinators[0])}
	f.Coordinator = rounds.NewCoordinator(f.Context, f.Schedule, f.NewLog(), &f.Frame, f.Stubs, stableEpochs{f.Stubs})
	previous, offer := componenttest.NewDecide(slot-1, 100, f.NewRoster(slot-9, 1, roster.Roster{})), shedding.Offer{}
	offer.AddStandingRequest(&topology.Cluster, &shedding.State{}, slot-1, shedding.Request{Kilowatts: 100, CheckedSlot: slot - 2})
	previous.Value.Proposal, previous.Value.Output = shedding.Decide(&topology.Cluster, slot-1, shedding.Base{}, offer, &shedding.Evidence{MarkedSlot: slot - 2})
	f.Learn(previous)
	f.StartSlot()
	for group := range f.Schedule.GetRoles(slot).Heads {
		f.HandleOffer(&wire.Offer{Slot: slot, Round: 1, Group: group})
	}
	timing := f.Schedule.GetTiming()
	limit := slot.GetStart() + min(timing.CollectLimit, timing.GetLastRenewingProposal())
	if limit <= slot.GetStart()+timing.Collect+timing.Hop {
		t.Fatalf("limit=%v, expected over a hop after Collect=%v", limit-slot.GetStart(), timing.Collect)
	}
	if sent := f.takeProposals(limit - 1); len(sent.To) > 0 {
		t.Fatalf("proposals=%+v, expected none before the limit", sent.Messages)
	}
	if sent := f.takeProposals(limit); len(sent.To) == 0 || sent.Messages[0].Value.Present {
		t.Errorf("proposals=%+v, expected a refusal", sent.Messages)
	}
}

func TestCoordinatorWaitsForHeadsThatHadASlowerRosterAtTheCutOff(t *testing.T) {
	f := newCoordinator(1)
	f.Learn(componenttest.NewDecide(slot-2, 100, f.NewRoster(slot-10, 10, roster.Roster{Network: roster.Slowdown{Delay: 80}})))
	f.Decisions.Load(slot - 2).Record.DecidedAt = slot.GetStart() - 1
	f.Decisions.Load(slot - 1).Record.DecidedAt = slot.GetStart() + 1
	if sent := f.takeProposals(slot.GetStart() + f.Schedule.GetTiming().CollectLimit); len(sent.To) > 0 {
		t.Errorf("proposals=%+v, expected none before the heads' deadline", sent.Messages)
	}
}

func TestCoordinatorThatALateRosterAddsWaitsForRepeatedOffers(t *testing.T) {
	f := newCoordinator(1)
	f.Learn(componenttest.NewDecide(slot-2, 100, f.NewRoster(slot-10, 1, roster.Roster{Unlisted: roster.Set{f.ID}})))
	timing := f.Schedule.GetTiming()
	f.Decisions.Load(slot - 2).Record.DecidedAt = slot.GetStart() - 1
	f.Decisions.Load(slot - 1).Record.DecidedAt = slot.GetStart() + timing.CollectLimit
	f.RunUntil(slot.GetStart()+timing.CollectLimit+timing.Hop, f)
	expected := f.receiveOffers(1, 0)
	if sent := f.takeProposals(f.Now); len(sent.To) == 0 || sent.Messages[0].Value.Kilowatts != expected {
		t.Errorf("proposals=%+v, expected %d kW", sent.Messages, expected)
	}
}
