package campaign

import (
	"math/rand/v2"
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// maxGroupControllers bounds the clusters of a campaign with groups, in which each fault then hits more of the sites.
const maxGroupControllers = 24

// spareGroupName is that of a group which gets only timed orders, so that a change can remove it in the end.
const spareGroupName = "Spare"

// groupGenerator draws the groups of a scenario, and the commands for them.
type groupGenerator struct {
	random   *rand.Rand
	scenario *scenario.Scenario
	// relays holds the raise_sites of each group.
	relays []int
}

// generateGroupScenario gives load groups to a run of the general campaign, or in one of five runs to a storm day,
// which has full stops, restored disks and resumes.
func generateGroupScenario(seed int64, maxControllers int) *scenario.Scenario {
	generated := generateScenario(seed, min(maxControllers, maxGroupControllers), false)
	if seed%5 == 0 {
		generated = generateFeederScenario(seed, maxControllers)
	}
	removeFeeders(generated)
	g := groupGenerator{random: generated.NewRandom(scenario.StreamCampaignGroups), scenario: generated}
	g.relays = g.drawSites(3).IDs
	loads := []int{drawBetween(g.random, 1, 50) * 1000, 7001, 123_000}
	generated.Groups = &scenario.Groups{SiteKilowatts: loads, Declared: g.drawGroups()}
	g.addChanges()
	for range drawBetween(g.random, 1, 3) {
		g.addRota()
	}
	for range drawBetween(g.random, 5, 40) {
		g.addCommand(g.random.IntN(faultSlots), g.drawNames())
	}
	for range drawBetween(g.random, 2, 6) {
		g.addRace(g.random.IntN(faultSlots))
	}
	// Commands that meet the start of a fault have the least certain outcomes.
	for _, fault := range generated.Faults {
		g.addRace(max(0, fault.AtSlot-g.random.IntN(4)))
	}
	return generated
}

func removeFeeders(generated *scenario.Scenario) {
	generated.Feeders = nil
	generated.Faults = slices.DeleteFunc(generated.Faults, func(fault scenario.Fault) bool {
		return fault.Action.RequiresFeeders()
	})
	for index := range generated.Changes {
		generated.Changes[index].Feeders, generated.Changes[index].ShufflesPriorities = nil, false
	}
}

func (g *groupGenerator) drawSites(limit int) *scenario.Target {
	size := g.scenario.Controllers
	return &scenario.Target{IDs: g.random.Perm(size)[:drawBetween(g.random, 1, min(size, limit))]}
}

// drawGroups returns nested areas, blocks that overlap them and each other, and a scheme. The spare group is last.
func (g *groupGenerator) drawGroups() (groups []scenario.Group) {
	names := []string{"North", "North/Pocket", "North/Pocket/Mill", "South", "A", "B", "C", "uvls", spareGroupName}
	for index, name := range names {
		groups = append(groups, scenario.Group{
			ID: 25*index + 1, Name: name, Sites: g.drawSites(1 + g.scenario.Controllers/2),
			RaiseSites: &scenario.Target{IDs: g.relays}, MaxKilowatts: drawChoice(g.random, 0, 6000, 100_000),
		})
	}
	return groups
}

// addChanges appends changes that move sites, rename a group, or remove the spare one.
func (g *groupGenerator) addChanges() {
	generated, declared := g.scenario, g.scenario.Groups.Declared
	for range drawChoice(g.random, 0, 0, 1, 2) {
		declared = slices.Clone(declared)
		switch g.random.IntN(3) {
		case 0:
			for range 3 {
				declared[g.random.IntN(len(declared))].Sites = g.drawSites(generated.Controllers)
			}
		case 1:
			declared[slices.IndexFunc(declared, func(group scenario.Group) bool { return group.Name[0] == 'u' })].Name += "-2"
		default:
			declared = slices.DeleteFunc(declared, func(group scenario.Group) bool { return group.Name == spareGroupName })
		}
		generated.Changes = append(generated.Changes, scenario.Change{AtSlot: g.random.IntN(lastFaultSlot), Groups: declared})
		// An origin that a later fault switches off for good could not finish the change.
		change := &generated.Changes[len(generated.Changes)-1]
		change.Origin = new(drawChoice(g.random, listPermanentMembers(generated)...))
		generated.Slots += slotsPerChange
	}
	if len(generated.Changes) == 0 {
		return
	}
	// Under a restoration policy, the cluster refuses a change that lowers any share.
	clearRestorationPolicy(&generated.Policy)
	for _, change := range generated.Changes {
		if change.Policy != nil {
			clearRestorationPolicy(change.Policy)
		}
	}
}

func clearRestorationPolicy(policy *scenario.Policy) {
	policy.MinHoldSeconds, policy.RestoresOnlyOnRelease = 0, false
	policy.RestoreStepKilowatts, policy.RestoreIntervalSeconds = 0, 0
}

// drawNames never returns the spare group.
func (g *groupGenerator) drawNames() (names []string) {
	declared := g.scenario.Groups.Declared
	for _, index := range g.random.Perm(len(declared) - 1)[:drawChoice(g.random, 1, 1, 1, 2, 4)] {
		names = append(names, declared[index].Name)
	}
	return names
}

// addRota orders consecutive turns of blocks in advance.
func (g *groupGenerator) addRota() {
	slot := g.random.IntN(faultSlots / 2)
	start := slot + drawBetween(g.random, 4, 40)
	for start < faultSlots && g.random.IntN(8) > 0 {
		slotCount := drawBetween(g.random, 6, 50)
		g.scenario.Groups.Commands = append(g.scenario.Groups.Commands, scenario.GroupCommand{
			AtSlot: slot, Action: scenario.GroupOrder, Origin: g.random.IntN(g.scenario.Controllers),
			Groups: []string{drawChoice(g.random, "A", "B", "C", spareGroupName)},
			IsAll:  true, FromSlot: new(start), SlotCount: slotCount,
		})
		start += slotCount
	}
}

// addCommand also draws commands that must be refused.
func (g *groupGenerator) addCommand(slot int, names []string) *scenario.GroupCommand {
	random := g.random
	command := scenario.GroupCommand{
		AtSlot: slot, Origin: random.IntN(g.scenario.Controllers), Groups: names, IsForced: random.IntN(2) == 0,
		Action: drawChoice(random, scenario.GroupOrder, scenario.GroupOrder, scenario.GroupRaise,
			scenario.GroupRelease, scenario.GroupRelease),
		DelaySlots: drawChoice(random, 0, 0, 0, random.IntN(4), random.IntN(20)),
	}
	switch random.IntN(4) {
	case 0:
		command.IsAll = true
	case 1:
		command.Percent = float64(drawBetween(random, 1, 10_200)) / 100
	default:
		command.Kilowatts = random.IntN(drawChoice(random, 7000, 7000, 200_000))
	}
	switch {
	case command.Action == scenario.GroupOrder:
		command.SlotCount = drawChoice(random, 0, drawBetween(random, 1, 8), drawBetween(random, 8, 120))
		command.FromSlot = drawChoice(random, nil, nil, new(max(0, slot+drawBetween(random, -12, 60))))
	case command.Action == scenario.GroupRaise && random.IntN(8) > 0:
		command.Origin = drawChoice(random, g.relays...)
	case command.Action == scenario.GroupRelease && random.IntN(3) > 0:
		command.IsAll, command.Percent, command.Kilowatts, command.KeepsSchedule = false, 0, 0, random.IntN(2) == 0
	}
	commands := &g.scenario.Groups.Commands
	*commands = append(*commands, command)
	return &(*commands)[len(*commands)-1]
}

// addRace sends commands for the same groups within a few slots, and then a delayed copy of the first.
func (g *groupGenerator) addRace(slot int) {
	names := g.drawNames()
	copied := *g.addCommand(slot, names)
	for range drawBetween(g.random, 1, 3) {
		slot += g.random.IntN(3)
		g.addCommand(slot, names)
	}
	slot += g.random.IntN(6)
	copied.AtSlot, copied.DelaySlots = slot, copied.DelaySlots+slot-copied.AtSlot
	g.scenario.Groups.Commands = append(g.scenario.Groups.Commands, copied)
}
