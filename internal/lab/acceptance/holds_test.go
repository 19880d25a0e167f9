package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	holderID      = 10
	heldKilowatts = 60_000
	// holdSlot is the slot of the holder's only proposal, and holdFaultSlot that of the fault.
	holdSlot, holdFaultSlot = 2, 12
	dayOfSlots              = ", slot_count: 345600"
)

// writeHold returns a workload in which holderID proposes once, and another controller proposes 0 kW in every slot.
func writeHold(t *testing.T, keys string, slotCount int) string {
	rows := []string{fmt.Sprintf("%d,%d,%d", holdSlot, holderID, heldKilowatts)}
	for slot := range slotCount {
		rows = append(rows, fmt.Sprintf("%d,4,0", slot))
	}
	return fmt.Sprintf("slots: %d\n%s", slotCount, writeProposals(t, keys, rows...))
}

// checkHoldKept requires that no slot in [holdSlot, end) lowers the output, and that no controller applies a lower one.
func (r *runResult) checkHoldKept(end int) {
	r.t.Helper()
	for _, traced := range r.events {
		index := int(traced.Event.Slot - r.FirstSlot)
		if traced.Event.Kind == model.EventApplied && index >= holdSlot && index < end && traced.Event.Decision.OutputKilowatts != heldKilowatts {
			r.t.Fatalf("%v: controller=%d applied %+v of slot %d, expected %d kW", traced.Time, traced.Controller, traced.Event.Decision, index, heldKilowatts)
		}
	}
}

func TestSilentProposerRestoresNoLoadUntilARelease(t *testing.T) {
	t.Parallel()
	const releaseSlot, slotCount = 60, 100
	for name, silence := range map[string]struct{ proposalKeys, fault string }{
		"killed":                       {dayOfSlots, "action: kill"},
		"restarted":                    {dayOfSlots, "action: kill, duration_ms: 1000"},
		"restarted with an empty disk": {dayOfSlots, "action: kill, duration_ms: 1000, disk: empty"},
		"paused across the release":    {dayOfSlots, "action: pause, duration_ms: 15000"},
		"cut off across the release":   {dayOfSlots, "action: isolate, duration_ms: 15000"},
		"its master stops writing":     {", slot_count: 8, hold_until_lowered: true", "action: pause, duration_ms: 1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runSimulationWithStatuses(t, parseScenario(t, smallCluster+withoutLoss+`%sfaults:
  - {at_slot: %d, target: {ids: [%d]}, %s}
  - {at_slot: %d, action: release, target: {ids: [17]}}`, writeHold(t, silence.proposalKeys, slotCount), holdFaultSlot, holderID, silence.fault, releaseSlot), sim.Options{})
			result.checkHoldKept(releaseSlot)
			result.checkSlots(holdSlot, releaseSlot, "the held output", func(slot *slotRow) bool { return slot.OutputKilowatts == heldKilowatts })
			result.checkSlots(releaseSlot+2, slotCount, "no shed load", func(slot *slotRow) bool { return slot.OutputKilowatts == 0 })
			result.checkValidOutputs(slotCount-16, slotCount, 0)
		})
	}
}

func TestHoldEndsWithTheLastSlotOfADeadProposer(t *testing.T) {
	t.Parallel()
	const holdSlotCount, slotCount = 30, 44
	result := runSimulation(t, parseScenario(t, smallCluster+withoutLoss+"%sfaults: [{at_slot: %d, action: kill, target: {ids: [%d]}}]",
		writeHold(t, fmt.Sprint(", slot_count: ", holdSlotCount), slotCount), holdFaultSlot, holderID), sim.Options{})
	result.checkSlots(holdSlot, holdSlot+holdSlotCount, "the held output", func(slot *slotRow) bool { return slot.OutputKilowatts == heldKilowatts })
	// Every second steady slot has a census, which reaches the coordinators two slots later.
	result.checkSlots(holdSlot+holdSlotCount+3, slotCount, "no shed load", func(slot *slotRow) bool { return slot.OutputKilowatts == 0 })
}

func TestHoldSurvivesARestartOfTheWholeCluster(t *testing.T) {
	t.Parallel()
	// The first four acceptors are as many as may lose their disks.
	emptied := formatIDs(getTopology(parseScenario(t, smallCluster+"slots: 1")).Committee[:4])
	for _, action := range []string{"power_loss", "torn_write"} {
		for _, outageSlots := range []int{8, 240} {
			for name, extraFault := range map[string]string{
				"all disks kept":  "",
				"four disks lost": fmt.Sprintf(", {at_slot: %d, action: kill, target: {ids: %s}, duration_ms: %d, disk: empty}", holdFaultSlot+1, emptied, (outageSlots-1)*250),
			} {
				t.Run(fmt.Sprintf("%s,slots=%d,%s", action, outageSlots, name), func(t *testing.T) {
					t.Parallel()
					slotCount := holdFaultSlot + outageSlots + 32
					result := runSimulationWithStatuses(t, parseScenario(t, smallCluster+withoutLoss+"%sfaults: [{at_slot: %d, offset_ms: 30, action: %s, target: {all: true}, duration_ms: %d}%s]",
						writeHold(t, dayOfSlots, slotCount), holdFaultSlot, action, outageSlots*250, extraFault), sim.Options{})
					result.checkHoldKept(slotCount)
					result.checkValidOutputs(slotCount-16, slotCount, heldKilowatts)
				})
			}
		}
	}
}

func TestHoldSurvivesTheLossOfEveryDiskInTurn(t *testing.T) {
	t.Parallel()
	const size, periodSlots = 21, 8
	const slotCount = holdFaultSlot + (size+2)*periodSlots
	faults := ""
	for id := range size {
		faults += fmt.Sprintf("  - {at_slot: %d, offset_ms: random, action: kill, target: {ids: [%d]}, duration_ms: 300, disk: empty}\n", holdFaultSlot+id*periodSlots, id)
	}
	result := runSimulationWithStatuses(t, parseScenario(t, smallCluster+withoutLoss+"%sfaults:\n%s", writeHold(t, dayOfSlots, slotCount), faults), sim.Options{})
	result.checkHoldKept(slotCount)
	result.checkValidOutputs(slotCount-8, slotCount, heldKilowatts)
}

// A higher hold ends earlier, so none of them covers another.
func TestStormWith25HoldersStaysOnTime(t *testing.T) {
	t.Parallel()
	const holderCount, slotCount = 25, 160
	var rows []string
	for index := range holderCount {
		rows = append(rows, fmt.Sprintf("%d,%d,%d", 1+index, 7+index*39, 900_000-index*31_013))
	}
	source := loadScenario(t, "storm")
	source.Slots, source.Proposals = slotCount, parseScenario(t, "controllers: 1000\nmax_faults: 30\nslots: 1\n%s", writeProposals(t, dayOfSlots, rows...)).Proposals
	result := runSimulation(t, source, sim.Options{})
	result.checkSlots(1, slotCount, "the highest hold, decided within 150 ms", func(slot *slotRow) bool {
		return slot.OutputKilowatts == 900_000 && slot.DecisionMs > 0 && slot.DecisionMs <= 150
	})
	result.checkWithinBudget()
}
