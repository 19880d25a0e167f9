package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestEarlierCensusStatesTheSitesThatTheNewestLacks(t *testing.T) {
	newCensus := func(age model.Slot, anchorFloor, kilowatts uint32, unstated ...model.NodeID) CertifiedCensus {
		return CertifiedCensus{testSlot - age, anchorFloor, Census{limit: 1, requests: ranking{{Kilowatts: kilowatts, Last: Forever}}}, unstated, nil, nil}
	}
	truncated := newCensus(2, 900, 500)
	for site := range model.NodeID(maxGroupSubsets) {
		truncated.Census.unverified.AddMembers(site, 2)
	}
	for name, test := range map[string]struct {
		earlier  CertifiedCensus
		expected uint32
	}{
		"another site is unstated":   {newCensus(2, 900, 500, 4), 500},
		"the same site is unstated":  {newCensus(2, 900, 500, 3, 4), 900},
		"anchor before the rise":     {newCensus(5, 900, 500), 900},
		"anchor with a lower floor":  {newCensus(2, 500, 500), 900},
		"too many unverified copies": {truncated, 900},
	} {
		state := State{slot: testSlot - 1, output: 900, floor: 900, confirmationCount: 1, censusFrom: testSlot - 4, holders: Holders{omitsSites: true}}
		evidence := &Evidence{CertifiedCensus: newCensus(1, 900, 100, 3), Earlier: []CertifiedCensus{test.earlier}, DueSlot: testSlot}
		_, output := Decide(newTestCluster(1), testSlot, Base{Slot: state.slot, Value: model.Value{Output: state.encode()}}, Offer{}, evidence)
		testutil.RequireEqual(t, name, output.Kilowatts, test.expected)
	}
}

func TestOmittedWriteKeepsAFloorOfOneSiteUnlessAnEarlierCensusStatesIt(t *testing.T) {
	census := Census{limit: 1, requests: ranking{{Kilowatts: 100, Last: Forever}}}
	newest := CertifiedCensus{Anchor: testSlot - 1, AnchorFloor: 900, Census: census, Unstated: []model.NodeID{3}, Unbounded: []model.NodeID{3}}
	decideOutput := func(earlier ...CertifiedCensus) uint32 {
		state := State{slot: testSlot - 1, output: 900, floor: 900, confirmationCount: 1, censusFrom: testSlot - 4, holders: Holders{omitsSites: true, omitsUnstored: true}}
		evidence := &Evidence{CertifiedCensus: newest, Earlier: earlier, DueSlot: testSlot}
		_, output := Decide(newTestCluster(1), testSlot, Base{Slot: state.slot, Value: model.Value{Output: state.encode()}}, Offer{}, evidence)
		return output.Kilowatts
	}
	testutil.RequireEqual(t, "output without an earlier census", decideOutput(), 900)
	testutil.RequireEqual(t, "output with an earlier census", decideOutput(CertifiedCensus{Anchor: testSlot - 2, AnchorFloor: 900, Census: census}), 100)
}
