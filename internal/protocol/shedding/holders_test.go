package shedding

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestHoldersCoverEveryRegistrationInAnyOrderOfMerges(t *testing.T) {
	drawHolder := rapid.Custom(func(t *rapid.T) Holders {
		requests, site := rapid.SliceOfN(rapid.Custom(drawRequest), 1, 2).Draw(t, "requests"), rapid.IntRange(0, 39).Draw(t, "holder")
		for index := range requests {
			requests[index].Site = model.NodeID(site)
		}
		return NewHolder(requests, rapid.Bool().Draw(t, "hasWriteQuorum"))
	})
	rapid.Check(t, func(t *rapid.T) {
		leafCount := rapid.IntRange(1, 80).Draw(t, "leafCount")
		leaves := rapid.SliceOfN(drawHolder, leafCount, leafCount).Draw(t, "leaves")
		var expected Holders
		for _, leaf := range leaves {
			expected.merge(leaf)
		}
		pool := rapid.Permutation(slices.Concat(leaves, leaves[:1])).Draw(t, "order")
		for ; len(pool) > 1; pool = pool[1:] {
			offer, _, _ := ParseOffer((&Offer{holders: pool[0]}).Append(nil, testSlot), testSlot, 40)
			census, _, _ := ParseCensus((&Census{limit: 1, holders: offer.holders}).Append(nil, testSlot), testSlot, 40)
			pool[rapid.IntRange(1, len(pool)-1).Draw(t, "receiver")].merge(census.holders)
		}
		if !slices.Equal(appendHolders(nil, testSlot, &pool[0]), appendHolders(nil, testSlot, &expected)) || slices.ContainsFunc(leaves, expected.merge) {
			t.Fatalf("merged=%+v, expected %+v, which no leaf changes", pool[0], expected)
		}
	})
}

func TestStateOfAnEarlierFormatTakesEverySiteForAHolder(t *testing.T) {
	// A standing setpoint confirms the floor.
	value := model.Value{Proposal: model.Proposal{Kilowatts: 900, Present: true}, Output: model.OutputState{Present: true, Kilowatts: 900, Encoded: "\x07"}}
	_, output := Decide(newTestCluster(1), testSlot, Base{Slot: testSlot - 1, Value: value}, Offer{}, &Evidence{})
	state := DecodeState(testSlot, model.Value{Output: output})
	testutil.RequireEqual(t, "floor", state.floor, 900)
	testutil.RequireEqual(t, "blockers", state.listBlockers(&Evidence{CertifiedCensus: CertifiedCensus{Unstated: []model.NodeID{7}}}), []model.NodeID{7})
}

func TestStateWithLostSuccessorsTakesEverySiteForAHolder(t *testing.T) {
	state := State{slot: testSlot, output: 900, floor: 900, confirmationCount: 1, holders: Holders{sites: []model.NodeID{1}}}
	base := Base{Slot: testSlot, Value: model.Value{Output: state.encode()}}
	for _, output := range []model.OutputState{ProtectLaterHolds(base), RecoverState(base, testSlot+1, 900)} {
		testutil.RequireEqual(t, "holders", DecodeState(testSlot+1, model.Value{Output: output}).holders, Holders{omitsSites: true})
	}
}

func TestFallUsesTheRegistrationsSinceItsCensus(t *testing.T) {
	buildHolder := func(kilowatts uint32) Holders {
		return NewHolder([]Request{{Site: 7, Kilowatts: kilowatts, First: testSlot - 20, Last: Forever}}, false)
	}
	for name, test := range map[string]struct {
		offered, stated Holders
		expected        uint32
	}{
		"none":    {expected: 300},
		"lower":   {offered: buildHolder(100), expected: 300},
		"offer":   {offered: buildHolder(800), expected: 800},
		"census":  {stated: buildHolder(800), expected: 800},
		"omitted": {offered: Holders{omitsUnstored: true}, expected: 900},
	} {
		state := State{slot: testSlot - 1, output: 900, floor: 900, confirmationCount: 1, holders: buildHolder(300)}
		evidence := Evidence{DueSlot: testSlot, CertifiedCensus: CertifiedCensus{
			Anchor: testSlot - 2, AnchorFloor: 900, Census: Census{limit: 1, holders: test.stated}, Unstated: []model.NodeID{7}, Bounded: []model.NodeID{7},
		}}
		_, output := Decide(newTestCluster(1), testSlot, Base{Slot: state.slot, Value: model.Value{Output: state.encode()}}, Offer{holders: test.offered}, &evidence)
		testutil.RequireEqual(t, "floor with registration "+name, DecodeState(testSlot, model.Value{Output: output}).floor, test.expected)
	}
}

func TestDisplacedRequestRaisesTheListedBoundAtAnyAge(t *testing.T) {
	for _, age := range []model.Slot{1, 5, 30} {
		state := State{slot: testSlot, holders: NewHolder([]Request{{Site: 7, Kilowatts: 300, First: testSlot - 20, Last: testSlot + 9}}, false)}
		state.registerDisplacedRequests([]Request{{Site: 7, Kilowatts: 800, First: testSlot - age, Last: testSlot + 5}}, 2)
		testutil.RequireEqual(t, "bound", state.holders.unstored[0].Bound, HoldBound{800, testSlot + 9})
	}
}

func TestFallWaitsBeyondMaxBoundedWrites(t *testing.T) {
	for writeCount, expected := range map[model.NodeID]uint32{maxBoundedWrites: 300, maxBoundedWrites + 1: 900} {
		state := State{slot: testSlot - 1, output: 900, floor: 900, confirmationCount: 1}
		for site := range writeCount {
			state.registerHolders(NewHolder([]Request{{Site: site, Kilowatts: 300, First: testSlot - 20, Last: Forever}}, false))
		}
		evidence := Evidence{DueSlot: testSlot, CertifiedCensus: CertifiedCensus{
			Anchor: testSlot - 2, AnchorFloor: 900, Census: Census{limit: 1}, Unstated: []model.NodeID{0}, Bounded: []model.NodeID{0},
		}}
		_, output := Decide(newTestCluster(1), testSlot, Base{Slot: state.slot, Value: model.Value{Output: state.encode()}}, Offer{}, &evidence)
		testutil.RequireEqual(t, "floor", DecodeState(testSlot, model.Value{Output: output}).floor, expected)
	}
}
