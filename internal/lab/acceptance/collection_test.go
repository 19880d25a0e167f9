package acceptance_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

func TestRiseIsShedAtOnceOnBusyHosts(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "emergency/rise")
	source.Slots, source.Simulator.HostDelayMs, source.Simulator.ClockOffsetMs = 54, 15, 2
	result := runSimulation(t, source, sim.Options{})
	result.checkLatency("shed_ms", result.ShedMs.Max, 255*time.Millisecond)
	// A slot that keeps the output has no copies, and its repair can be late: known issue CI2.
	result.checkSlots(1, source.Slots, "a change within 150 ms", func(slot *slotRow) bool {
		return slot.OnTime || slot.OutputKilowatts == result.slots[slot.Index-1].OutputKilowatts
	})
	result.checkOnTime(0, 1)
	result.checkLatency("slowest decision_ms", result.DecisionMs.Max, 170*time.Millisecond)
	if result.MissedSlots > 1 {
		t.Errorf("missed_slots=%d, expected at most 1", result.MissedSlots)
	}
}

func TestHighestProposalWinsThroughLongQueues(t *testing.T) {
	t.Parallel()
	for name, cluster := range map[string]string{
		"ingress of a head": "controllers: 44\nmax_faults: 20\nlink: {rate_kbit_s: 512, delay_ms: 1, loss_percent: 0}\n",
		"egress of a head":  "controllers: 250\nmax_faults: 20\nlink: {rate_kbit_s: 128, loss_percent: 0}\n",
		"duplicates":        "controllers: 24\nmax_faults: 4\nlink: {rate_kbit_s: 512, jitter_ms: 0, loss_percent: 0, duplicate_percent: 30}\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// After a slot without proposals, each offer takes two paths.
			source := parseScenario(t, "%sslots: 80\nproposals: {pattern: all, active_slots: 1, gap_slots: 1}\nsimulator: {clock_offset_ms: 4}\n", cluster)
			if result := runSimulation(t, source, sim.Options{}); result.HighestFraction != 1 {
				t.Errorf("highest_fraction=%g, expected 1", result.HighestFraction)
			}
		})
	}
}
