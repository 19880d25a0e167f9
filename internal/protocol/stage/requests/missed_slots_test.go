package requests_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/requests"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// runCommand submits command at site 0, and runs until even a partial release is complete.
func (g *grid) runCommand(command model.Command) {
	g.submitCommand(0, command)
	g.runSlots(3)
}

func TestReleaseBetweenTwoPartialReleasesEndsTheWriteOfASiteThatMissedIt(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.submitCommand(0, releaseAbsentCommand)
	g.runSlots(1)
	g.controllers[1].isCutOff = true
	g.proposeLoad(1, 900, 1000)
	g.runSlots(2)
	g.runCommand(releaseCommand)
	g.runCommand(releaseAbsentCommand)
	g.controllers[1].isCutOff = false
	g.requireOutput(12, 0)
	testutil.RequireEqual(t, "write", g.describeWrite(1, operator), "discarded")
}

func TestPartialReleaseAfterAFailedOneEndsARewrittenHold(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 900, 1000)
	g.runSlots(3)
	g.isDisarmed = true
	g.submitCommand(0, releaseAbsentCommand)
	g.runSlots(int(shedding.GetPartialReleaseSlots(1)) + 2)
	g.isDisarmed = false
	g.runSlots(3)
	g.proposeLoad(1, 900, 1000)
	g.requireOutput(2, 900)
	g.controllers[1].isCutOff = true
	g.runCommand(releaseAbsentCommand)
	g.controllers[1].isCutOff = false
	g.requireOutput(12, 0)
}

func TestWriteOfAnotherSourceDoesNotReviveAPartiallyReleasedHold(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.proposeLoad(1, 900, 1000)
	g.runSlots(3)
	g.submitCommand(0, releaseAbsentCommand)
	// Site 1 states its holds for the release, but the certificate counts it out.
	g.isLost = func() bool { return true }
	g.runSlots(1)
	g.isLost = func() bool { return false }
	g.deliverCertificate(g.base.Slot, []model.NodeID{1}, 0, 2, 3, 4)
	g.controllers[1].isDeaf = true
	g.requireOutput(1, 0)
	g.writeRegister(1, 100)
	g.runSlots(2)
	g.controllers[1].isDeaf = false
	testutil.RequireEqual(t, "highest output kW", g.getHighestOutput(12), 100)
}

func TestOwnCertificateDoesNotConfirmALoweringThatTheCoordinatorsCountedOut(t *testing.T) {
	g := newGrid(t, 5, model.Policy{})
	g.proposeLoad(1, 900, 1000)
	g.proposeLoad(2, 900, 1000)
	g.runSlots(6)
	g.proposeLoad(1, 0, 1000)
	g.proposeLoad(2, 0, 1000)
	g.controllers[1].losesOffers = true
	g.isLost = func() bool { return true }
	g.runSlots(1)
	g.deliverCertificate(g.base.Slot, nil, 1)
	g.deliverCertificate(g.base.Slot, []model.NodeID{1}, 0, 2, 3, 4)
	for g.slot%5 == 1 {
		g.slot++
	}
	g.requireOutput(1, 900)
	testutil.RequireEqual(t, "write of the counted site", g.describeWrite(2, operator), "confirmed")
	testutil.RequireEqual(t, "write of the other site", g.describeWrite(1, operator), "protected")
}

// deliverCertificate gives receivers a certificate of slot that counts out excluded.
func (g *grid) deliverCertificate(slot model.Slot, excluded []model.NodeID, receivers ...model.NodeID) {
	anchor := g.anchors[slot]
	var merged shedding.Census
	for id := range model.NodeID(len(g.controllers)) {
		if !slices.Contains(excluded, id) {
			merged.Merge(new(g.controllers[id].GetCensus(anchor, model.Actuation{})))
		}
	}
	census := g.controllers[receivers[0]].CertifyCensus(anchor, merged, excluded)
	for _, id := range receivers {
		g.controllers[id].ObserveCertificate(requests.Certificate{Anchor: slot, Toggles: anchor.Roster.Unlisted.Toggle(excluded), Census: census})
	}
}

func TestShorterHoldAfterARestartIsConfirmedOnlyOnceTheInheritedOneHasEnded(t *testing.T) {
	g := newGridWithZeroProposer(t, model.Policy{})
	g.actionDelay = 3
	g.proposeLoad(1, 900, shedding.MaxStandingSlots)
	g.runSlots(8)
	g.restartController(1)
	g.runSlots(2 * shedding.MaxCensusAge)
	g.proposeLoad(1, 900, 20)
	for range 10 {
		if g.runSlots(1); g.describeWrite(1, operator) == "confirmed" {
			break
		}
	}
	testutil.RequireEqual(t, "write", g.describeWrite(1, operator), "confirmed")
	state := shedding.DecodeState(g.base.Slot, g.base.Value)
	if bound := state.GetBound(1); bound.Last >= g.slot+20 {
		t.Errorf("bound=%v at the confirmation in slot=%d, expected an expiry within 20 slots", bound, g.slot)
	}
}

func TestCommandDoesNotConfirmAWriteThatItEndsBeforeAnyEffect(t *testing.T) {
	for _, command := range []model.Command{{Kind: model.CommandBlock, Target: 1}, releaseCommand} {
		g := newGridWithZeroProposer(t, model.Policy{})
		g.controllers[1].isCutOff = true
		g.proposeLoad(1, 900, 1000)
		g.runCommand(command)
		g.controllers[1].isCutOff = false
		g.requireOutput(4, 0)
		testutil.RequireEqual(t, "write", g.describeWrite(1, operator), "discarded")
	}
}

func TestReleaseEndsAProposalThatHasWaitedSinceBeforeIt(t *testing.T) {
	request := model.ProposalRequest{Source: operator, Kilowatts: 900, SlotCount: 1000, Delay: 3 * model.SlotDuration}
	g := newGridWithZeroProposer(t, model.Policy{})
	g.controllers[1].isDeaf = true
	g.runCommand(releaseCommand)
	g.requireNoError(g.setRequest(1, request))
	if err := g.setRequest(2, request); !errors.Is(err, model.ErrUndeliverable) {
		t.Fatalf("site that knows the release: err=%v, expected ErrUndeliverable", err)
	}
	g.requireOutput(2, 0)
	g.controllers[1].isDeaf = false
	g.requireOutput(8, 0)
	testutil.RequireEqual(t, "write", g.describeWrite(1, operator), "discarded")
	g.requireNoError(g.setRequest(1, request))
	g.requireOutput(2, 900)
}
