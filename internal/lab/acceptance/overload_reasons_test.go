package acceptance_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestEachReasonOnOverloadedLinksNamesThem(t *testing.T) {
	t.Parallel()
	const overloadText, slowdownText = "the links are overloaded", "slower than declared"
	missingTexts := map[string]string{
		"the roster does not list": overloadText, "no recent certificate": overloadText,
		"consecutive recent decisions": overloadText, "no decision has arrived": slowdownText,
	}
	source := parseScenario(t, `controllers: 9
max_faults: 2
slots: 100
proposals: {pattern: emergency, per_slot: 9, slot_count: 345600, active_slots: 40, gap_slots: 20, trend: falling, repeat_slots: 1}
faults:
  - {at_slot: 2, action: link_change, target: {all: true}, link: {rate_kbit_s: 32}}
  - {at_slot: 40, action: isolate, target: {ids: [8]}, direction: out}`)
	// Not every run passes through every state.
	for lastSeed := source.Seed + 20; source.Seed < lastSeed && len(missingTexts) > 0; source.Seed++ {
		runSimulation(t, source, sim.Options{OnStatus: func(_ sim.Time, status model.Status) {
			maps.DeleteFunc(missingTexts, func(reason, text string) bool {
				return strings.Contains(status.Reason, reason) && strings.Contains(status.Reason, text)
			})
		}})
	}
	for reason, text := range missingTexts {
		t.Errorf("no status with reason=%q contains %q", reason, text)
	}
}
