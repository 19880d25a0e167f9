package acceptance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// In each of these, nearly all of 1,000 sites ask from slot 40 on.
func TestEmergencyIsShedAtOnce(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, linksName    string
		slotCount          int
		shedLimit          time.Duration
		lastSlotsKilowatts int
	}{
		{"step", "tiered", 56, 255 * time.Millisecond, 300_000},
		{"rise", "calm", 90, 255 * time.Millisecond, 0},
		{"reroute", "calm", 56, 505 * time.Millisecond, 300_000},
	} {
		t.Run(fmt.Sprintf("%s,links=%s", test.name, test.linksName), func(t *testing.T) {
			t.Parallel()
			source, links := loadScenario(t, "emergency/"+test.name), loadScenario(t, test.linksName)
			source.Slots, source.Link, source.LinkOverrides = test.slotCount, links.Link, links.LinkOverrides
			result := runSimulation(t, source, sim.Options{})
			result.checkLatency("shed_ms", result.ShedMs.Max, test.shedLimit)
			result.checkSlots(0, test.slotCount, "a setpoint", func(slot *slotRow) bool { return slot.Kilowatts >= 0 })
			result.checkSlots(test.slotCount-4, test.slotCount, "the last request", func(slot *slotRow) bool { return slot.OutputKilowatts == test.lastSlotsKilowatts })
			if len(source.Faults) == 0 {
				result.checkOnTime(0, test.slotCount)
				result.checkWithinBudget()
				result.checkSlots(test.slotCount-4, test.slotCount, "at most 3,000 datagrams", func(slot *slotRow) bool { return slot.Datagrams <= 3000 })
			}
		})
	}
}
