package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The slots around the restart lie below the floor of 40 controllers, and stay open.
// Their late rounds rotate onto controllers that have a duty in the current slot.
func TestLateRoundsKeepBusyControllersWithinBudget(t *testing.T) {
	t.Parallel()
	for seed := range 8 {
		runSimulation(t, parseScenario(t, `controllers: 85
max_faults: 29
zones: 2
slots: 32
seed: %d
link: {delay_ms: 10, jitter_ms: 0, loss_percent: 0, budget_per_slot: 96}
faults: [{at_slot: 2, offset_ms: random, action: kill, target: {random: 40}, duration_ms: 300}]`, seed), sim.Options{})
	}
}

// With 61 controllers, round 6 of a slot has coordinators of rounds 1 and 2 of the slot two later.
func TestLateRoundsDoNotSustainThemselves(t *testing.T) {
	t.Parallel()
	runSimulation(t, parseScenario(t, `controllers: 61
max_faults: 30
zones: 10
depth: 1
slots: 100
link: {loss_percent: 1, duplicate_percent: 2, budget_per_slot: 96}
faults: [{at_slot: 2, action: slow_disk, target: {all: true}, duration_ms: 5000, fsync_ms: 324}]
simulator: {recovery_slots: 12}`), sim.Options{})
}

// An old slot may send 60 datagrams, and the committee has 65 members, of which the chain kills many.
func TestLateProposalReachesTheAcceptorsThatAreUp(t *testing.T) {
	t.Parallel()
	const chainSlot, crashCount = 2, 28
	for _, size := range []int{67, 73, 151} {
		runSimulation(t, parseScenario(t, `controllers: %d
max_faults: 29
zones: 10
slots: 24
link: {loss_percent: 0, budget_per_slot: 96}
faults: [{at_slot: %d, action: coordinator_chain, count: %d}]`, size, chainSlot, crashCount), sim.Options{OnEvent: func(traced sim.TracedEvent) {
			at, event := traced.Time, traced.Event
			isChainSlot := !at.IsWarmUp && at.SlotIndex-int(at.Slot-event.Slot) == chainSlot
			if round := event.Decision.Round; isChainSlot && event.Kind == model.EventDecided && (round == 0 || round > crashCount+2) {
				t.Fatalf("controllers=%d: round=%d, expected 1 to %d", size, round, crashCount+2)
			}
		}})
	}
}

// All of round 2's coordinators are down while the draft is sent, and back in time to announce it.
func TestRestartedAnnouncersGetTheDraft(t *testing.T) {
	t.Parallel()
	const header, killSlot = "controllers: 16\nmax_faults: 5\nzones: 8\nslots: 12\nlink: {loss_percent: 0}\n", 4
	source := parseScenario(t, header)
	announcedSlot := runSimulation(t, source, sim.Options{}).FirstSlot + killSlot + 1
	topology := getTopology(source)
	announcers := topology.GetRoles(announcedSlot, topology.Initial).GetCoordinators(2)
	leaseCount := 0
	runSimulation(t, parseScenario(t, header+"faults: [{at_slot: %d, action: kill, target: {ids: %s}, duration_ms: 245}]", killSlot, formatIDs(announcers)),
		sim.Options{OnEvent: func(traced sim.TracedEvent) {
			if traced.Event.Kind == model.EventLease && traced.Time.Slot == announcedSlot {
				leaseCount++
			}
		}})
	if expected := source.Controllers - len(announcers); leaseCount != expected {
		t.Errorf("%d controllers renewed their lease in the slot of the new roster, expected %d", leaseCount, expected)
	}
}
