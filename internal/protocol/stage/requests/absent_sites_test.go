package requests_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestHoldSurvivesAmongManyAbsentSitesAndAChangeOfTheConfiguration(t *testing.T) {
	const size, firstAbsentID = 40, 20
	for holder := model.NodeID(firstAbsentID); holder < size; holder++ {
		g := newGrid(t, size, model.Policy{})
		g.proposeLoad(0, 0, shedding.MaxStandingSlots)
		g.writeRegister(holder, 800)
		g.requireOutput(4, 800)
		for id := firstAbsentID; id < size; id++ {
			g.controllers[id].isDown = true
		}
		g.requireOutput(10, 800)
		g.changeCluster(func(*model.Cluster) {})
		g.requireOutput(10, 800)
	}
}

func TestSiteThatMissedAnAbsentReleaseDoesNotReviveItsHold(t *testing.T) {
	for _, absentSlots := range []int{1, 10, 2 * shedding.MaxCensusAge} {
		g := newGridWithZeroProposer(t, model.Policy{})
		g.proposeLoad(1, 800, shedding.MaxStandingSlots)
		g.requireOutput(4, 800)
		g.controllers[1].isCutOff = true
		g.requireOutput(4, 800)
		g.submitCommand(2, releaseAbsentCommand)
		g.runSlots(4)
		g.requireOutput(absentSlots, 0)
		g.controllers[1].isCutOff = false
		g.requireOutput(20, 0)
	}
}

func TestDecideIgnoresAProposalAboveItsSitesCap(t *testing.T) {
	cluster := model.NewCluster(5, 1, 1)
	cluster.Policy.ProposalCaps = slices.Repeat([]uint32{299}, cluster.GetSize())
	offer := shedding.NewOffer(model.Proposal{Kilowatts: 300, Present: true})
	setpoint, _ := shedding.Decide(&cluster, firstTestSlot, shedding.Base{}, offer, &shedding.Evidence{})
	testutil.RequireEqual(t, "setpoint", setpoint, model.Proposal{})
}
