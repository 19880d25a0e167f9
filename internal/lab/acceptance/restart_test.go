package acceptance_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// With recovery_slots, the simulator fails a run unless every controller ends up
// storing every reported decision. It always fails a run in which an acceptor votes twice.

func TestRestartedControllersRecoverWithinTheLimits(t *testing.T) {
	t.Parallel()
	for _, disk := range []scenario.Disk{scenario.DiskKeep, scenario.DiskOld, scenario.DiskEmpty} {
		for _, downtime := range []int{10, 610, 8130} {
			t.Run(fmt.Sprintf("disk=%s,duration_ms=%d", disk, downtime), func(t *testing.T) {
				t.Parallel()
				result := runSimulationWithEvents(t, parseScenario(t, mediumCluster+withoutLoss+`slots: 72
simulator: {recovery_slots: 8}
faults: [{at_slot: 16, offset_ms: 30, action: kill, target: {ids: [%d, %d]}, duration_ms: %d, disk: %s}]`, acceptorID, learnerID, downtime, disk), sim.Options{})
				restartedAt := model.Slot(16).GetStart() + time.Duration(30+downtime)*time.Millisecond
				result.checkRestartRecovery(acceptorID, restartedAt)
				result.checkRestartRecovery(learnerID, restartedAt)
				result.checkOnTime(0, 72)
				result.checkMarked(0, 72)
				result.checkWithinBudget()
			})
		}
	}
}

func TestEmptyDiskFillsALongHistoryWithoutDelayingCurrentSlots(t *testing.T) {
	t.Parallel()
	const killSlot = 6000
	result := runSimulation(t, parseScenario(t, withoutLoss+`controllers: 7
max_faults: 2
slots: %d
simulator: {recovery_slots: 8}
faults: [{at_slot: %d, action: kill, target: {ids: [3]}, duration_ms: 500, disk: empty}]`, killSlot+80, killSlot), sim.Options{})
	result.checkLatency("restart_to_decision_ms", result.Recovery.RestartToDecision, restartToDecisionLimit)
	result.checkLatency("restart_to_live_ms", result.Recovery.RestartToLive, restartToLiveLimit)
	result.checkOnTime(0, len(result.slots))
	result.checkWithinBudget()
}

func TestRollingRestartMissesNoDecision(t *testing.T) {
	t.Parallel()
	const size, periodSlots = 21, 10
	var faults strings.Builder
	for id := range size {
		fmt.Fprintf(&faults, "  - {at_slot: %d, offset_ms: random, action: kill, target: {ids: [%d]}, duration_ms: 200}\n", 2+id*periodSlots, id)
	}
	result := runSimulation(t, parseScenario(t, smallCluster+withoutLoss+"slots: %d\nsimulator: {recovery_slots: 4}\nfaults:\n%s", (size+1)*periodSlots, &faults), sim.Options{})
	if result.Recovery.Restarts != size {
		t.Errorf("restarts=%d, expected %d", result.Recovery.Restarts, size)
	}
	result.checkOnTime(0, len(result.slots))
	result.checkMarked(0, len(result.slots))
	result.checkLatency("restart_to_live_ms", result.Recovery.RestartToLive, restartToLiveLimit)
}

func TestPowerCutKeepsEveryReportedDecision(t *testing.T) {
	t.Parallel()
	for _, action := range []scenario.Action{scenario.ActionPowerLoss, scenario.ActionTornWrite} {
		for _, downCount := range []int{0, 4} {
			for offset := 20; offset <= 60; offset += 8 {
				t.Run(fmt.Sprintf("%s,down=%d,offset_ms=%d", action, downCount, offset), func(t *testing.T) {
					t.Parallel()
					checkPowerCut(t, action, downCount, offset)
				})
			}
		}
	}
}

// The checker reads every reported decision back from the controllers that run.
func TestPowerCutKeepsReportedDecisionsWhileTStayDown(t *testing.T) {
	t.Parallel()
	for offset := 32; offset <= 60; offset += 2 {
		t.Run(fmt.Sprint("offset_ms=", offset), func(t *testing.T) {
			t.Parallel()
			result := runSimulation(t, parseScenario(t, smallCluster+withoutLoss+`slots: 80
faults:
  - {at_slot: 16, offset_ms: %d, action: power_loss, target: {all: true}, duration_ms: 2000}
  - {at_slot: 18, action: kill, target: {ids: [0, 1, 7, 14]}}`, offset), sim.Options{})
			result.checkOnTime(33, 80)
			// Only the slots of the outage can stay open.
			if count := result.Coverage.ReadBackSlots; count < 70 {
				t.Errorf("read_back_slots=%d, expected at least 70", count)
			}
		})
	}
}

// checkPowerCut keeps downCount acceptors down after the cut, until returnSlot. Service does
// not wait for them. Undecided slots do, because any restarted acceptor could have an old disk.
func checkPowerCut(t *testing.T, action scenario.Action, downCount, offsetMs int) {
	const cutSlot, repairSlot, returnSlot, slotCount = 16, 24, 60, 100
	source := parseScenario(t, smallCluster+`slots: %d
simulator: {recovery_slots: 8}
faults: [{at_slot: %d, offset_ms: %d, action: %s, target: {all: true}, duration_ms: 2000}]`, slotCount, cutSlot, offsetMs, action)
	for _, id := range getTopology(source).Committee[:downCount] {
		source.Faults = append(source.Faults, scenario.Fault{
			AtSlot: cutSlot + 2, Action: scenario.ActionKill, Target: &scenario.Target{IDs: []int{int(id)}}, DurationMs: new(250.0 * (returnSlot - cutSlot - 2)),
		})
	}
	result := runSimulation(t, source, sim.Options{})
	result.checkNoOpenSlot()
	result.checkMarked(repairSlot+9, slotCount)
	result.checkSlots(repairSlot+9, returnSlot, "service within 2 s of the repair", func(slot *slotRow) bool {
		return slot.State == report.StateDecided && slot.HealthyCount == source.Controllers-downCount
	})
	if result.Coverage.ReadBackSlots != slotCount {
		t.Errorf("read_back_slots=%d, expected %d", result.Coverage.ReadBackSlots, slotCount)
	}
	result.checkLatency("repair_to_service_ms", result.Recovery.RepairToService, repairToServiceLimit)
}

// A restarted controller takes itself for a head under the initial roster. Its offer reaches the coordinators at about their deadline.
func TestOfferOfARestartedControllerCostsNoRound(t *testing.T) {
	t.Parallel()
	for seed := range 8 {
		for id := range 3 {
			for offset := 18; offset <= 22; offset++ {
				runSimulation(t, parseScenario(t, withoutLoss+"controllers: 3\nmax_faults: 1\nslots: 22\nseed: %d\nfaults: [{at_slot: 4, offset_ms: %d, action: kill, target: {ids: [%d]}, duration_ms: 4000}]", seed, offset, id), sim.Options{})
			}
		}
	}
}
