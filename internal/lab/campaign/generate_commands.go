package campaign

import "github.com/mistral-grid/gridpact/internal/lab/scenario"

// drawBlockedIDs returns up to count of the sites that propose first, so that blocks and unblocks meet.
func (g *faultGenerator) drawBlockedIDs(count int) (ids []int) {
	proposals := g.scenario.NewProposalSource().ListProposals(0, nil)
	for range count {
		ids = append(ids, int(drawChoice(g.random, proposals...).Proposer))
	}
	return ids
}

// drawCommand sends half of the commands to a fixed controller, which can be paused or cut off.
func (g *faultGenerator) drawCommand(fault *scenario.Fault) {
	random := g.random
	fault.Target, fault.DurationMs = drawChoice(random, &scenario.Target{Random: new(1)}, &scenario.Target{IDs: g.drawIDs(1)}), nil
	switch {
	case fault.Action == scenario.ActionRelease:
	case fault.Action == scenario.ActionOrder:
		fault.SetpointKilowatts = new(drawChoice(random, 0, random.IntN(g.scenario.Proposals.MaxKilowatts), random.IntN(2*g.scenario.Proposals.MaxKilowatts)))
		fault.SlotCount = drawChoice(random, 0, drawBetween(random, 1, 8), drawBetween(random, 8, 80))
	case len(g.blockedIDs) == 0:
		fault.Target = nil
	default:
		fault.Site = new(drawChoice(random, g.blockedIDs...))
	}
}

// addCommandRace pauses or cuts off a site just as it gets a command. Meanwhile, other controllers
// get a newer command, and block and unblock the site. Independent draws would seldom come that close together.
func (g *faultGenerator) addCommandRace() {
	const raceSlots = 16
	if len(g.blockedIDs) == 0 {
		return
	}
	random := g.random
	slot, site := random.IntN(lastFaultSlot-raceSlots), drawChoice(random, g.blockedIDs...)
	absent := &scenario.Target{IDs: []int{site}}
	g.scenario.Faults = append(g.scenario.Faults, scenario.Fault{
		AtSlot: slot, Action: drawChoice(random, scenario.ActionPause, scenario.ActionIsolate), Target: absent, DurationMs: new(g.drawMagnitude(1000, maxDurationMs)),
	})
	drawAction := func() scenario.Action {
		return drawChoice(random, scenario.ActionOrder, scenario.ActionOrder, scenario.ActionRelease)
	}
	for index, action := range []scenario.Action{drawAction(), drawAction(), scenario.ActionBlock, scenario.ActionUnblock} {
		command := scenario.Fault{AtSlot: slot, OffsetMs: scenario.Drawable[float64]{Random: true}, Action: action}
		if g.drawCommand(&command); index == 0 {
			command.Target = absent
		}
		if command.Site != nil {
			command.Site = &site
		}
		g.scenario.Faults = append(g.scenario.Faults, command)
		slot += drawBetween(random, 1, raceSlots/4)
	}
}
