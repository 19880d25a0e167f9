package shedding

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newGridWithZeroProposer returns 5 controllers, the last of which proposes 0 kW for 24 hours.
func newGridWithZeroProposer(t *testing.T, policy model.Policy) *testGrid {
	g := newTestGrid(t, 5, policy)
	g.proposeLoad(4, 0, MaxStandingSlots)
	return g
}

func TestHoldOutlastsItsProposerUntilItsLastSlot(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 60_000, 20)
	g.requireOutput(1, 60_000)
	testutil.RequireEqual(t, "holds", g.getStatus().Holds, []model.Hold{{Kilowatts: 60_000, Owner: 1, HasOwner: true, LastSlot: firstTestSlot + 19}})
	g.restartController(1)
	g.requireOutput(5, 60_000)
	g.proposeLoad(2, 90_000, 1)
	g.requireOutput(1, 90_000)
	g.requireOutput(13, 60_000)
	g.requireOutput(1, 0)
}

func TestOnlyTheSameSourceEndsAHoldAfterARestart(t *testing.T) {
	for name, endHold := range map[string]func(*testGrid){
		"lower value": func(g *testGrid) { g.writeRegister(1, 0) },
		"withdrawal":  func(g *testGrid) { g.proposers[1].Withdraw(getRelaySource(1), g.slot) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGridWithZeroProposer(t, model.Policy{})
			g.writeRegister(1, 60_000)
			g.requireOutput(20, 60_000)
			g.restartController(1)
			g.proposeLoad(1, 0, 5)
			g.requireNoError(g.setRequest(1, model.ProposalRequest{Source: getRelaySource(2), SlotCount: 5, HoldsUntilLowered: true}))
			g.requireNoError(g.setRequest(2, model.ProposalRequest{Source: getRelaySource(1), SlotCount: 5, HoldsUntilLowered: true}))
			g.requireOutput(10, 60_000)
			endHold(g)
			g.requireOutput(1, 0)
			testutil.RequireEqual(t, "state", g.base.Value.Output.Encoded, "")
		})
	}
}

func TestRelayDoesNotCancelAnotherSourceOfItsController(t *testing.T) {
	g := newTestGrid(t, 3, model.Policy{})
	g.proposeLoad(1, 5000, 12)
	for range 3 {
		g.writeRegister(1, 0)
		g.requireOutput(4, 5000)
	}
	g.requireOutput(1, 0)
}

func TestEndNoticeBypassesTheMaximumAndIsRepeated(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.writeRegister(1, 100)
	g.requireOutput(1, 100)
	g.proposeLoad(2, 200, 20)
	g.writeRegister(1, 0)
	g.dropsOffers[1] = true
	g.requireOutput(15, 200)
	g.dropsOffers[1] = false
	g.requireOutput(1, 200)
	g.setPaused(1, true)
	g.requireOutput(4, 200)
	g.requireOutput(1, 0)
}

func TestEndNoticeIsRepeatedIfALaterSlotDoesNotInheritIt(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.writeRegister(1, 100)
	g.requireOutput(1, 100)
	baseWithHold := g.base
	g.writeRegister(1, 0)
	g.requireOutput(1, 0)
	g.base = baseWithHold
	g.requireOutput(1, 100)
	g.requireOutput(1, 0)
}

func TestDecidedReplacementKeepsItsHoldWhenTheNoticeComesLater(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.dropsDecisions[1] = true
	g.writeRegister(1, 100)
	g.requireOutput(1, 100)
	g.writeRegister(1, 50)
	g.dropsDecisions[1] = false
	g.requireOutput(1, 100)
	g.proposeLoad(2, 200, 1)
	g.requireOutput(1, 200)
	g.setPaused(1, true)
	g.requireOutput(20, 50)
}

func TestRefusedSlotKeepsTheOutput(t *testing.T) {
	g := newTestGrid(t, 3, model.Policy{})
	testutil.RequireEqual(t, "first value", g.runSlot(), model.Value{Output: model.OutputState{Present: true}})
	g.proposeLoad(1, 900, 3)
	g.requireOutput(6, 900)
	testutil.RequireEqual(t, "value after the expiry", g.base.Value, model.Value{Output: model.OutputState{Present: true, Kilowatts: 900}})
	g.proposeLoad(1, 800, 100)
	g.requireOutput(1, 800)
	g.proposers[1].Withdraw(operator, g.slot)
	g.requireOutput(2, 800)
	testutil.RequireEqual(t, "holds after the withdrawal", g.getStatus().Holds, nil)
	g.slot += 10 * MaxStandingSlots
	g.requireOutput(1, 800)
	g.submitCommand(2, model.Command{Kind: model.CommandRelease})
	g.requireOutput(3, 0)
}

func TestStateSizes(t *testing.T) {
	for _, test := range []struct {
		request        model.ProposalRequest
		expectedLength int
	}{
		{model.ProposalRequest{Kilowatts: 60_000, SlotCount: 1}, 0},
		{model.ProposalRequest{Kilowatts: 0, SlotCount: 40, HoldsUntilLowered: true}, 0},
		{model.ProposalRequest{Kilowatts: 60_000, SlotCount: 40}, 4},
		{model.ProposalRequest{Kilowatts: 60_000, SlotCount: 40, HoldsUntilLowered: true}, 4},
		{model.ProposalRequest{Kilowatts: 60_000, SlotCount: 14_400}, 5},
		{model.ProposalRequest{Kilowatts: 60_000, SlotCount: MaxStandingSlots}, 6},
	} {
		g := newTestGrid(t, 1000, model.Policy{})
		g.requireNoError(g.setRequest(999, test.request))
		testutil.RequireEqual(t, fmt.Sprintf("length for %+v", test.request), len(g.runSlots(2).Output.Encoded), test.expectedLength)
	}
}

func TestEqualProposalsLeaveOneHold(t *testing.T) {
	g := newTestGrid(t, 30, model.Policy{})
	for count := range model.NodeID(30) {
		for id := range count + 1 {
			g.writeRegister(id, 500)
		}
		g.requireOutput(1, 500)
	}
	testutil.RequireEqual(t, "holds", g.getStatus().Holds, []model.Hold{{Kilowatts: 500, Interface: model.InterfaceModbus, HasOwner: true}})
}

// raiseRelays lets relayCount random relays of 1,000 controllers win one after another, and returns them in that order.
func raiseRelays(t testing.TB, relayCount int, seed uint64) (*testGrid, []model.NodeID) {
	g := newTestGrid(t, 1000, model.Policy{})
	var relays []model.NodeID
	isRelay := map[model.NodeID]bool{}
	for _, id := range rand.New(rand.NewPCG(seed, 0)).Perm(1000)[:relayCount] {
		relays, isRelay[model.NodeID(id)] = append(relays, model.NodeID(id)), true
	}
	for id := range model.NodeID(1000) {
		g.setPaused(id, !isRelay[id])
	}
	for index, id := range relays {
		g.writeRegister(id, getRaisedLoad(index))
		g.requireOutput(1, getRaisedLoad(index))
	}
	return g, relays
}

func getRaisedLoad(index int) uint32 { return uint32(index+1) * 10_000 }

func TestManyRelaysLeaveNoHoldAfterAllWriteZero(t *testing.T) {
	for _, relayCount := range []int{25, 60, 100} {
		for seed := range uint64(3) {
			g, relays := raiseRelays(t, relayCount, seed)
			length := len(g.runSlots(20).Output.Encoded)
			testutil.RequireEqual(t, "notices in a steady state", g.lastOffer.HasNotices(), false)
			for _, id := range relays {
				g.restartController(id)
				g.writeRegister(id, 0)
			}
			slotCount := 1 + (relayCount+maxNoticesPerOffer-1)/maxNoticesPerOffer
			testutil.RequireEqual(t, "state", g.runSlots(slotCount).Output, model.OutputState{Present: true})
			t.Logf("relays=%d seed=%d: %d bytes, cleared in %d slots", relayCount, seed, length, slotCount)
		}
	}
}

func TestMergedHoldsReturnToTheirExactValues(t *testing.T) {
	g, relays := raiseRelays(t, 100, 1)
	for index := len(relays) - 1; index > 0; index-- {
		g.writeRegister(relays[index], 0)
		if output := g.runSlots(3).Output.Kilowatts; output != getRaisedLoad(index-1) {
			t.Fatalf("%d relays left: output=%d, expected %d", index, output, getRaisedLoad(index-1))
		}
	}
}

func TestMergedHoldOfADeadControllerIsNeverTooLow(t *testing.T) {
	g, relays := raiseRelays(t, 100, 2)
	const deadIndex = 40
	g.setPaused(relays[deadIndex], true)
	for _, id := range relays {
		g.writeRegister(id, 0)
	}
	// Six levels for 100 equal increments are about 17 increments apart.
	if output := g.runSlots(8).Output.Kilowatts; output < getRaisedLoad(deadIndex) || output > getRaisedLoad(deadIndex+34) {
		t.Fatalf("output=%d, expected %d to %d", output, getRaisedLoad(deadIndex), getRaisedLoad(deadIndex+34))
	}
}

func TestHoldWithoutOwnerNeedsARelease(t *testing.T) {
	g, relays := raiseRelays(t, 150, 1)
	for range 2 {
		for _, id := range relays {
			g.writeRegister(id, 0)
		}
		g.runSlots(8)
	}
	highest := g.getStatus().Holds[0]
	if highest.HasOwner || g.base.Value.Output.Kilowatts != highest.Kilowatts || highest.Kilowatts > getRaisedLoad(75) {
		t.Fatalf("output=%d hold=%+v, expected the output at a hold without an owner, in the lower half", g.base.Value.Output.Kilowatts, highest)
	}
	g.submitCommand(relays[0], model.Command{Kind: model.CommandRelease})
	g.requireOutput(1, 0)
}

func TestUnreadableStateDoesNotRestoreLoad(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.base = Base{g.slot - 1, model.Value{Output: model.OutputState{Present: true, Kilowatts: 700, Encoded: "\xff\xff"}}}
	g.requireOutput(3, 700)
	g.submitCommand(0, model.Command{Kind: model.CommandRelease})
	g.requireOutput(1, 0)
}

func TestMergedHoldOfALoweredRequestIsCorrectedButNotEnded(t *testing.T) {
	g := newTestGrid(t, 10, model.Policy{})
	g.writeRegister(0, 1000)
	g.runSlot()
	loads := []uint32{10, 11, 100, 200, 300, 400, 500}
	for id, kilowatts := range loads {
		g.writeRegister(model.NodeID(id), kilowatts)
		g.requireOutput(1, kilowatts)
	}
	getHoldOfFirstRelay := func() uint32 {
		holds := g.getStatus().Holds
		return holds[slices.IndexFunc(holds, func(h model.Hold) bool { return h.Owner == 0 })].Kilowatts
	}
	g.requireOutput(20, 500)
	testutil.RequireEqual(t, "hold in a full table", getHoldOfFirstRelay(), 11)
	g.writeRegister(6, 0)
	g.requireOutput(2, 400)
	testutil.RequireEqual(t, "hold with a free level", getHoldOfFirstRelay(), 10)
}
