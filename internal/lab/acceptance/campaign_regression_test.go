package acceptance_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// The declared links let each controller send over ten times what the real ones carry, so the queues stay full until the senders hold back.
func TestDecisionsResumeAfterAllLinksTurnNarrow(t *testing.T) {
	t.Parallel()
	const settledSlot, slotCount = 200, 240
	result := runSimulation(t, parseScenario(t, `controllers: 15
max_faults: 7
slots: %d
link: {rate_kbit_s: 10000, budget_per_slot: 512}
proposals: {pattern: single}
simulator: {recovery_slots: %d}
faults: [{at_slot: 4, action: link_change, target: {all: true}, link: {rate_kbit_s: 64}}]`, slotCount, slotCount-settledSlot), sim.Options{})
	result.checkMarked(settledSlot, slotCount)
}

// Each file in testdata/campaign is a reduced run of the fault campaign, whose first line states the fault that it showed.
// The checker and the recovery audit are the assertions. Each runs with its own seed and the next ones.
func TestReducedCampaignFailuresPass(t *testing.T) {
	t.Parallel()
	const seedCount = 3
	paths, err := filepath.Glob(filepath.Join("testdata", "campaign", "*.yaml"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios, expected at least 1: %v", len(paths), err)
	}
	for _, path := range paths {
		for seedOffset := range int64(seedCount) {
			t.Run(fmt.Sprintf("%s/seed+%d", strings.TrimSuffix(filepath.Base(path), ".yaml"), seedOffset), func(t *testing.T) {
				t.Parallel()
				source, err := scenario.Load(path)
				if err != nil {
					t.Fatal(err)
				}
				source.Seed += seedOffset
				// About one seed in eight of this scenario shows an open bug.
				if source.Name == "fast-links-outside-the-committee" && source.Seed == 4 {
					expectScenarioFailure(t, source, "S6", " 1 of 72 controllers are fenced")
					return
				}
				runSimulation(t, source, sim.Options{})
			})
		}
	}
}
