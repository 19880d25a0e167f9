package acceptance_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The output changes in every slot.
func TestAdvanceFollowsTheShareOfLateChanges(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		keys            string
		expectedPercent time.Duration
	}{
		"rare pauses":     {"faults: [{at_slot: 12, action: pause, target: {random: 1}, duration_ms: 150, every_slots: 10}]", 100},
		"short pauses":    {"faults: [{at_slot: 4, action: pause, target: {ids: [41]}, duration_ms: 140, every_slots: 1}]", 50},
		"frequent pauses": {"faults: [{at_slot: 4, action: pause, target: {random: 1}, duration_ms: 200, every_slots: 2}]", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, mediumCluster+withoutLoss+"slots: 90\nproposals: {pattern: all}\n%s", test.keys)
			var actionTime time.Duration
			runSimulation(t, source, sim.Options{OnStatus: func(at sim.Time, status model.Status) {
				if at.SlotIndex == source.Slots-1 {
					actionTime = status.ActionTime
				}
			}})
			advance := (model.SlotDuration - getScheduledActionTime(source)) * test.expectedPercent / 100
			if expected := model.SlotDuration - advance.Truncate(time.Millisecond); actionTime != expected {
				t.Errorf("action time=%v, expected %v", actionTime, expected)
			}
		})
	}
}
