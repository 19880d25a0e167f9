package requests_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// standingZeroState encodes a state whose only field is the flag of a standing setpoint.
const standingZeroState = "\x01"

// rewriteZero makes each site whose ID is a multiple of spacing write 0 kW, as a Modbus master does, and runs one second.
// It returns the most sites that have offered in one slot.
func (g *grid) rewriteZero(spacing int) (maxOfferCount int) {
	for id := 0; id < len(g.controllers); id += spacing {
		g.writeRegister(model.NodeID(id), 0)
	}
	for range 4 {
		g.runSlots(1)
		maxOfferCount = max(maxOfferCount, g.offerCount)
	}
	return maxOfferCount
}

func TestFewSitesRepeatAnUnchangedRewriteWhateverShareWrites(t *testing.T) {
	for _, spacing := range []int{1, 3, 10} {
		g := newGrid(t, 1000, model.Policy{})
		for range 12 {
			g.rewriteZero(spacing)
		}
		expected := g.base.Value
		if offerCount := g.rewriteZero(spacing); offerCount < 5 || offerCount > 20 {
			t.Errorf("spacing=%d: %d sites offer, expected 5 to 20", spacing, offerCount)
		}
		testutil.RequireEqual(t, "value", g.base.Value, expected)
	}
}

func TestSampleOfSparesGrowsWhenMostWritersStop(t *testing.T) {
	g := newGrid(t, 1000, model.Policy{})
	g.rewriteZero(1)
	g.rewriteZero(1)
	for range 10 {
		g.rewriteZero(9)
		testutil.RequireEqual(t, "has a setpoint", g.base.Value.Present, true)
	}
	if g.offerCount < 5 || g.offerCount > 20 {
		t.Errorf("%d sites offer, expected 5 to 20", g.offerCount)
	}
	g.controllers[g.base.Value.Proposer].isDown = true
	g.runSlots(1)
	testutil.RequireEqual(t, "has a setpoint without its proposer", g.base.Value.Present, true)
}

func TestProposerOfAZeroSetpointRotates(t *testing.T) {
	const rotationSlots = 1024
	g := newGrid(t, 100, model.Policy{})
	g.rewriteZero(1)
	first := g.base.Value.Proposer
	for range rotationSlots / 4 {
		g.rewriteZero(1)
	}
	if proposal := g.base.Value.Proposal; !proposal.Present || proposal.Proposer == first {
		t.Errorf("setpoint=%+v, expected one from another site than %d, whose link would carry an offer in every slot", proposal, first)
	}
}

// newMeteredGrid returns 40 sites, of which only unmeteredIDs have unmetered links.
func newMeteredGrid(t *testing.T, confirmationCount int, unmeteredIDs ...model.NodeID) *grid {
	g := newGrid(t, 40, model.Policy{ConfirmationCount: confirmationCount})
	for id := range model.NodeID(len(g.controllers)) {
		link := g.cluster.Link
		link.IsMetered = !slices.Contains(unmeteredIDs, id)
		g.cluster.Links = append(g.cluster.Links, link)
	}
	return g
}

func TestFewMeteredWritersOfferOnlyWhatConfirmsTheSetpoint(t *testing.T) {
	for confirmationCount := 1; confirmationCount <= 3; confirmationCount++ {
		g := newMeteredGrid(t, confirmationCount)
		g.rewriteZero(8)
		testutil.RequireEqual(t, "offer count", g.rewriteZero(8), confirmationCount)
		g.controllers[g.base.Value.Proposer].isDown = true
		g.runSlots(2)
		testutil.RequireEqual(t, "has a setpoint in the second slot without its proposer", g.base.Value.Present, true)
	}
}

func TestUnmeteredSiteWinsATieAtZero(t *testing.T) {
	g := newMeteredGrid(t, 1, 8)
	g.rewriteZero(8)
	testutil.RequireEqual(t, "offer count", g.rewriteZero(8), 1)
	testutil.RequireEqual(t, "setpoint", g.base.Value.Proposal, model.Proposal{Proposer: 8, Present: true})
}

func TestMeteredHolderReplacesTheSetpointAtOnce(t *testing.T) {
	g := newMeteredGrid(t, 1)
	g.proposeLoad(1, 300, 100)
	g.proposeLoad(2, 600, 100)
	g.requireOutput(4, 600)
	g.proposeLoad(2, 0, 100)
	g.runSlots(1)
	testutil.RequireEqual(t, "setpoint", g.base.Value.Kilowatts, 300)
	g.runSlots(8)
	g.requireOutput(4, 300)
	testutil.RequireEqual(t, "proposer", g.base.Value.Proposer, 1)
}

func TestMeteredWritersThatStartInTurnFormASampleInTheNextRotation(t *testing.T) {
	g := newMeteredGrid(t, 1)
	for id := range model.NodeID(len(g.controllers)) {
		g.proposeLoad(id, 0, 2000)
		g.runSlots(2)
	}
	testutil.RequireEqual(t, "offer count", g.offerCount, 1)
	if g.runSlots(1024); g.offerCount < 5 || g.offerCount > 20 {
		t.Errorf("%d sites offer, expected 5 to 20", g.offerCount)
	}
}

func TestUnchangedRewriteWaitsOnlyForTheCurrentDecisionAndSendsNothing(t *testing.T) {
	g := newMeteredGrid(t, 1)
	g.writeRegisters(500, 1, 2)
	g.runSlots(3)
	offerCountWithoutRewrite := g.offerCount
	isConfirmed := func() bool {
		progress := g.controllers[1].GetWriteProgress(relay)
		return progress.ConfirmedID == progress.NewestID
	}
	g.writeRegister(1, 500)
	testutil.RequireEqual(t, "confirmed at once after the current decision", isConfirmed(), true)

	rewrite := model.ProposalRequest{Source: relay, Kilowatts: 500, SlotCount: 8, HoldsUntilLowered: true}
	for _, hasRelease := range []bool{false, true} {
		if hasRelease {
			g.submitCommand(2, releaseCommand)
		}
		g.requireNoError(g.controllers[1].SetProposal(rewrite, g.slot+1, g.slot+1))
		testutil.RequireEqual(t, "confirmed before the current decision", isConfirmed(), false)
		g.runSlots(1)
		testutil.RequireEqual(t, "confirmed by the current decision", isConfirmed(), !hasRelease)
		testutil.RequireEqual(t, "offer count", g.offerCount, offerCountWithoutRewrite)
	}
}
