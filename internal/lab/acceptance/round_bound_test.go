package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// runLosslessSeeds runs a scenario without loss under several seeds. The checker must have applied the round bound to most of its slots.
func runLosslessSeeds(t *testing.T, text string) (results []*runResult) {
	t.Helper()
	for seed := range 8 {
		result := runSimulation(t, parseScenario(t, text+"\nseed: %d", seed), sim.Options{})
		if checkedCount := result.Coverage.RoundBoundSlots; checkedCount < result.Slots*3/4 {
			t.Errorf("seed=%d: round bound checked in %d of %d slots, expected at least three quarters", seed, checkedCount, result.Slots)
		}
		results = append(results, result)
	}
	return results
}

// The value names six confirming requests, so its votes take twice as long as the schedule assumes.
func TestLongValuesCostNoRound(t *testing.T) {
	t.Parallel()
	runLosslessSeeds(t, `controllers: 37
max_faults: 17
zones: 10
slots: 40
link: {rate_kbit_s: 512, loss_percent: 0, budget_per_slot: 512}
policy: {confirmation_count: 6}
proposals: {pattern: all, min_kw: 0, max_kw: 1000000, slot_count: 7}`)
}

func TestRoundBoundHoldsWhenTheQuorumNeedsCellularAcceptors(t *testing.T) {
	t.Parallel()
	for _, result := range runLosslessSeeds(t, `controllers: 13
max_faults: 5
slots: 40
link: {loss_percent: 0}
link_overrides: [{target: {ids: [1, 8]}, declared: true, rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 25}]
faults: [{at_slot: 4, action: kill, target: {role: coordinator, count: 5}}]`) {
		result.checkMarked(32, 40)
	}
}

// Controllers 0, 2 and 4 have the only fast links, so they coordinate rounds 1 and 2 of every slot.
func TestDeadCoordinatorsOfEveryFirstRoundAreUnlisted(t *testing.T) {
	t.Parallel()
	for seed := range 8 {
		runSimulation(t, parseScenario(t, `controllers: 5
max_faults: 2
slots: 48
seed: %d
link: {loss_percent: 0}
link_overrides: [{target: {ids: [1, 3]}, declared: false, delay_ms: 25}]
faults: [{at_slot: 4, action: kill, target: {ids: [2, 4]}}]`, seed), sim.Options{}).checkMarked(24, 48)
	}
}
