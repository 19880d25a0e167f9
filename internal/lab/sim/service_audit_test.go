package sim_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestRecoveryCheckExcusesOnlyOutagesOfTheLinkModel(t *testing.T) {
	t.Parallel()
	const header = "controllers: 9\nmax_faults: 2\nslots: 200\nsimulator: {recovery_slots: 200}\n" +
		"proposals: {pattern: stages, per_slot: 3, stage_count: 2, mean_hold_slots: 100000}\n" +
		"link_overrides: [{target: {ids: [8]}, loss_percent: %d, burst_ms: %d}]\n"
	for text, expected := range map[string]string{
		fmt.Sprintf(header, 4, 170): "",
		fmt.Sprintf(header, 4, 50) + "faults: [{at_slot: 20, action: isolate, target: {ids: [8]}, duration_ms: 220}]": "controller=8 was disarmed",
	} {
		source, err := scenario.Parse([]byte(text), "outages.yaml")
		if err != nil {
			t.Fatal(err)
		}
		wasFenced := false
		_, err = sim.Run(t.Context(), source, sim.Options{OnEvent: func(traced sim.TracedEvent) {
			wasFenced = wasFenced || traced.Event.Kind == model.EventFenced && !traced.Time.IsWarmUp && traced.Time.SlotIndex < source.Slots
		}})
		if !wasFenced || (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("wasFenced=%t and error=%v, expected a fence and %q for:\n%s", wasFenced, err, expected, text)
		}
	}
}
