package acceptance_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestPauseAllowanceDeterminesWhetherAPausedControllerIsCountedOut(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		keys         string
		pauseMs      int
		isCountedOut bool
	}{
		"default":               {"", 300, false},
		"pause within 50 ms":    {"pause_allowance_ms: 50", 50, false},
		"pause beyond 50 ms":    {"pause_allowance_ms: 50", 300, true},
		"lowered while running": {"changes: [{at_slot: 1, pause_allowance_ms: 50}]", 300, true},
		"raised while running":  {"pause_allowance_ms: 50\nchanges: [{at_slot: 1, pause_allowance_ms: 300}]", 300, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, mediumCluster+withoutLoss+`slots: 48
faults: [{at_slot: 40, offset_ms: 20, action: pause, target: {ids: [%d]}, duration_ms: %d}]
%s`, learnerID, test.pauseMs, test.keys)
			result := runSimulationWithEvents(t, source, sim.Options{})
			result.checkNoHealthyExcluded()
			isCountedOut := slices.ContainsFunc(result.events, func(traced sim.TracedEvent) bool {
				return traced.Event.Kind == model.EventKnown && slices.Contains(traced.Event.Excluded, learnerID)
			})
			if isCountedOut != test.isCountedOut {
				t.Errorf("controller %d counted out=%t, expected %t", learnerID, isCountedOut, test.isCountedOut)
			}
		})
	}
}
