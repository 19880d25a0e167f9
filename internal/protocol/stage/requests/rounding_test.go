package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
)

// idleSiteID is no multiple of 10.
const idleSiteID model.NodeID = 995

// proposeAtEveryTenthSite raises 100 scattered sites of 1,000.
func (g *grid) proposeAtEveryTenthSite(kilowatts uint32) {
	for id := 0; id < len(g.controllers); id += 10 {
		g.proposeLoad(model.NodeID(id), kilowatts, shedding.MaxStandingSlots)
	}
}

// restartIdleSites restarts siteCount sites, the highest of which is idleSiteID, with the restart floor floor.
// Their horizon reads complete at the end of lastDecidableSlot.
func (g *grid) restartIdleSites(siteCount model.NodeID, lastDecidableSlot, floor model.Slot) {
	for id := idleSiteID; id > idleSiteID-10*siteCount; id -= 10 {
		g.controllers[id].Registry = requests.NewRegistry(requests.Config{
			Cluster: g.cluster, ID: id,
			FindAnchor:       func(slot model.Slot) requests.Anchor { return g.anchors[slot] },
			IsAfterStart:     func(slot model.Slot) bool { return g.slot > lastDecidableSlot && slot > floor },
			FetchStartAnchor: func() requests.Anchor { return g.anchors[lastDecidableSlot] },
		})
	}
}

// runRiseAfterStart raises 100 sites to 600 kW once siteCount others have acknowledged slotCount slots, all below their restart guards' floors.
// The 100 sites then lower their proposals to 300 kW.
func (g *grid) runRiseAfterStart(siteCount model.NodeID, slotCount int) *grid {
	g.t.Helper()
	g.restartIdleSites(siteCount, g.slot+3, g.slot+3)
	g.runSlots(slotCount)
	g.proposeAtEveryTenthSite(600)
	// The first slot after an outage is suspended.
	if g.findMarked().Slot == 0 {
		g.runSlots(1)
	}
	g.requireOutput(12, 600)
	g.proposeAtEveryTenthSite(300)
	return g
}

func TestStartingSiteInheritsNothingFromARaiseOfAllSites(t *testing.T) {
	newGrid(t, 1000, model.Policy{}).runRiseAfterStart(1, 2).requireFall(300)
}

func TestRestartedSiteInheritsNoRaiseThatFollowsItsHorizonRead(t *testing.T) {
	for _, siteCount := range []model.NodeID{1, 40} {
		g := newGrid(t, 1000, model.Policy{})
		g.restartIdleSites(siteCount, g.slot-1, g.slot+3)
		g.requireRiseAndFall()
	}
}

func TestOfferExcludesAStartingSiteFromARaiseOfAllSites(t *testing.T) {
	g := newGrid(t, 1000, model.Policy{})
	g.restartIdleSites(16, g.slot+1, g.slot+3)
	g.requireRiseAndFall()
}

func TestStartingSiteGetsItsOwnRaiseInTheFirstSlot(t *testing.T) {
	g := newGrid(t, 1000, model.Policy{})
	g.restartIdleSites(1, g.slot+1, g.slot+3)
	g.proposeAtEveryTenthSite(600)
	g.proposeLoad(idleSiteID, 600, shedding.MaxStandingSlots)
	g.runSlots(1)
	if progress := g.controllers[idleSiteID].GetWriteProgress(operator); progress.ProtectedID == 0 {
		t.Errorf("progress=%+v, expected a protected write", progress)
	}
}

func (g *grid) requireRiseAndFall() {
	g.t.Helper()
	g.proposeAtEveryTenthSite(600)
	g.requireOutput(12, 600)
	g.proposeAtEveryTenthSite(300)
	g.requireFall(300)
}

// A census names only 16 of the 40 restarted sites.
func TestRestartedSiteInheritsNoRaiseAboveItsRestartFloor(t *testing.T) {
	newGrid(t, 1000, model.Policy{}).runRiseAfterStart(40, 4).requireFall(300)
}

// Rounding removes the hold from the base, because the new raise list covers it.
func TestConfirmedHoldSurvivesARaiseAboveTheRestartFloor(t *testing.T) {
	for _, observedSlotCount := range []int{0, 2} {
		g := newGrid(t, 1000, model.Policy{})
		g.proposeLoad(idleSiteID, 450, shedding.MaxStandingSlots)
		g.runSlots(4)
		g.restartIdleSites(40, g.slot-1, g.slot+model.Slot(observedSlotCount)-1)
		g.runSlots(observedSlotCount)
		g.proposeAtEveryTenthSite(600)
		g.requireOutput(12, 600)
		g.proposeAtEveryTenthSite(300)
		if g.runSlots(30); g.getOutput() < 450 {
			t.Errorf("observedSlotCount=%d: output=%d, expected at least 450", observedSlotCount, g.getOutput())
		}
	}
}

// The state of a resume omits the bounds up to the output, and the next slot restores them.
func TestConfirmedHoldSurvivesAConvertedStateAtTheRestartFloor(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 450, shedding.MaxStandingSlots)
	g.runSlots(4)
	state := shedding.DecodeState(g.base.Slot, g.base.Value)
	g.base.Value.Output = shedding.ConvertState(g.base.Slot, g.base.Value.Proposal, state.GetSummary())
	g.restartController(1)
	g.anchors[g.base.Slot] = requests.Anchor{Slot: g.base.Slot, Value: g.base.Value, Cluster: g.cluster}
	g.controllers[1].ObserveValue(g.anchors[g.base.Slot])
	g.requireOutput(30, 450)
}

func TestSiteThatRestartsAfterAMassRaiseInheritsOnlyItsOwnHold(t *testing.T) {
	for hasHold, expected := range map[bool]uint32{false: 300, true: 600} {
		g := newGrid(t, 1000, model.Policy{})
		if g.proposeAtEveryTenthSite(600); hasHold {
			g.proposeLoad(idleSiteID, 600, shedding.MaxStandingSlots)
		}
		g.collectOffers()
		anchor := g.decideValue(0)
		g.controllers[idleSiteID].ObserveValue(anchor)
		if progress := g.controllers[idleSiteID].GetWriteProgress(operator); hasHold && progress.ConfirmedID == 0 {
			t.Fatalf("progress=%+v, expected a confirmed write", progress)
		}
		g.restartIdleSites(1, g.slot, g.slot)
		g.certifyAnchor(anchor, g.listLearners())
		g.slot++
		g.proposeAtEveryTenthSite(300)
		g.runSlots(10)
		g.requireOutput(12, expected)
	}
}

func TestChangeOfAllHoldersRaisesNoOtherSite(t *testing.T) {
	const maxDeltaBytes = 32
	g := newGrid(t, 1000, model.Policy{})
	g.proposeAtEveryTenthSite(600)
	g.runSlots(30)
	for _, kilowatts := range []uint32{900, 300} {
		g.proposeAtEveryTenthSite(kilowatts)
		for range 4 {
			reference := wire.StateReference{Slot: g.base.Slot, Value: g.base.Value}
			g.runSlots(1)
			state := shedding.DecodeState(g.base.Slot, g.base.Value)
			deltaBytes := new(wire.StateEncoder).CountBytes(reference, g.base.Value.Output.Encoded)
			if bound := state.GetBound(idleSiteID); bound.Kilowatts != 0 || deltaBytes > maxDeltaBytes {
				t.Fatalf("kilowatts=%d: bound=%+v deltaBytes=%d, expected no bound and at most %d", kilowatts, bound, deltaBytes, maxDeltaBytes)
			}
		}
		g.requireOutput(1, kilowatts)
	}
}

func TestLateOffersDoNotDivideTheCoordinatorsWhenAllHoldersRaise(t *testing.T) {
	var values [2]model.Value
	for index := range values {
		g := newGrid(t, 1000, model.Policy{})
		g.proposeAtEveryTenthSite(600)
		g.runSlots(30)
		g.proposeAtEveryTenthSite(900)
		g.controllers[500].losesOffers = index == 1
		g.runSlots(1)
		values[index] = g.base.Value
	}
	if values[0] != values[1] {
		t.Errorf("state=%x without one offer, expected %x", values[1].Output.Encoded, values[0].Output.Encoded)
	}
}

func TestStartingClusterRaisesAllSitesOnlyOnceACertificateNamesTheLateOnes(t *testing.T) {
	for _, siteCount := range []model.NodeID{1, 40} {
		g := newGrid(t, 1000, model.Policy{})
		g.slot += 2 * shedding.MaxCensusAge
		g.restartCluster()
		g.runRiseAfterStart(siteCount, 0).requireFall(300)
	}
}
