package campaign

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// generateHolderScenario aims all faults at a group: a proposing site, and three other controllers. Most of
// its clusters tolerate the absence of the whole group, so the output can fall meanwhile.
func generateHolderScenario(seed int64, maxControllers int) *scenario.Scenario {
	generated := scenario.New(0, 0, SlotsPerRun)
	generated.Name, generated.Seed = fmt.Sprintf("holders-%d", seed), seed
	random := generated.NewRandom(scenario.StreamCampaign)
	size := min(maxControllers, drawChoice(random, drawBetween(random, model.MinControllers, 10), 11, drawBetween(random, 11, 16)))
	generated.Controllers, generated.MaxFaults, generated.Zones = size, min(4, max(1, (size-3)/2)), drawBetween(random, 1, min(size, 5))
	generated.Simulator.FsyncMs, generated.Simulator.RecoverySlots = drawChoice(random, 1, 4.0), recoverySlots
	generateHolds(random, generated)

	site := drawChoice(random, generated.NewProposalSource().ListProposals(0, nil)...).Proposer
	others := slices.DeleteFunc(random.Perm(size), func(id int) bool { return id == int(site) })
	group := append([]int{int(site)}, drawMembers(random, others, 3)...)
	if random.IntN(3) == 0 {
		addGroupChange(random, generated, group)
	}
	generator := &groupFaultGenerator{newFaultGenerator(random, generated), group}
	generator.damagedDiskIDs = drawMembers(random, group, len(generator.damagedDiskIDs))
	nextSlot := 0
	for _, slot := range listWriteSlots(generated, site) {
		if slot >= nextSlot && random.IntN(4) > 0 {
			generator.addWriteFaults(slot)
			nextSlot = slot + drawBetween(random, 24, 64)
		}
	}
	generator.addLastingAbsence()
	addHoldSettings(generated)
	addZoneDelay(generated)
	addNoise(generated)
	return generated
}

// generateHolds lets barely more sites hold than a setpoint needs. They seldom repeat a write, which would hide its loss.
func generateHolds(random *rand.Rand, generated *scenario.Scenario) {
	proposals := &generated.Proposals
	generated.Policy.ConfirmationCount = drawChoice(random, 1, 1, 2, 3)
	proposals.PerSlot = max(generated.Policy.ConfirmationCount, drawChoice(random, 2, 2, 3))
	proposals.GapSlots, proposals.ActiveSlots = drawBetween(random, 8, 48), drawBetween(random, 24, 80)
	proposals.SlotCount, proposals.HoldsUntilLowered = 24*3600*1000/slotMs, random.IntN(2) == 0
	if random.IntN(4) == 0 {
		proposals.Pattern, proposals.StageCount, proposals.MeanHoldSlots = scenario.PatternStages, 3, 60
		return
	}
	proposals.Pattern, proposals.Trend = scenario.PatternEmergency, drawChoice(random, scenario.TrendDistinct, scenario.TrendDistinct, scenario.TrendFalling)
	proposals.StaggerSlots, proposals.RepeatSlots = drawChoice(random, 0, drawBetween(random, 1, 60)), drawChoice(random, 0, 0, drawBetween(random, 1, 60))
	if proposals.HoldsUntilLowered {
		proposals.SlotCount = drawChoice(random, proposals.SlotCount, drawBetween(random, 2, 40))
	}
}

// addGroupChange removes peers in group, or changes the zones.
func addGroupChange(random *rand.Rand, generated *scenario.Scenario, group []int) {
	change := scenario.Change{AtSlot: random.IntN(lastFaultSlot)}
	if random.IntN(3) == 0 {
		change.Zones = new(drawBetween(random, 1, generated.Controllers))
	} else {
		change.Removed = &scenario.Target{IDs: drawMembers(random, group[1:], drawBetween(random, 1, 3))}
	}
	if generated.Changes = []scenario.Change{change}; !areChangesFeasible(generated) {
		generated.Changes = nil
	}
}

// drawMembers returns up to count of ids, in random order.
func drawMembers(random *rand.Rand, ids []int, count int) (members []int) {
	for _, index := range random.Perm(len(ids))[:min(count, len(ids))] {
		members = append(members, ids[index])
	}
	return members
}

// listWriteSlots returns the slots up to lastFaultSlot for which site changes or withdraws its proposal.
func listWriteSlots(generated *scenario.Scenario, site model.NodeID) (slots []int) {
	source := generated.NewProposalSource()
	var previous model.Proposal
	for slot := range lastFaultSlot {
		proposals, current := source.ListProposals(slot, nil), previous
		if index := slices.IndexFunc(proposals, func(proposal model.Proposal) bool { return proposal.Proposer == site }); index >= 0 {
			current = proposals[index]
		} else if generated.Proposals.IsStanding() {
			current = model.Proposal{}
		}
		if slot > 0 && current != previous {
			slots = append(slots, slot)
		}
		previous = current
	}
	return slots
}

type groupFaultGenerator struct {
	*faultGenerator
	// group holds the site and then its peers.
	group []int
}

// addWriteFaults lets peers miss the write for writeSlot, and lets them return about when members that have it fail.
func (g *groupFaultGenerator) addWriteFaults(writeSlot int) {
	random := g.random
	crashSlot := writeSlot - 1 + random.IntN(drawChoice(random, 4, 8, 8, 24))
	peers, staleCount := drawMembers(random, g.group[1:], len(g.group)), drawChoice(random, 0, 1, 1, 1, 1, 2)
	for _, id := range peers[:staleCount] {
		action := drawChoice(random, scenario.ActionIsolate, scenario.ActionIsolate, scenario.ActionKill, scenario.ActionKill, scenario.ActionPause, scenario.ActionSlowDisk)
		g.addMemberFault(action, "", id, writeSlot-drawBetween(random, 2, 12), crashSlot+random.IntN(6))
	}
	holders := drawMembers(random, append(peers[staleCount:], g.group[0]), drawChoice(random, len(g.group), len(g.group), drawBetween(random, 1, 3)))
	// The first to return is likely to have lost the write.
	disks := []scenario.Disk{drawChoice(random, scenario.DiskOld, scenario.DiskOld, scenario.DiskEmpty, ""), drawChoice(random, "", "", "", scenario.DiskEmpty), "", ""}
	spreadSlots, returnSlot := drawChoice(random, 1, 1, 1, 8), crashSlot+random.IntN(8)
	for index, id := range holders {
		action, disk := scenario.ActionKill, disks[index]
		if disk == "" || !slices.Contains(g.damagedDiskIDs, id) {
			action, disk = drawChoice(random, scenario.ActionKill, scenario.ActionPowerLoss, scenario.ActionTornWrite, scenario.ActionShutdown, scenario.ActionIsolate), ""
		}
		g.addMemberFault(action, disk, id, crashSlot+random.IntN(spreadSlots), returnSlot)
		returnSlot += drawChoice(random, random.IntN(12), drawBetween(random, 12, 24))
	}
	if random.IntN(5) == 0 {
		slot := crashSlot + random.IntN(drawChoice(random, 1, 24))
		for id := range g.scenario.Controllers {
			g.addMemberFault(scenario.ActionPowerLoss, "", id, slot, slot+random.IntN(12))
		}
	}
	if random.IntN(3) == 0 {
		slot := writeSlot + drawChoice(random, -random.IntN(24), drawBetween(random, -4, 2), random.IntN(40))
		release := scenario.Fault{AtSlot: min(max(0, slot), lastFaultSlot), Action: scenario.ActionRelease}
		g.drawCommand(&release)
		g.scenario.Faults = append(g.scenario.Faults, release)
	}
}

func (g *groupFaultGenerator) addMemberFault(action scenario.Action, disk scenario.Disk, id, startSlot, endSlot int) {
	startSlot = min(max(0, startSlot), lastFaultSlot)
	durationMs := max(0, min(endSlot, faultSlots-4)-startSlot)*slotMs + drawBetween(g.random, 1, slotMs)
	fault := scenario.Fault{AtSlot: startSlot, OffsetMs: scenario.Drawable[float64]{Random: true}, Action: action, DurationMs: new(float64(durationMs))}
	g.drawParameters(&fault)
	fault.Target, fault.Disk = &scenario.Target{IDs: []int{id}}, disk
	g.scenario.Faults = append(g.scenario.Faults, fault)
}

// addLastingAbsence keeps fewer than max_faults members down in a third of the runs. They
// return with the end of the faults only if the run has a change, which can need them.
func (g *groupFaultGenerator) addLastingAbsence() {
	if len(g.damagedDiskIDs) < 2 || g.random.IntN(3) > 0 {
		return
	}
	fault := scenario.Fault{AtSlot: g.random.IntN(lastFaultSlot), Action: scenario.ActionKill, Target: g.drawSubset(g.damagedDiskIDs[1:])}
	if len(g.scenario.Changes) > 0 {
		fault.DurationMs = new(float64((faultSlots - 1 - fault.AtSlot) * slotMs))
		g.scenario.Slots += slotsPerChange
	}
	g.scenario.Faults = append(g.scenario.Faults, fault)
}
