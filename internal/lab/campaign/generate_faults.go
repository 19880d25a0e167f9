package campaign

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/linkmodel"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

const (
	slotMs        = 250
	maxDurationMs = 10_000
	maxReorderMs  = 5000
	// maxDriftPPM is 160 times the drift that the promises assume.
	maxDriftPPM = 16_000
	// lastFaultSlot leaves room for the longest duration and for the restart that follows a disk failure.
	lastFaultSlot = faultSlots - maxDurationMs/slotMs - 4
)

// faultGenerator keeps the faults within the assumptions of the promises. Any
// number of controllers can be down, but only two fixed sets get the faults that are bounded.
type faultGenerator struct {
	random   *rand.Rand
	scenario *scenario.Scenario
	files    []model.Cluster
	// committee holds the acceptors of all files. The following limits hold for each file.
	committee []model.NodeID
	// damagedDiskIDs, at most t, get old, empty and corrupt disks.
	damagedDiskIDs []int
	// badClockIDs, fewer than half the committee's size, get clock steps and drift above 100 ppm.
	badClockIDs []int
	// blockedIDs get the blocks. They leave enough sites to confirm a setpoint.
	blockedIDs []int
}

func newFaultGenerator(random *rand.Rand, generated *scenario.Scenario) *faultGenerator {
	generator := &faultGenerator{random: random, scenario: generated, files: generated.ListClusterFiles()}
	damagedDiskCount, badClockCount, blockedCount := generated.MaxFaults, generated.Controllers, 2
	for _, file := range generator.files {
		committee := membership.GetCommittee(&file)
		generator.committee = append(generator.committee, committee...)
		damagedDiskCount, badClockCount = min(damagedDiskCount, file.MaxFaults), min(badClockCount, (len(committee)-1)/2)
		blockedCount = min(blockedCount, file.CountMembers()-file.GetConfirmationCount())
	}
	generator.damagedDiskIDs = generator.drawIDs(damagedDiskCount)
	generator.badClockIDs = generator.drawIDs(badClockCount)
	generator.blockedIDs = generator.drawBlockedIDs(blockedCount)
	return generator
}

func generateFaults(random *rand.Rand, generated *scenario.Scenario, killsPermanently bool) {
	generator := newFaultGenerator(random, generated)
	if killsPermanently {
		generator.addPermanentKills()
	}

	// Each run uses a random subset of the actions, so that rare combinations are dense in some runs.
	actions := slices.DeleteFunc(scenario.ListActions(), func(action scenario.Action) bool {
		return action == scenario.ActionReleaseAbsent || action.RequiresFeeders() ||
			action.CopiesDisk() || action == scenario.ActionResume || action == scenario.ActionAddressChange
	})
	actions = append(actions, scenario.ActionKill, scenario.ActionKill, scenario.ActionPartition, scenario.ActionPause)
	random.Shuffle(len(actions), func(a, b int) { actions[a], actions[b] = actions[b], actions[a] })
	actions = actions[:drawBetween(random, 1, len(actions))]
	slot := 0
	for range drawBetween(random, 1, 32) {
		// Half of the faults come soon after the previous one, while its recovery runs.
		slot = drawChoice(random, random.IntN(lastFaultSlot+1), min(slot+random.IntN(12), lastFaultSlot))
		if generated.Proposals.Pattern == scenario.PatternEmergency && random.IntN(3) == 0 {
			slot = generator.drawEventSlot()
		}
		generator.addFault(drawChoice(random, actions...), slot)
	}
	if random.IntN(4) == 0 {
		generator.addCommandRace()
	}
	generator.addChangeFaults(actions)
	generator.addRetirements()
}

// drawIDs returns count controllers or, in half of the calls, up to count acceptors.
func (g *faultGenerator) drawIDs(count int) []int {
	ids := g.random.Perm(g.scenario.Controllers)
	if g.random.IntN(2) == 0 {
		ids = slices.DeleteFunc(ids, func(id int) bool { return !slices.Contains(g.committee, model.NodeID(id)) })
	}
	return ids[:min(count, len(ids))]
}

// drawEventSlot returns the slot in which an emergency starts or ends, the one before it, in which the sites write, or the one after it.
func (g *faultGenerator) drawEventSlot() int {
	proposals := &g.scenario.Proposals
	period := proposals.GapSlots + proposals.ActiveSlots
	start := proposals.GapSlots + period*g.random.IntN((lastFaultSlot-proposals.GapSlots)/period+1)
	return min(drawChoice(g.random, start, start, start+proposals.ActiveSlots)+drawChoice(g.random, -1, 0, 0, 1), lastFaultSlot)
}

// drawMagnitude returns a log-uniform whole number from low to high.
func (g *faultGenerator) drawMagnitude(low, high float64) float64 {
	return math.Round(low * math.Pow(high/low, g.random.Float64()))
}

// drawSubset returns nil if ids is empty.
func (g *faultGenerator) drawSubset(ids []int) *scenario.Target {
	if len(ids) == 0 {
		return nil
	}
	ids = slices.Clone(ids)
	g.random.Shuffle(len(ids), func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
	return &scenario.Target{IDs: ids[:drawBetween(g.random, 1, len(ids))]}
}

func (g *faultGenerator) drawTarget() *scenario.Target {
	count := new(drawChoice(g.random, 1, 1+g.random.IntN(g.scenario.MaxFaults+1), drawBetween(g.random, 1, g.scenario.Controllers)))
	role := drawChoice(g.random, model.RoleCoordinator, model.RoleAcceptor, model.RoleRelay)
	return drawChoice(g.random,
		&scenario.Target{Random: count}, &scenario.Target{Random: count}, &scenario.Target{Random: count},
		&scenario.Target{Role: role, Count: count}, &scenario.Target{Role: role, Count: count}, &scenario.Target{Role: role, Count: count},
		&scenario.Target{Zone: &scenario.Drawable[int]{Random: true}}, &scenario.Target{All: true})
}

func (g *faultGenerator) addFault(action scenario.Action, slot int) {
	random := g.random
	fault := scenario.Fault{
		AtSlot: slot, OffsetMs: scenario.Drawable[float64]{Random: true}, Action: action, Target: g.drawTarget(),
		DurationMs: new(drawChoice(random, 300, g.drawMagnitude(1, maxDurationMs), g.drawMagnitude(250, maxDurationMs))),
	}
	g.drawParameters(&fault)
	switch {
	case fault.Target == nil && action != scenario.ActionCoordinatorChain:
	case requiresRestart(action):
		fault.Target = g.drawSubset(random.Perm(g.scenario.Controllers))
		restartSlot := slot + int(*fault.DurationMs)/slotMs + 2
		g.scenario.Faults = append(g.scenario.Faults, fault,
			scenario.Fault{AtSlot: restartSlot, Action: scenario.ActionKill, Target: fault.Target, DurationMs: new(100.0)})
	default:
		if isPermanent := action == scenario.ActionLinkChange && fault.DurationMs == nil; random.IntN(4) == 0 && !isPermanent {
			fault.EverySlots, fault.UntilSlot = new(drawBetween(random, 1, 24)), new(min(slot+random.IntN(80), lastFaultSlot))
		}
		g.scenario.Faults = append(g.scenario.Faults, fault)
	}
}

// requiresRestart reports whether the repair of a fault includes a restart, which is then the next fault in the list.
func requiresRestart(action scenario.Action) bool {
	return action == scenario.ActionFsyncError || action == scenario.ActionDiskFull
}

func (g *faultGenerator) drawParameters(fault *scenario.Fault) {
	random := g.random
	direction := drawChoice(random, linkmodel.DirectionBoth, linkmodel.DirectionBoth, linkmodel.DirectionIn, linkmodel.DirectionOut)
	sign := drawChoice(random, -1, 1.0)
	switch fault.Action {
	case scenario.ActionKill:
		if fault.Disk = drawChoice(random, scenario.DiskKeep, scenario.DiskOld, scenario.DiskEmpty); fault.Disk != scenario.DiskKeep {
			fault.Target = g.drawSubset(g.damagedDiskIDs)
		}
	case scenario.ActionBitFlip:
		fault.Target, fault.Count, fault.DurationMs = g.drawSubset(g.damagedDiskIDs), drawBetween(random, 1, 8), nil
	case scenario.ActionIsolate, scenario.ActionPartition:
		fault.Direction = direction
	case scenario.ActionClockStep:
		fault.Target, fault.StepMs = g.drawSubset(g.badClockIDs), sign*drawChoice(random, g.drawMagnitude(5, 2000), g.drawMagnitude(5, 7_200_000))
	case scenario.ActionClockDrift:
		if fault.DriftPPM = sign * g.drawMagnitude(1, 100); random.IntN(2) == 0 {
			fault.Target, fault.DriftPPM = g.drawSubset(g.badClockIDs), sign*g.drawMagnitude(100, maxDriftPPM)
		}
	case scenario.ActionSlowDisk:
		fault.FsyncMs = g.drawMagnitude(5, 3000)
	case scenario.ActionCoordinatorChain:
		fault.Target, fault.Count = nil, drawBetween(random, 1, min(g.scenario.Controllers, 2*g.scenario.MaxFaults+1))
		fault.OffsetMs = scenario.Drawable[float64]{}
	case scenario.ActionRelease, scenario.ActionOrder, scenario.ActionBlock, scenario.ActionUnblock:
		g.drawCommand(fault)
	case scenario.ActionLinkChange:
		fault.Link = drawLinkChange(random)
		if random.IntN(4) == 0 {
			fault.DurationMs = nil
			// Which controllers a count selects depends on the course of the run.
			if count := cmp.Or(fault.Target.Random, fault.Target.Count); count != nil {
				fault.Target = &scenario.Target{IDs: g.drawIDs(*count)}
			}
		}
	case scenario.ActionLossBurst:
		fault.Direction, fault.LossPercent = direction, g.drawMagnitude(5, 100)
	case scenario.ActionReorder:
		fault.ReorderPercent, fault.ReorderMs = g.drawMagnitude(2, 100), g.drawMagnitude(10, maxReorderMs)
	default:
	}
}
