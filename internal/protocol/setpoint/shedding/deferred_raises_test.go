package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// While maxUncountedSites sites start, 200 of 1,000 raise their holds. No offer of the next slot arrives.
func TestDeferredRaiseOfAllSitesKeepsTheBoundBehindTheFloor(t *testing.T) {
	const slot, highestSite, highestKilowatts = model.Slot(1_000_000), 995, 90_000
	cluster := model.NewCluster(1000, 30, 2)
	evidence := &Evidence{ActionDelay: 1, MarkedSlot: slot - 1}
	var observed State
	var offer Offer
	for site := range model.NodeID(cluster.GetSize()) {
		var own Offer
		if site%5 == 0 {
			request := Request{Site: site, Kilowatts: highestKilowatts - uint32(highestSite-site), Last: Forever, CheckedSlot: slot - 1}
			own.AddStandingRequest(&cluster, &observed, slot, request)
			own.AddRaise(site, bounds.NewBound(bounds.Step{Kilowatts: request.Kilowatts, Sources: bounds.UnnamedSource, Last: Forever}), slot-1, 0)
		} else if site%5 == 1 && site < 5*maxUncountedSites {
			own.AddStartingSite(&cluster, site)
		}
		offer.Merge(&own, &cluster)
	}
	setpoint, output := Decide(&cluster, slot, Base{}, offer, evidence)
	value := model.Value{Proposal: setpoint, Output: output}
	if state := DecodeState(slot, value); state.GetBound(0).Kilowatts != 0 || state.GetBound(1).Kilowatts != 0 {
		t.Fatalf("bounds=%+v, expected that the raise of all sites is deferred", state.getAllBounds())
	}
	_, output = Decide(&cluster, slot+1, Base{Slot: slot, Value: value}, NewOffer(model.Proposal{Present: true, Proposer: 2, Kilowatts: 1000}), evidence)
	if output.Kilowatts != highestKilowatts {
		t.Errorf("output=%d kW, expected the standing %d kW", output.Kilowatts, highestKilowatts)
	}
}
