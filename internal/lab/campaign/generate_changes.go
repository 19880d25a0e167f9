package campaign

import (
	"math/rand/v2"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

const (
	// changePercent of the runs change their configuration, up to maxChangeCount times and with as many rivals.
	changePercent  = 25
	maxChangeCount = 3
	// Each change lengthens the repair period by slotsPerChange, because the faults can delay all of them.
	slotsPerChange = 120
	// A change of the committee passes all its stages within changeSpanSlots, unless faults delay it.
	changeSpanSlots = 64
	// The removed controllers are switched off retirementLeadSlots before the recovery check.
	retirementLeadSlots = 20
	// maxDrawCount bounds the draws of one change. Small clusters and narrow links make many impossible.
	maxDrawCount = 20
)

// generateChanges has its own random stream, so it leaves the runs without a change as they would be without it.
func generateChanges(generated *scenario.Scenario) {
	random := generated.NewRandom(scenario.StreamCampaignChanges)
	if random.IntN(100) >= changePercent {
		return
	}
	slot := 0
	for range drawBetween(random, 1, maxChangeCount) {
		slot += random.IntN((lastFaultSlot - slot) / 2)
		if addChange(random, generated, scenario.Change{AtSlot: slot}) && random.IntN(4) == 0 {
			addChange(random, generated, scenario.Change{AtSlot: max(0, slot+drawChoice(random, -2, -1, 0, 0, 0, 1)), IsRival: true})
		}
	}
	generated.Slots += slotsPerChange * len(generated.Changes)
}

// addChange completes template with one to three edits, and reports whether it has found some that a running cluster must accept.
func addChange(random *rand.Rand, generated *scenario.Scenario, template scenario.Change) bool {
	earlier, base := generated.Changes, generated.ListClusterFiles()[generated.GetFinalFileIndex()]
	for range maxDrawCount {
		change := template
		for range drawChoice(random, 1, 1, 2, 3) {
			drawChoice(random, drawMemberEdit, drawMemberEdit, drawParameterEdit)(random, generated, &base, &change)
		}
		if generated.Changes = append(slices.Clip(earlier), change); areChangesFeasible(generated) {
			return true
		}
	}
	generated.Changes = earlier
	return false
}

func drawMemberEdit(random *rand.Rand, _ *scenario.Scenario, base *model.Cluster, change *scenario.Change) {
	memberCount := base.CountMembers()
	count := drawChoice(random, 1, drawBetween(random, 1, memberCount/2))
	acceptors := &scenario.Target{Role: model.RoleAcceptor, Count: &count}
	switch random.IntN(4) {
	case 0:
		change.AddedCount, change.StartSlot = count, new(min(max(0, change.AtSlot+drawBetween(random, -8, changeSpanSlots)), lastFaultSlot))
	case 1:
		change.Removed = drawChoice(random, &scenario.Target{Random: &count}, &scenario.Target{Zone: &scenario.Drawable[int]{Random: true}}, acceptors)
	case 2:
		change.ReplacedAcceptors = drawChoice(random, &scenario.Target{All: true}, acceptors)
	default:
		change.MaxFaults = new(drawBetween(random, min(1, base.MaxFaults), min((memberCount-1)/2, maxFaultTolerance)))
	}
}

func drawParameterEdit(random *rand.Rand, generated *scenario.Scenario, base *model.Cluster, change *scenario.Change) {
	memberCount, kilowatts := base.CountMembers(), drawBetween(random, 1, generated.Proposals.MaxKilowatts)
	target := drawChoice(random, scenario.Target{Random: new(1)}, scenario.Target{Random: new(drawBetween(random, 1, memberCount))}, scenario.Target{All: true})
	switch random.IntN(9) {
	case 0:
		// The real trunks stay, so other zones would misdescribe them.
		if change.Zones = new(drawBetween(random, 1, min(memberCount, 20))); generated.TrunkKbitPerSecond != 0 {
			change.Zones = nil
		}
	case 1:
		change.Depth = new(drawBetween(random, 1, model.MaxDepth))
	case 2:
		change.MaxExcluded = new(drawBetween(random, base.MaxFaults, memberCount-1))
	case 3:
		change.MaxSetpointKilowatts = &kilowatts
	case 4:
		change.ProposalCaps = []scenario.ProposalCap{{Target: target, Kilowatts: kilowatts}}
	case 5, 6:
		change.Links = []scenario.DeclaredLink{{Target: target, Link: drawChoice(random, drawLinkChange(random), scenario.Link{BudgetPerSlot: new(drawChoice(random, 16, 32, 64))})}}
	default:
		change.Policy = new(drawChoice(random, scenario.Policy{}, drawStrictPolicy(random, memberCount), drawStrictPolicy(random, memberCount)))
	}
}

// areChangesFeasible reports whether a cluster without faults must accept every change, and whether no real link has less budget than is declared.
func areChangesFeasible(generated *scenario.Scenario) bool {
	if generated.Validate() != nil {
		return false
	}
	profiles := generated.ListLinkProfiles()
	return hasCapacity(generated.GetCluster()) && !slices.ContainsFunc(generated.PlanChanges(), func(change scenario.PlannedChange) bool {
		cluster := &change.Cluster
		return !hasCapacity(*cluster) || countAddedAcceptors(&change) > cluster.MaxFaults ||
			slices.ContainsFunc(cluster.ListMembers(), func(id model.NodeID) bool { return cluster.GetLink(id).BudgetPerSlot > profiles[id].BudgetPerSlot })
	})
}

func countAddedAcceptors(change *scenario.PlannedChange) int {
	return len(slices.DeleteFunc(slices.Clone(change.Added), func(id model.NodeID) bool { return !slices.Contains(change.Cluster.Committee, id) }))
}

// addChangeFaults aims faults at the stages of each change, half of them at its origin or at acceptors of its new committee.
func (g *faultGenerator) addChangeFaults(actions []scenario.Action) {
	for _, change := range g.scenario.PlanChanges() {
		for range g.random.IntN(5) {
			slot := min(change.AtSlot+g.random.IntN(drawChoice(g.random, 4, 16, changeSpanSlots, changeSpanSlots)), lastFaultSlot)
			if g.random.IntN(2) == 0 {
				g.addFault(drawChoice(g.random, drawChoice(g.random, actions...), scenario.ActionKill), slot)
				continue
			}
			g.addFault(drawChoice(g.random, scenario.ActionPowerLoss, scenario.ActionPause, scenario.ActionPartition), slot)
			g.scenario.Faults[len(g.scenario.Faults)-1].Target = g.drawSubset(convertIDs(drawChoice(g.random, []model.NodeID{change.Origin}, change.Cluster.Committee)))
		}
	}
}

// addRetirements switches the removed controllers off before the recovery check.
// One of them can also fail for good before its removal, if its disk may be lost and no change needs it.
func (g *faultGenerator) addRetirements() {
	removed := convertIDs(g.files[g.scenario.GetFinalFileIndex()].Removed)
	addKill := func(slot int, ids []int) {
		g.scenario.Faults = append(g.scenario.Faults, scenario.Fault{AtSlot: slot, Action: scenario.ActionKill, Target: &scenario.Target{IDs: ids}})
	}
	mayFail := func(id int) bool {
		// Without slack, a restart while max_faults acceptors are down stops the cluster until one of them returns.
		isIndispensable := slices.ContainsFunc(g.files, func(file model.Cluster) bool {
			committee := membership.GetCommittee(&file)
			return len(committee) == 2*file.MaxFaults+1 && slices.Contains(committee, model.NodeID(id))
		})
		return !isIndispensable && slices.Contains(g.damagedDiskIDs, id) &&
			!slices.ContainsFunc(g.scenario.PlanChanges(), func(change scenario.PlannedChange) bool {
				// A change is abandoned unless the sites that it adds as acceptors run. They also count toward the max_faults acceptors that may be absent.
				isRequiredAcceptor := slices.Contains(change.Cluster.Committee, model.NodeID(id)) &&
					(slices.Contains(change.Added, model.NodeID(id)) || countAddedAcceptors(&change) >= change.Cluster.MaxFaults)
				return int(change.Origin) == id || isRequiredAcceptor
			})
	}
	if index := slices.IndexFunc(removed, mayFail); index >= 0 && g.random.IntN(2) == 0 {
		addKill(g.random.IntN(lastFaultSlot), removed[index:index+1])
	}
	if len(removed) > 0 && g.random.IntN(2) == 0 {
		addKill(g.scenario.Slots-recoverySlots-retirementLeadSlots, removed)
	}
}

func convertIDs(ids []model.NodeID) (converted []int) {
	for _, id := range ids {
		converted = append(converted, int(id))
	}
	return converted
}
