package acceptance_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestBlackoutRecoversAfterEachRepair(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "blackout")
	source.Simulator.RecoverySlots = 16
	result := runSimulation(t, source, sim.Options{})
	if result.MissedSlots == 0 {
		t.Error("missed_slots=0, expected an outage")
	}
	result.checkLatency("repair_to_service_ms", result.Recovery.RepairToService, repairToServiceLimit)
	result.checkNoOpenSlot()
	// The partition ends while the heads send this slot's decision, so most relays bypass them at once.
	const healSlot = 26
	result.checkSlots(0, len(result.slots), "every link within its budget", func(slot *slotRow) bool { return !slot.IsOverBudget || slot.Index == healSlot })
	testutil.ExpectFailure(t, "T4", "a certifier is sent more than its budget", result.slots[healSlot].IsOverBudget, true, false)
}

func TestSimultaneousRestartOf300ControllersStaysWithinBudget(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, parseScenario(t, `controllers: 1000
max_faults: 30
zones: 20
slots: 72
simulator: {recovery_slots: 8}
faults: [{at_slot: 4, offset_ms: 100, action: kill, target: {random: 300}, duration_ms: 8000}]`), sim.Options{})
	if result.Recovery.Restarts != 300 {
		t.Errorf("restarts=%d, expected 300", result.Recovery.Restarts)
	}
	result.checkWithinBudget()
	result.checkNoOpenSlot()
	result.checkLatency("repair_to_service_ms", result.Recovery.RepairToService, repairToServiceLimit)
}

// measureEngineBytes estimates the live heap that the protocol packages allocated, from the heap profile.
func measureEngineBytes() (total int64) {
	// The profile lags by up to two collections.
	for range 3 {
		runtime.GC()
	}
	recordCount, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*recordCount)
	recordCount, _ = runtime.MemProfile(records, false)
	for _, record := range records[:recordCount] {
		frames := runtime.CallersFrames(record.Stack())
		for frame, hasMore := frames.Next(); hasMore; frame, hasMore = frames.Next() {
			if strings.Contains(frame.Function, "/internal/protocol") {
				total += max(record.InUseBytes(), record.InUseObjects()*int64(runtime.MemProfileRate))
				break
			}
		}
	}
	return total
}

// The test is not parallel, because it reads the heap profile of the process.
func TestServiceReturnsAfterAnHourWithoutAQuorum(t *testing.T) {
	const (
		cutSlot, repairSlot = 8, 8 + 3600*4
		// The first sample is later than any window of the engine.
		firstSampleSlot = 1000
		// A leak of 4 bytes per slot in each controller exceeds this limit.
		maxGrowthBytes = 256 << 10
	)
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 2048
	source := parseScenario(t, `controllers: 7
max_faults: 2
slots: %d
simulator: {recovery_slots: 8}
faults: [{at_slot: %d, offset_ms: 25, action: isolate, target: {ids: [0, 1, 2, 3]}, duration_ms: 3600000}]`, repairSlot+240, cutSlot)
	var engineBytes []int64
	result := runSimulation(t, source, sim.Options{OnDatagram: func(datagram sim.TracedDatagram) {
		if index := datagram.SentAt.SlotIndex; len(engineBytes) == 0 && index >= firstSampleSlot || len(engineBytes) == 1 && index >= repairSlot-8 {
			engineBytes = append(engineBytes, measureEngineBytes())
		}
	}})
	// Closing can still decide a slot at either end of the outage, from the votes of a minority.
	result.checkSlots(cutSlot+4, repairSlot-16, "a refusal", func(slot *slotRow) bool { return slot.State == report.StateRefused })
	result.checkLatency("repair_to_service_ms", result.Recovery.RepairToService, repairToServiceLimit)
	result.checkOnTime(repairSlot+9, source.Slots)
	result.checkNoOpenSlot()
	result.checkWithinBudget()
	if len(engineBytes) != 2 || engineBytes[0] == 0 || engineBytes[1]-engineBytes[0] > maxGrowthBytes {
		t.Errorf("engineBytes=%v, expected two samples with a growth of at most %d", engineBytes, maxGrowthBytes)
	}
}
