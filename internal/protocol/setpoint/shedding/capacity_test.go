package shedding

import (
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

// SP6: 200 of 1,000 sites raise their holds, and no offer of the next slot arrives.
func TestWaitingRaisesKeepTheBoundBehindTheFloor(t *testing.T) {
	const slot, highestSite, highestKilowatts = model.Slot(1_000_000), 995, 90_000
	cluster := model.NewCluster(1000, 30, 2)
	evidence := &Evidence{ActionDelay: 1, MarkedSlot: slot - 1}
	var offer Offer
	for site := model.NodeID(0); site <= highestSite; site += 5 {
		var own Offer
		request := Request{Site: site, Kilowatts: highestKilowatts - uint32(highestSite-site), Last: Forever, CheckedSlot: slot - 1}
		own.AddStandingRequest(&cluster, &State{}, slot, request)
		own.AddRaise(site, bounds.NewBound(bounds.Step{Kilowatts: request.Kilowatts, Sources: bounds.UnnamedSource, Last: Forever}), slot-1, 0)
		offer.Merge(&own, &cluster)
	}
	setpoint, output := Decide(&cluster, slot, Base{}, offer, evidence)
	value := model.Value{Proposal: setpoint, Output: output}
	if state := DecodeState(slot, value); state.GetBound(0).Kilowatts != 0 || state.GetBound(1).Kilowatts != 0 {
		t.Fatalf("bounds=%+v, expected that the raises of the lower holds wait", state.getAllBounds())
	}
	_, output = Decide(&cluster, slot+1, Base{Slot: slot, Value: value}, NewOffer(model.Proposal{Present: true, Proposer: 2, Kilowatts: 1000}), evidence)
	if output.Kilowatts != highestKilowatts {
		t.Errorf("output=%d kW, expected the standing %d kW", output.Kilowatts, highestKilowatts)
	}
}

// The first half of 10,000 sites hold 500 kW. A census then lowers a scattered half of those, whose set has no room.
func TestDividedSetOfHoldersFitsAndGainsNoSite(t *testing.T) {
	const holderCount = model.MaxControllers / 2
	cluster, hold := model.NewCluster(model.MaxControllers, 1, 1), bounds.Bound{Kilowatts: 500, Last: Forever}
	previous := State{slot: encodingSlot - 1, floor: 500, floorCount: 1, base: bounds.NewTable(hold, bounds.Run{End: holderCount})}
	evidence, random := Evidence{MarkedSlot: previous.slot, Anchor: previous.slot, Census: Census{limit: 1}}, rand.New(rand.NewPCG(1, 0))
	for site := range model.NodeID(holderCount) {
		if random.IntN(2) == 0 {
			evidence.Excluded = append(evidence.Excluded, site)
		}
	}
	setpoint, output := Decide(&cluster, encodingSlot, Base{Slot: previous.slot, Value: model.Value{Output: previous.encode()}}, Offer{}, &evidence)
	state := DecodeState(encodingSlot, model.Value{Proposal: setpoint, Output: output})
	if absentBound, idleBound := state.GetBound(evidence.Excluded[0]), state.GetBound(holderCount); absentBound != hold || idleBound.Kilowatts != 0 {
		t.Errorf("absentBound=%v idleBound=%v, expected %v and none", absentBound, idleBound, hold)
	}
}

func TestTablesOfEachDensitySurviveTheirEncoding(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		first, denseEnd, percent := random.IntN(500), random.IntN(1000), random.IntN(101)
		var sites []model.NodeID
		for site := first; site < 1000; site++ {
			if site < denseEnd && random.IntN(100) < percent || random.IntN(50) == 0 {
				sites = append(sites, model.NodeID(site))
			}
		}
		expected, context := bounds.NewSiteTable(bounds.Bound{Kilowatts: 7, Last: encodingSlot + 9}, sites...), tableContext{slot: encodingSlot}
		reader := fieldReader{buffer: appendCorrections(nil, expected, context), slot: encodingSlot, clusterSize: 1000}
		if actual := reader.readCorrections(context); !reader.isComplete() || !actual.Equal(expected) {
			t.Fatalf("seed=%d: table=%+v, expected %+v", seed, actual, expected)
		}
	}
}

// Site 1 has missed a release, and offers its rewritten hold without a raise.
func TestHoldWithoutARaiseGetsNoSourceOfAnotherSite(t *testing.T) {
	cluster := model.NewCluster(5, 1, 1)
	otherSource := cluster.FindSource(model.InterfaceIEC104.String())
	otherHold := bounds.NewBound(bounds.Step{Kilowatts: 100, Sources: otherSource, Last: Forever})
	previous := State{slot: encodingSlot - 1, releaseSlot: encodingSlot - 2, base: bounds.NewSiteTable(otherHold, 0)}
	var offer Offer
	offer.AddStandingRequest(&cluster, &previous, encodingSlot, Request{Site: 1, Kilowatts: 500, CheckedSlot: previous.slot})
	base := Base{Slot: previous.slot, Value: model.Value{Output: previous.encode()}}
	setpoint, output := Decide(&cluster, encodingSlot, base, offer, &Evidence{MarkedSlot: previous.slot})
	state := DecodeState(encodingSlot, model.Value{Proposal: setpoint, Output: output})
	if bound := state.GetBound(1); bound.Kilowatts != 500 || bound.GetSources()&otherSource != 0 {
		t.Errorf("bound=%v, expected 500 kW without sources=%b", bound, otherSource)
	}
}

// 600 of 1,000 sites hold load under two sources, and then all raise the value of one. A relay names only a few of them.
func TestRelayedMassRaiseCoversEachHolderOfItsSource(t *testing.T) {
	cluster := model.NewCluster(1000, 30, 2)
	newHold := func(kilowatts uint32, sources model.SourceSet) bounds.Bound {
		return bounds.NewBound(bounds.Step{Kilowatts: kilowatts, Sources: sources, Last: Forever})
	}
	var holders []model.NodeID
	for site := range model.NodeID(1000) {
		if site%5 < 3 {
			holders = append(holders, site)
		}
	}
	previous := State{slot: encodingSlot - 1, floor: 100, floorCount: 1, base: bounds.NewSiteTable(newHold(100, 3), holders...)}
	var offer Offer
	for _, site := range holders {
		var own Offer
		own.AddStandingRequest(&cluster, &previous, encodingSlot, Request{Site: site, Kilowatts: 500, CheckedSlot: previous.slot})
		own.AddRaise(site, newHold(500, 1), previous.slot, 0)
		offer.Merge(&own, &cluster)
		offer.RoundRaises(&cluster, &previous)
	}
	encoded := offer.Append(nil, encodingSlot)
	parsed, _, _ := ParseOffer(encoded, encodingSlot, 1000)
	base := Base{Slot: previous.slot, Value: model.Value{Output: previous.encode()}}
	setpoint, output := Decide(&cluster, encodingSlot, base, parsed, &Evidence{MarkedSlot: previous.slot})
	state := DecodeState(encodingSlot, model.Value{Proposal: setpoint, Output: output})
	if expected := bounds.NewSiteTable(newHold(100, 3).Join(newHold(500, 1)), holders...); !state.getAllBounds().Equal(expected) || len(encoded) > 32 {
		t.Errorf("offerBytes=%d bounds=%+v, expected at most 32 and %+v", len(encoded), state.getAllBounds().ListGroups(), expected.ListGroups())
	}
}

// OU2: the first half of 10,000 sites hold 500 kW. An epoch then removes a scattered half of those, and the set of the others has no room.
func TestEpochThatDividesTheSetOfHoldersGainsNoSite(t *testing.T) {
	const holderCount = model.MaxControllers / 2
	cluster, hold := model.NewCluster(model.MaxControllers, 1, 1), bounds.Bound{Kilowatts: 500, Last: Forever}
	next, random := cluster, rand.New(rand.NewPCG(1, 0))
	for site := model.NodeID(100); site < holderCount; site++ {
		if random.IntN(2) == 0 {
			next.Removed = append(next.Removed, site)
		}
	}
	previous := State{slot: encodingSlot - 1, floor: 500, floorCount: 1, base: bounds.NewTable(hold, bounds.Run{End: holderCount})}
	base := Base{Slot: previous.slot, Value: model.Value{Output: previous.encode()}, HasOtherEpoch: true, Cluster: &cluster}
	setpoint, output := Decide(&next, encodingSlot, base, Offer{}, &Evidence{MarkedSlot: previous.slot})
	value := model.Value{Proposal: setpoint, Output: output}
	state := DecodeState(encodingSlot, value)
	if memberBound, idleBound := state.GetBound(0), state.GetBound(holderCount); memberBound != hold || idleBound.Kilowatts != 0 {
		t.Fatalf("memberBound=%v idleBound=%v, expected %v and none", memberBound, idleBound, hold)
	}
	evidence := Evidence{MarkedSlot: encodingSlot, Anchor: encodingSlot, AnchorValue: value, Census: Census{limit: 1}, Excluded: next.Removed}
	if _, output = Decide(&next, encodingSlot+1, Base{Slot: encodingSlot, Value: value}, Offer{}, &evidence); output.Kilowatts != 0 {
		t.Errorf("output=%d kW after a census without holds, expected 0", output.Kilowatts)
	}
}

// OU2: up to four ranges of 10,000 sites have scattered holders, each with its own sources. An epoch then removes all but one source.
func TestEpochThatMergesSetsOfHoldersGainsNoSite(t *testing.T) {
	cluster, fittingCount := model.NewCluster(model.MaxControllers, 1, 1), 0
	cluster.Policy.SourceNames = []string{"a", "b", "modbus"}
	next := cluster
	next.Policy.SourceNames = []string{"modbus"}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		previous := State{slot: encodingSlot - 1, floor: 500, floorCount: 1}
		for otherSources := range model.SourceSet(2 + random.IntN(3)) {
			var sites []model.NodeID
			rangeSize := []int{400, 800, 1500, 9000}[random.IntN(4)]
			first, permille := random.IntN(model.MaxControllers-rangeSize), random.IntN(min(1000, 1_500_000/rangeSize)/(1+rangeSize/9000*16))
			for site := range rangeSize {
				if random.IntN(1000) < permille {
					sites = append(sites, model.NodeID(first+site))
				}
			}
			step := bounds.Step{Kilowatts: 500, Sources: cluster.FindSource("modbus") | otherSources*cluster.FindSource("a"), Last: Forever}
			previous.base = previous.base.Join(bounds.NewSiteTable(bounds.NewBound(step), sites...))
		}
		if !previous.fitsWhenRounded(&cluster, 0) {
			continue
		}
		fittingCount++
		base := Base{Slot: previous.slot, Value: model.Value{Output: previous.encode()}, HasOtherEpoch: true, Cluster: &cluster}
		setpoint, output := Decide(&next, encodingSlot, base, Offer{}, &Evidence{MarkedSlot: previous.slot})
		state := DecodeState(encodingSlot, model.Value{Proposal: setpoint, Output: output})
		expected := previous.base.MapBounds(func(bound bounds.Bound) bounds.Bound { return bound.ConvertSources(&cluster, &next) })
		if actual := state.getAllBounds(); !actual.Equal(expected) {
			t.Errorf("seed=%d: %d sites have a bound, expected the %d holders", seed, countSites(&next, actual), countSites(&next, expected))
		}
	}
	if fittingCount < 100 {
		t.Errorf("fittingCount=%d, expected at least 100 states within the limits", fittingCount)
	}
}
