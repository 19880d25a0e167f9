package sim

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Each real slowdown makes every controller build a tree, between the start of an engine call and its sends.
func TestCPUTimeIsNotTakenForLinkDelay(t *testing.T) {
	source := parseScenario(t, `simulator: {cpu_factor: 40}
faults:
  - {at_slot: 2, action: link_change, target: {ids: [5]}, link: {delay_ms: 25}}
  - {at_slot: 4, action: link_change, target: {ids: [10]}, link: {delay_ms: 25}}
  - {at_slot: 6, action: link_change, target: {ids: [15]}, link: {delay_ms: 25}}`)
	source.Controllers, source.Slots = 400, 24
	var weak roster.Set
	runWithoutViolation(t, source, Options{OnStatus: func(_ Time, status model.Status) { weak = weak.Union(status.Weak) }})
	testutil.RequireEqual(t, "weak controllers", weak, roster.Set{5, 10, 15})
}

// Sends often cross a slot boundary here, and then keep their timestamps.
func TestSaturatedCoresAreNotTakenForSlowLinks(t *testing.T) {
	source := parseScenario(t, "simulator: {cpu_factor: 100}")
	source.Controllers, source.Slots = 200, 60
	var slow roster.Set
	runWithoutViolation(t, source, Options{OnStatus: func(_ Time, status model.Status) {
		if status.Link.Scheduled.Delay > status.Link.Declared.Delay {
			slow = slow.Union(roster.Set{status.ID})
		}
	}})
	testutil.RequireEqual(t, "slow links", slow, nil)
}

func TestStalledControllersStayHealthyButAreDisturbed(t *testing.T) {
	const stallPercent = 10
	source := parseScenario(t, "simulator: {host_stalls: {percent: 10, max_ms: 400}}")
	source.Slots = 80
	summary := runWithoutViolation(t, source, Options{OnSlot: func(slot report.SlotResult) {
		testutil.RequireEqual(t, "healthy controllers", slot.HealthyCount, source.Controllers)
	}})
	undisturbed := summary.Undisturbed
	if disturbedPercent := 100 * (1 - undisturbed.ControllerFraction); disturbedPercent < stallPercent/2 || disturbedPercent > 3*stallPercent {
		t.Errorf("%.1f%% were disturbed, expected about the %d%% that stall in a slot", disturbedPercent, stallPercent)
	}
	if summary.OnTimeFraction > 0.9 || undisturbed.OnTimeFraction < 0.95 {
		t.Errorf("on_time_fraction=%v, and %v if undisturbed, expected at most 0.9 and at least 0.95", summary.OnTimeFraction, undisturbed.OnTimeFraction)
	}
}
