package rounds_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/componenttest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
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
		if sent := f.takeProposals(limit); len(sent.To) == 0 || sent.Messages[0].Value.Output.Kilowatts != expected {
			t.Errorf("isFinalLost=%t: proposals=%+v, expected %d kW", isFinalLost, sent.Messages, expected)
		}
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
	if sent := f.takeProposals(f.Now); len(sent.To) == 0 || sent.Messages[0].Value.Output.Kilowatts != expected {
		t.Errorf("proposals=%+v, expected %d kW", sent.Messages, expected)
	}
}
