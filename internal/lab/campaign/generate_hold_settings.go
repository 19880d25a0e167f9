package campaign

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
)

// addHoldSettings draws a second source, additive orders, the timeout of absent holds, and "release --absent".
// It has its own random stream, so it leaves the other draws of a seed as they would be without it.
func addHoldSettings(generated *scenario.Scenario) {
	random := generated.NewRandom(scenario.StreamCampaignHolds)
	if generated.Proposals.GetSlotCount() > 1 && random.IntN(5) == 0 {
		generated.Simulator.SecondSourceLagSlots = drawChoice(random, drawBetween(random, 1, 4), drawBetween(random, 4, 60))
	}
	policies := []*scenario.Policy{&generated.Policy}
	for _, change := range generated.Changes {
		if change.Policy != nil {
			policies = append(policies, change.Policy)
		}
	}
	// Under a restoration policy, a running cluster can refuse another order mode.
	hasRestorationPolicy := slices.ContainsFunc(policies, func(policy *scenario.Policy) bool {
		return policy.MinHoldSeconds > 0 || policy.RestoreStepKilowatts > 0 || policy.RestoresOnlyOnRelease
	})
	for _, policy := range policies {
		policy.OrderMode = drawChoice(random, "", "", "", config.OrderModeAdd)
		if hasRestorationPolicy {
			policy.OrderMode = generated.Policy.OrderMode
		}
		policy.AbsentHoldTimeoutSeconds = drawChoice(random, 0, 0, 0, 0, 1, 8.0)
	}
	if len(generated.Faults) == 0 || random.IntN(3) > 0 {
		return
	}
	// The command matters while a fault lasts, and just after a restart.
	for range drawBetween(random, 1, 4) {
		slot := drawChoice(random, generated.Faults...).AtSlot + drawChoice(random, drawBetween(random, -4, 4), random.IntN(60))
		generated.Faults = append(generated.Faults, scenario.Fault{
			AtSlot: min(max(0, slot), lastFaultSlot), OffsetMs: scenario.Drawable[float64]{Random: true},
			Action: scenario.ActionReleaseAbsent, Target: &scenario.Target{Random: new(1)},
		})
	}
}
