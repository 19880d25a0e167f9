package acceptance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// holdingCluster has the acceptors 0 to 6. Three sites hold load from slot 4 on, without writing again.
const holdingCluster = `controllers: 16
max_faults: 2
simulator: {recovery_slots: 12}
proposals: {pattern: emergency, per_slot: 3, trend: distinct, min_kw: 0, max_kw: 90000, gap_slots: 4, active_slots: 9000, slot_count: 9000, hold_until_lowered: true}
`

func (r *runResult) checkOutputStays(first int) {
	r.t.Helper()
	held := r.slots[first].OutputKilowatts
	r.checkSlots(len(r.slots)-12, len(r.slots), "the same positive output", func(slot *slotRow) bool { return held > 0 && slot.OutputKilowatts == held })
}

func TestRivalChangesOfTheCommitteeOutlastAFaultAtAnyStage(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{
		"origins":       "action: kill, target: {ids: [14, 15]}, disk: empty",
		"old acceptors": "action: kill, target: {ids: [0, 1]}, disk: old",
		"new acceptors": "action: kill, target: {ids: [7, 8]}, disk: empty",
		"power cut":     "action: power_loss, target: {all: true}",
	} {
		for faultSlot := changeSlot + 1; faultSlot < changeSlot+40; faultSlot += 5 {
			t.Run(fmt.Sprint(name, " in slot ", faultSlot), func(t *testing.T) {
				t.Parallel()
				result := runSimulation(t, parseScenario(t, holdingCluster+`slots: 200
faults: [{at_slot: %d, offset_ms: random, duration_ms: 2000, %s}]
changes:
  - {at_slot: %[3]d, origin: 15, replace_acceptors: {all: true}}
  - {at_slot: %[3]d, origin: 14, rival: true, max_faults: 3}`, faultSlot, fault, changeSlot), sim.Options{})
				result.checkChangeInForce(0, 30*time.Second)
				result.checkOutputStays(changeSlot)
			})
		}
	}
}

// No acceptor that the controller's cluster file or disk names runs any more.
func TestControllerThatMissedSeveralEpochsFindsTheCluster(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"keep", "empty"} {
		result := runSimulation(t, parseScenario(t, holdingCluster+`slots: 280
faults:
  - {at_slot: 10, action: kill, target: {ids: [12]}, duration_ms: 50000, disk: %s}
  - {at_slot: 200, action: kill, target: {ids: [0, 1, 2, 3, 4, 5, 6]}}
changes:
  - {at_slot: 12, origin: 9, add: 2}
  - {at_slot: 12, origin: 9, remove: {ids: [0, 1, 2, 3, 4, 5, 6]}}
  - {at_slot: 12, origin: 15, depth: 3}`, disk), sim.Options{})
		result.checkLatency("restart_to_live_ms", result.Recovery.RestartToLive, 10*time.Second)
	}
}

// Some of the kills interrupt the announcement of the choice, so that too few of the restarted acceptors may vote.
func TestServiceResumesAfterARestartWhileTheChoiceIsAnnounced(t *testing.T) {
	t.Parallel()
	const downSlots, recoverySlots = 4, 8
	for killMs := 3200; killMs < 3800; killMs += 25 {
		t.Run(fmt.Sprint(killMs, " ms"), func(t *testing.T) {
			t.Parallel()
			result := runSimulation(t, parseScenario(t, `controllers: 60
max_faults: 5
zones: 20
slots: 48
proposals: {pattern: single}
changes: [{at_slot: 4, replace_acceptors: {all: true}}]
faults: [{at_slot: %d, offset_ms: %d, action: kill, target: {all: true}, duration_ms: 1000}]`, killMs/250, killMs%250), sim.Options{})
			first := killMs/250 + downSlots + recoverySlots
			result.checkOnTime(first, first+4)
			result.checkChangeInForce(0, 30*time.Second)
		})
	}
}
