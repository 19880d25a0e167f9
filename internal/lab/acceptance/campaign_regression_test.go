package acceptance_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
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

func TestReasonsForLateAcknowledgementsNameTheSlowLinks(t *testing.T) {
	t.Parallel()
	counts := map[string]int{"the roster does not list": 0, "no recent certificate": 0}
	runSimulation(t, parseScenario(t, `controllers: 9
max_faults: 1
slots: 160
proposals: {pattern: single}
faults:
  - {at_slot: 0, action: link_change, target: {all: true}, link: {delay_ms: 60}}
  - {at_slot: 60, action: isolate, target: {ids: [8]}, direction: out}`), sim.Options{DropDatagram: func(datagram sim.TracedDatagram) bool {
		return datagram.SentAt.SlotIndex >= 100 && (hasMessage[*wire.Verdict](&datagram) || hasMessage[*wire.ActionCertificate](&datagram))
	}, OnStatus: func(at sim.Time, status model.Status) {
		for reason := range counts {
			if at.IsWarmUp || at.SlotIndex < 60 || !strings.Contains(status.Reason, reason) {
				continue
			}
			if counts[reason]++; !strings.Contains(status.Reason, "slower than declared") && !strings.Contains(status.Reason, "links are overloaded") {
				t.Errorf("%v: controller=%d has reason=%q, expected it to name the links", at, status.ID, status.Reason)
			}
		}
	}})
	for reason, count := range counts {
		if count == 0 {
			t.Errorf("no status had reason=%q", reason)
		}
	}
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
				runSimulation(t, source, sim.Options{})
			})
		}
	}
}
