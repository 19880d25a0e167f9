package acceptance_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestStormWithCellularSitesActsWithinThreeSlots(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "cellular")
	source.Seed, source.Slots = 102, 58
	result := runSimulation(t, source, sim.Options{})
	result.checkLatency("slowest action", result.ActionMs.Max, 3*model.SlotDuration)
}

func TestChangeWithFeedersDoesNotWaitForTheBoundary(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "feeders/calm")
	source.Seed, source.Slots = 74003, 92
	result := runSimulation(t, source, sim.Options{})
	result.checkLatency("slowest action", result.ActionMs.Max, 245*time.Millisecond)
}

func TestFewPausesOnLongLinksDelayNoChange(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, parseScenario(t, `controllers: 100
max_faults: 6
zones: 5
slots: 160
link: {delay_ms: 20}
proposals: {pattern: zipf, per_slot: 5, min_kw: 0, max_kw: 700000}
faults: [{at_slot: 8, every_slots: 10, until_slot: 40, action: pause, target: {random: 1}, duration_ms: 600}]`), sim.Options{})
	result.checkLatency("slowest action", result.ActionMs.Max, 2*model.SlotDuration)
}
