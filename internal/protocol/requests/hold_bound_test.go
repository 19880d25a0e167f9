package requests_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// runUnstoredWrites calls submitWrites while the replicas of site 0 are cut off. Then they return, and the site is cut off.
func (g *grid) runUnstoredWrites(submitWrites func()) {
	g.setCutOff(true, g.groups[0][1:]...)
	g.runSlots(4)
	submitWrites()
	g.runSlots(4)
	g.setCutOff(true, 0)
	g.setCutOff(false, g.groups[0][1:]...)
	g.runSlots(8)
}

func TestOutputFallsToTheHighestHoldThatAnAbsentSiteCanHave(t *testing.T) {
	for name, test := range map[string]struct{ confirmed, first, second, expected uint32 }{
		"raised":                 {0, 30_000, 80_000, 80_000},
		"lowered":                {0, 80_000, 30_000, 80_000},
		"above a confirmed hold": {20_000, 30_000, 30_000, 30_000},
		"below a confirmed hold": {70_000, 30_000, 30_000, 70_000},
	} {
		t.Run(name, func(t *testing.T) {
			g, outsider := newGridInEmergency(t)
			g.writeConfirmed(0, test.confirmed)
			g.runUnstoredWrites(func() {
				g.writeRegister(0, test.first)
				g.runSlots(2)
				g.writeRegister(0, test.second)
			})
			g.proposeLoad(outsider, 0, shedding.MaxStandingSlots)
			g.requireFall(test.expected)
			g.requireOutput(100, test.expected)
		})
	}
}

func TestOutputCoversRandomUnstoredWritesOfAnAbsentSite(t *testing.T) {
	for seed := range *seedCount / 8 {
		random := rand.New(rand.NewPCG(seed, 2))
		g, outsider := newGridWithOutsider(t)
		g.hasManyHolders = seed%2 == 0
		g.proposeLoad(outsider, 90_000, shedding.MaxStandingSlots)
		maxWrittenKilowatts := 10_000 * random.Uint32N(9)
		g.writeConfirmed(0, maxWrittenKilowatts)
		holds := []shedding.Request{{Kilowatts: maxWrittenKilowatts, Last: shedding.Forever}, {}}
		currentCount := 1 + random.IntN(2)
		g.setCutOff(true, g.groups[0][currentCount:]...)
		g.runSlots(4)
		for range 1 + random.IntN(5) {
			index := random.IntN(len(holds))
			request := model.ProposalRequest{
				Source: []model.Source{relay, operator}[index], Kilowatts: 10_000 * random.Uint32N(9), SlotCount: 2 + random.Int64N(40), HoldsUntilLowered: random.IntN(2) == 0,
			}
			g.requireNoError(g.setRequest(0, request))
			if holds[index] = (shedding.Request{Kilowatts: request.Kilowatts, Last: g.slot + model.Slot(request.SlotCount) - 1}); request.HoldsUntilLowered {
				holds[index].Last = shedding.Forever
			}
			maxWrittenKilowatts = max(maxWrittenKilowatts, request.Kilowatts)
			g.runSlots(1 + random.IntN(4))
		}
		g.setCutOff(true, g.groups[0][:currentCount]...)
		g.setCutOff(false, g.groups[0][currentCount:]...)
		g.proposeLoad(outsider, 0, shedding.MaxStandingSlots)
		for range 40 {
			g.runSlots(1)
			for _, hold := range holds {
				if hold.Last >= g.base.Slot && g.getOutput() < hold.Kilowatts {
					t.Fatalf("seed=%d slot=%d: output=%d, expected at least %d", seed, g.base.Slot, g.getOutput(), hold.Kilowatts)
				}
			}
		}
		if g.getOutput() > maxWrittenKilowatts {
			t.Fatalf("seed=%d: output=%d, expected at most %d", seed, g.getOutput(), maxWrittenKilowatts)
		}
	}
}

func TestKnownIssueThirdUnstoredWritePreventsAFall(t *testing.T) {
	g := newGrid(t, 16, model.Policy{})
	groups := slices.DeleteFunc(slices.Clone(g.groups), func(group []model.NodeID) bool { return slices.Min(group) != group[0] })[1:3]
	writeRegisters := func(areReplicasCutOff bool, kilowatts uint32) {
		for _, group := range groups {
			g.setCutOff(areReplicasCutOff, group[1:]...)
			g.writeRegister(group[0], kilowatts)
		}
	}
	writeRegisters(true, 90_000)
	g.runUnstoredWrites(func() { g.writeRegister(0, 80_000) })
	writeRegisters(false, 0)
	g.runSlots(40)
	testutil.ExpectFailure(t, "N104", "output", g.getOutput(), 90_000, 80_000)
}

func TestBoundOfAnUnstoredWriteExpiresWithTheHold(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	var endSlot model.Slot
	g.runUnstoredWrites(func() {
		g.proposeLoad(0, 80_000, 100)
		endSlot = g.slot + 100
	})
	g.requireOutputAfterEmergency(outsider, 80_000)
	g.requireOutput(int(endSlot-g.slot), 80_000)
	g.requireOutput(4, 0)
}

func TestBoundAllowsNoFallWithoutTwoVerifiedReplicas(t *testing.T) {
	for name, injectFault := range map[string]func(*grid){
		"absent":     func(g *grid) { g.setCutOff(true, g.groups[0][2]) },
		"unverified": func(g *grid) { g.restartControllers(g.groups[0][2:]...) },
	} {
		t.Run(name, func(t *testing.T) {
			g, outsider := newGridWithFewHolders(t)
			g.proposeLoad(outsider, 90_000, shedding.MaxStandingSlots)
			g.writeConfirmed(0, 70_000)
			g.runUnstoredWrites(func() { g.writeRegister(0, 30_000) })
			g.setCutOff(true, g.groups[0][1])
			injectFault(g)
			g.requireOutputAfterEmergency(outsider, 90_000)
		})
	}
}

func TestBoundCountsAsOneSiteAndOutlastsTheExpiryOfHolders(t *testing.T) {
	g := newGrid(t, 12, model.Policy{ConfirmationCount: 2})
	g.runUnstoredWrites(func() { g.writeRegister(0, 80_000) })
	for range 2 {
		g.proposeOnOutsiders(2, 90_000)
		g.requireOutput(8, 90_000)
		g.proposeOnOutsiders(1, 0)
		g.runSlots(12)
		g.requireOutput(8, 80_000)
		g.proposeOnOutsiders(2, 0)
		g.runSlots(12)
		g.requireOutput(100, 0)
	}
}

// The replicas are listed, and the site fails before their timeouts. Only its lower hold is active.
func TestBoundCoversAHigherHoldThatIsNoLongerOffered(t *testing.T) {
	g, outsider := newGridInEmergency(t)
	g.isLost = func() bool { return g.slotOffset > 0 }
	g.requireNoError(g.setRequest(0, model.ProposalRequest{Source: relay, Kilowatts: 80_000, SlotCount: 1, HoldsUntilLowered: true}))
	g.proposeLoad(0, 30_000, shedding.MaxStandingSlots)
	g.runSlots(2)
	g.setCutOff(true, 0)
	g.isLost = func() bool { return false }
	g.requireOutputAfterEmergency(outsider, 80_000)
}

// newGridWithLostWrite lets currentCount members store a hold of 80,000 kW of site 0. The site then loses its disk, and the others of them are cut off.
func newGridWithLostWrite(t *testing.T, currentCount int) *grid {
	g, outsider := newGridInEmergency(t)
	g.setCutOff(true, g.groups[0][currentCount:]...)
	g.writeRegister(0, 80_000)
	g.runSlots(12)
	g.setCutOff(true, g.groups[0][:currentCount]...)
	g.setCutOff(false, g.groups[0][currentCount:]...)
	g.restartWithEmptyDisk(0)
	g.requireOutputAfterEmergency(outsider, 80_000)
	return g
}

func TestUnconfirmedHoldOutlastsTheDiskOfItsSite(t *testing.T) {
	for currentCount, expected := range map[int][]model.NodeID{1: {0}, 2: nil} {
		g := newGridWithLostWrite(t, currentCount)
		g.setCutOff(false, g.groups[0]...)
		g.requireOutput(40, 80_000)
		testutil.RequireEqual(t, "absent groups", g.getStatus().AbsentGroups, expected)
		g.writeRegister(0, 0)
		g.runSlots(4)
		g.requireOutput(4, 0)
	}
}

func TestLostWriteWithoutACurrentBoundPreventsNoFall(t *testing.T) {
	for _, otherWriteCount := range []int{0, 2} {
		g := newGrid(t, 16, model.Policy{})
		others := slices.DeleteFunc(slices.Clone(g.groups[1:]), func(group []model.NodeID) bool { return slices.Min(group) != group[0] })[:otherWriteCount]
		for _, group := range others {
			g.setCutOff(true, group[2:]...)
			g.proposeLoad(group[0], 90_000, 40)
		}
		g.runUnstoredWrites(func() { g.proposeLoad(0, 5000, 40) })
		g.setCutOff(false, slices.Concat(others...)...)
		g.restartWithEmptyDisk(0)
		g.proposeOnOutsiders(12, 0)
		g.runSlots(60)
		g.requireOutput(4, 0)
		testutil.RequireEqual(t, "the state has an unstored write", g.getState().GetHolders().HasUnstoredWrite(), false)
	}
}
