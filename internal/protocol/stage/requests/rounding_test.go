package requests_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// idleSiteID is no multiple of 10.
const idleSiteID model.NodeID = 995

// proposeAtEveryTenthSite raises more sites of 1,000 than a raise list names.
func (g *grid) proposeAtEveryTenthSite(kilowatts uint32) {
	for id := 0; id < len(g.controllers); id += 10 {
		g.proposeLoad(model.NodeID(id), kilowatts, shedding.MaxStandingSlots)
	}
}

// runRiseAfterStart raises 100 sites to 600 kW once siteCount others have acknowledged slotCount slots, all below their restart guards' floors.
// The 100 sites then lower their proposals to 300 kW.
func (g *grid) runRiseAfterStart(siteCount model.NodeID, slotCount int) *grid {
	g.t.Helper()
	floor := g.slot + 3
	for id := idleSiteID; id > idleSiteID-10*siteCount; id -= 10 {
		g.controllers[id].Registry = requests.NewRegistry(requests.Config{
			Cluster: g.cluster, ID: id,
			FindAnchor:   func(slot model.Slot) requests.Anchor { return g.anchors[slot] },
			IsAfterStart: func(slot model.Slot) bool { return slot > floor },
		})
	}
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

func TestKnownIssueSiteInheritsARaiseBeforeItsFirstCertificate(t *testing.T) {
	g := newGrid(t, 1000, model.Policy{}).runRiseAfterStart(1, 0)
	g.runSlots(4)
	testutil.ExpectFailure(t, "N560", "output", g.getOutput(), 600, 300)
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
