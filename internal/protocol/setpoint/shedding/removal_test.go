package shedding

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// A removed controller's cap is 0, but even 0 kW would replace the last setpoint.
func TestZeroProposalOfANonMemberRestoresNoLoad(t *testing.T) {
	cluster := model.NewCluster(8, 1, 2)
	cluster.Removed = []model.NodeID{7}
	base := Base{Slot: 100, Value: model.Value{Output: model.OutputState{Present: true, Kilowatts: 700}}}
	for _, id := range []model.NodeID{7, 8} {
		if setpoint, output := Decide(&cluster, 101, base, NewOffer(model.Proposal{Proposer: id, Present: true}), &Evidence{MarkedSlot: 100}); setpoint.Present || output.Kilowatts != 700 {
			t.Errorf("controller=%d: setpoint=%+v output=%d, expected a refused slot that keeps 700 kW", id, setpoint, output.Kilowatts)
		}
	}
}

func TestRemovedControllersDoNotReduceTheSpares(t *testing.T) {
	cluster, spareCount := model.NewCluster(2000, 30, 20), 0
	for id := range model.NodeID(1500) {
		cluster.Removed = append(cluster.Removed, id)
	}
	for _, id := range cluster.ListMembers() {
		if getSpareBit(&cluster, 100, id)&(1<<(1+newSpareMargin)-1) != 0 {
			spareCount++
		}
	}
	if expected := spareOversampling*(1+spareMargin) - 1; spareCount < expected {
		t.Errorf("%d members are spares, expected at least %d", spareCount, expected)
	}
}

func TestEndedStandingProposalCountsOnlyInTheFirstSlotOfTheEpoch(t *testing.T) {
	const slot, endedSite, endedKilowatts = 101, 7, 900
	for name, edit := range map[string]func(*model.Cluster){
		"removed site": func(next *model.Cluster) { next.Removed = []model.NodeID{endedSite} },
		"removed sources": func(next *model.Cluster) {
			sources := slices.Repeat([]model.SourceSet{next.FindSource("http")}, next.GetSize())
			next.Policy.SiteSources, sources[endedSite] = sources, 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			previous := model.NewCluster(8, 1, 2)
			next, transition := previous, previous
			edit(&next)
			transition.Policy = next.Policy

			var offer Offer
			request := Request{Site: endedSite, Kilowatts: endedKilowatts, CheckedSlot: slot - 1}
			offer.AddStandingRequest(&previous, &State{}, slot, request)
			offer.AddRaise(endedSite, bounds.Bound{Kilowatts: endedKilowatts, Last: Forever}, slot-1, 0)
			remaining := NewOffer(model.Proposal{Kilowatts: 500, Proposer: 2, Present: true})
			offer.Merge(&remaining, &previous)

			base := Base{Slot: slot - 1, HasOtherEpoch: true, Cluster: &previous, NextCluster: &next}
			_, base.Value.Output = Decide(&previous, slot-1, Base{}, Offer{}, &Evidence{MarkedSlot: slot - 2})
			var value model.Value
			value.Proposal, value.Output = Decide(&transition, slot, base, offer, &Evidence{MarkedSlot: slot - 1})
			if value.Proposal != request.GetProposal() || value.Output.Kilowatts != endedKilowatts {
				t.Fatalf("setpoint=%+v output=%d, expected %d kW", value.Proposal, value.Output.Kilowatts, endedKilowatts)
			}
			if state := DecodeState(slot, value); state.GetFloor() != 0 || state.GetBound(endedSite).Kilowatts != 0 {
				t.Errorf("floor=%d bound=%+v, expected 0 kW for both", state.GetFloor(), state.GetBound(endedSite))
			}
			_, output := Decide(&next, slot+1, Base{Slot: slot, Value: value}, remaining, &Evidence{MarkedSlot: slot})
			if expected := remaining.GetHighest().Kilowatts; output.Kilowatts != expected {
				t.Errorf("second slot of the epoch: output=%d, expected %d", output.Kilowatts, expected)
			}
		})
	}
}
