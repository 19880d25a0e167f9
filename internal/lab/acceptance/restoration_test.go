package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// The checker judges the applied outputs. The outages fall into different phases of the requests, which rise and end every 15 s.
func TestEquipmentSeesTheRestorationPolicyAcrossOutages(t *testing.T) {
	t.Parallel()
	for _, policy := range []string{"", "min_hold_s: 5", "restore_step_kw: 150000, restore_interval_s: 1"} {
		for _, target := range []string{"random: 4", "all: true"} {
			t.Run(fmt.Sprintf("%s/%s", policy, target), func(t *testing.T) {
				t.Parallel()
				runSimulation(t, parseScenario(t, `controllers: 21
max_faults: 1
slots: 800
policy: {%s}
proposals: {pattern: emergency, per_slot: 3, slot_count: 8, hold_until_lowered: true, active_slots: 10, gap_slots: 50, trend: distinct, repeat_slots: 4}
faults: [{at_slot: 5, action: isolate, target: {%s}, duration_ms: 13000, every_slots: 67, until_slot: 700}]`, policy, target), sim.Options{})
			})
		}
	}
}
