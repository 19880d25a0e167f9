package acceptance_test

import "testing"

// A refusal after a standing setpoint is proposed at the end of round 1, and its broadcast takes longer than a round of this small committee.
func TestLateRefusalWithASlowBroadcastIsDecidedInRound2(t *testing.T) {
	t.Parallel()
	runWithSeeds(t, parseScenario(t, `controllers: 197
max_faults: 0
zones: 2
slots: 75
link: {rate_kbit_s: 128, loss_percent: 0, budget_per_slot: 64}
link_overrides: [{target: {zone: 0}, declared: true, delay_ms: 100}]
proposals: {pattern: stages, per_slot: 36, stage_count: 5, mean_hold_slots: 3, slot_count: 172, active_slots: 29, gap_slots: 6}
simulator: {clock_offset_ms: 4}`), 2)
}
