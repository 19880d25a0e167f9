package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The restarted majority cannot complete a horizon read until the last two acceptors return, at any phase of its timeout.
func TestHorizonReadIsRepeatedRightAfterItsTimeout(t *testing.T) {
	const killSlot, maxRecoverySlots = 2, 4
	for outageSlots := 12; outageSlots <= 24; outageSlots += 2 {
		source := parseScenario(t, fmt.Sprintf(`link: {loss_percent: 0}
faults:
  - {at_slot: %[1]d, action: kill, target: {ids: [0, 1]}, duration_ms: %[2]d}
  - {at_slot: %[1]d, action: kill, target: {ids: [2, 3, 4]}, duration_ms: 100}`, killSlot, outageSlots*250))
		source.Controllers, source.MaxFaults = 5, 1
		returnSlot, firstDecisionSlot := killSlot+outageSlots, source.Slots
		runWithoutViolation(t, source, Options{OnEvent: func(traced TracedEvent) {
			if at := traced.Time; !at.IsWarmUp && at.SlotIndex >= returnSlot && traced.Event.Kind == model.EventDecided && traced.Event.Slot == at.Slot {
				firstDecisionSlot = min(firstDecisionSlot, at.SlotIndex)
			}
		}})
		if firstDecisionSlot > returnSlot+maxRecoverySlots {
			t.Errorf("outage=%d slots: first decision %d slots after its end, expected at most %d", outageSlots, firstDecisionSlot-returnSlot, maxRecoverySlots)
		}
	}
}

func TestSlowDiskFaultEndsWithItsLastSlowSync(t *testing.T) {
	const syncTime, settlingTime = 2500 * time.Millisecond, 2 * time.Second
	const link = "link: {loss_percent: 0}\n"
	calm := runWithoutViolation(t, parseScenario(t, link), Options{})
	summary := runWithoutViolation(t, parseScenario(t, link+"faults: [{at_slot: 10, action: slow_disk, target: {all: true}, duration_ms: 100, fsync_ms: 2500}]"), Options{})
	// The sync ends inside a slot, and the slot after a disturbed one is not checked either.
	expected := calm.Coverage.RoundBoundSlots - int64((syncTime+settlingTime)/model.SlotDuration) - 2
	if actual := summary.Coverage.RoundBoundSlots; actual != expected {
		t.Errorf("round bound checked in %d slots, expected %d", actual, expected)
	}
}

// Each case has slots without a fault, which the checker limits to 2 rounds.
func TestUnlistedControllerCostsNoRound(t *testing.T) {
	for name, text := range map[string]string{
		"it returns with the highest proposal": `proposals: {pattern: all}
faults: [{at_slot: 2, action: kill, target: {ids: [0]}, duration_ms: 1500, every_slots: 16, until_slot: 100}]`,
		"the proposals end while it is dead": `proposals: {pattern: single}
simulator: {clock_offset_ms: 4}
faults: [{at_slot: 2, action: kill, target: {ids: [0]}}]`,
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range int64(10) {
				source := parseScenario(t, "link: {loss_percent: 0, rate_kbit_s: 512}\n"+text)
				source.Controllers, source.MaxFaults, source.Slots, source.Seed = 3, 1, 120, seed
				runWithoutViolation(t, source, Options{})
			}
		})
	}
}

// The first slots after a start are gathered. If that costs a round, each decision comes after the next slot's start, which is then gathered too.
func TestLargeCommitteeOnSlowLinksLeavesGatheredRounds(t *testing.T) {
	for seed := range int64(4) {
		source := parseScenario(t, `link: {rate_kbit_s: 512, delay_ms: 10, jitter_ms: 0, loss_percent: 0, budget_per_slot: 96}
link_overrides: [{target: {random: 9}, rate_kbit_s: 256}]
proposals: {pattern: all}`)
		source.Controllers, source.MaxFaults, source.Zones, source.Slots, source.Seed = 85, 25, 1, 8, seed
		runWithoutViolation(t, source, Options{})
	}
}
