package shedding

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Site 2 raises in every slot, and the lowerings of site 1 have an anchor that is three slots old.
func TestLoweringEndsOnlyTheRaisesUpToItsAnchor(t *testing.T) {
	const raiseIndex, anchorAge = 5, 3
	cluster, base := new(model.NewCluster(3, 1, 1)), Base{}
	var actual []uint32
	for index := range model.Slot(12) {
		var offer Offer
		slot := encodingSlot + index
		offer.AddRaise(2, bounds.Bound{Kilowatts: 100, Last: slot + 100}, slot-1, 0)
		if index == raiseIndex {
			offer.AddRaise(1, bounds.Bound{Kilowatts: 800, Last: Forever}, slot-1, 0)
		}
		offer.lowerings = lowerings{anchor: slot - anchorAge, table: newCorrection(1, bounds.Bound{})}
		base.Value.Proposal, base.Value.Output = Decide(cluster, slot, base, offer, &Evidence{})
		base.Slot = slot
		actual = append(actual, new(DecodeState(slot, base.Value)).GetBound(1).Kilowatts)
	}
	testutil.RequireEqual(t, "bound kW", actual[raiseIndex:], []uint32{800, 800, 800, 0, 0, 0, 0})
}

// A relay that has missed a release merges the raise of site 2, from before it, with the later one of site 1.
func TestTimedHoldKeepsItsExpiryBesideAReleasedRaise(t *testing.T) {
	const slot = encodingSlot + 1
	cluster, released := new(model.NewCluster(3, 1, 1)), State{slot: encodingSlot, releaseSlot: encodingSlot}
	hold := bounds.Bound{Kilowatts: 500, Last: slot + 12}
	var offer Offer
	offer.AddRaise(1, hold, encodingSlot, 0)
	offer.AddStandingRequest(cluster, &released, slot, Request{Site: 1, Kilowatts: hold.Kilowatts, CheckedSlot: encodingSlot})
	offer.AddRaise(2, bounds.Bound{Kilowatts: 300, Last: Forever}, encodingSlot-1, 0)
	var value model.Value
	value.Proposal, value.Output = Decide(cluster, slot, Base{Slot: encodingSlot, Value: model.Value{Output: released.encode()}}, offer, &Evidence{MarkedSlot: encodingSlot})
	state := DecodeState(slot, value)
	testutil.RequireEqual(t, "bounds", []bounds.Bound{state.GetBound(1), state.GetBound(2)}, []bounds.Bound{hold, {}})
}

// Each of three heads has every third site. Two of them together exceed maxCorrectionCost, and the third joins their runs.
func TestLoweringsMergeAlikeInAnyOrder(t *testing.T) {
	cluster := new(model.NewCluster(69, 1, 1))
	encodeMerged := func(order ...model.NodeID) []byte {
		var merged Offer
		for _, first := range order {
			var sites []model.NodeID
			for site := first; site < 39; site += 3 {
				sites = append(sites, site+site/20)
			}
			merged.Merge(&Offer{lowerings: lowerings{anchor: encodingSlot - 1, table: bounds.NewSiteTable(noHolds, sites...)}}, cluster)
		}
		return merged.Append(nil, encodingSlot)
	}
	testutil.RequireEqual(t, "encoding", encodeMerged(0, 2, 1), encodeMerged(0, 1, 2))
}

// N894
func TestBlockEndsTheWaitOfAKeptFloor(t *testing.T) {
	const slot = encodingSlot + 1
	cluster := new(model.NewCluster(3, 1, 1))
	kept := State{slot: encodingSlot, floor: 800, floorCount: 1, floorKeptThrough: slot + 5}
	for _, isBlocked := range []bool{false, true} {
		state, expected := kept, uint32(800)
		if state.advanceTo(slot); isBlocked {
			state.blockSite(1)
			expected = 0
		}
		state.updateKeptFloor(cluster, &Offer{}, &Evidence{MarkedSlot: encodingSlot})
		testutil.RequireEqual(t, "floor", state.floor, expected)
	}
}
