package protocol_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// The slots around the restart lie below the floor of 40 controllers, and stay open.
// Their late rounds rotate onto controllers that have a duty in the current slot.
func TestLateRoundsKeepBusyControllersWithinBudget(t *testing.T) {
	for seed := range 8 {
		runScenario(t, parseScenario(t, `controllers: 85
max_faults: 29
zones: 2
slots: 32
seed: %d
link: {delay_ms: 10, jitter_ms: 0, loss_percent: 0, budget_per_slot: 96}
faults: [{at_slot: 2, offset_ms: random, action: kill, target: {random: 40}, duration_ms: 300}]`, seed), sim.Options{})
	}
}

// All of round 2's coordinators are down while the draft is sent, and back in time to announce it.
func TestRestartedAnnouncersGetTheDraft(t *testing.T) {
	const header, killSlot = "controllers: 16\nmax_faults: 5\nzones: 8\nslots: 12\nlink: {loss_percent: 0}\n", 4
	source := parseScenario(t, header)
	announcedSlot := runScenario(t, source, sim.Options{}).FirstSlot + killSlot + 1
	announcers := overlay.NewTopology(source.GetCluster()).GetLayout(announcedSlot, &roster.Roster{}).GetCoordinators(2)
	leaseCount := 0
	runScenario(t, parseScenario(t, header+"faults: [{at_slot: %d, action: kill, target: {ids: %s}, duration_ms: 245}]", killSlot, formatIDs(announcers)),
		sim.Options{OnEvent: func(traced sim.TracedEvent) {
			if traced.Event.Kind == model.EventLease && traced.Time.Slot == announcedSlot {
				leaseCount++
			}
		}})
	if expected := source.Controllers - len(announcers); leaseCount != expected {
		t.Errorf("%d controllers renewed their lease in the slot of the new roster, expected %d", leaseCount, expected)
	}
}
