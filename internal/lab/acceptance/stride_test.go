package acceptance_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const slowDiskCluster = `controllers: 12
max_faults: 2
link: {loss_percent: 0}
proposals: {pattern: zipf, per_slot: 3}
`

func TestSlowDisksCostAStrideUntilTheyRecover(t *testing.T) {
	t.Parallel()
	const settledSlot, repairSlot, slotCount = 160, 224, 280
	for syncMs, stride := range map[int]model.Stride{240: model.Stride2, 400: model.Stride2, 700: model.Stride4} {
		t.Run(fmt.Sprint("fsync_ms=", syncMs), func(t *testing.T) {
			t.Parallel()
			result := runSimulationWithStatuses(t, parseScenario(t, slowDiskCluster+
				"slots: %d\nfaults: [{at_slot: 4, action: slow_disk, target: {all: true}, fsync_ms: %d, duration_ms: 55000}]",
				slotCount, syncMs), sim.Options{})
			result.checkStatuses(settledSlot, slotCount, "a valid output", func(status *model.Status) bool { return status.Output.Valid })
			result.checkStatuses(settledSlot, repairSlot, "a stride and its reason", func(status *model.Status) bool {
				return status.Stride == stride && strings.Contains(status.StrideReason, "too slow")
			})
			result.checkSlots(settledSlot, repairSlot, "a setpoint in each instance, and else a refusal", func(slot *slotRow) bool {
				isInstance := (result.FirstSlot+model.Slot(slot.Index))%stride.CountSlots() == 0
				return slot.State == map[bool]string{true: report.StateDecided, false: report.StateRefused}[isInstance]
			})
			result.checkMarked(settledSlot, slotCount)
			result.checkOnTime(repairSlot+48, slotCount)
		})
	}
}

func TestStrideEndsSoonAfterItsCauseOnLinksWithLittleHeadroom(t *testing.T) {
	t.Parallel()
	const recoveredSlot, slotCount = 160, 200
	result := runSimulationWithStatuses(t, parseScenario(t, `controllers: 13
max_faults: 4
slots: %d
link: {delay_ms: 50}
proposals: {pattern: single}
faults: [{at_slot: 20, action: slow_disk, target: {all: true}, fsync_ms: 300, duration_ms: 10000}]`, slotCount), sim.Options{})
	if result.StrideRefusedSlots == 0 {
		t.Error("stride_refused_slots=0, expected a stride during the fault")
	}
	result.checkStatuses(recoveredSlot, slotCount, "no stride", func(status *model.Status) bool { return status.Stride == model.Stride1 })
}

// narrowCommittee needs a minimum stride of 2.
const narrowCommittee = `controllers: 60
max_faults: 12
link: {rate_kbit_s: 64, loss_percent: 0}
`

func TestMinimumStrideKeepsEveryProposalAndCount(t *testing.T) {
	t.Parallel()
	const slotCount = 80
	result := runSimulationWithEvents(t, parseScenario(t, narrowCommittee+"slots: %d\nproposals: {pattern: single}", slotCount), sim.Options{})
	if result.StrideRefusedSlots != slotCount/2 || result.MissedSlots != slotCount || result.ValidFraction < 1 || result.CountedFraction < 1 {
		t.Errorf("stride_refused_slots=%d missed_slots=%d valid_fraction=%g counted_fraction=%g, expected %d, %d, 1 and 1",
			result.StrideRefusedSlots, result.MissedSlots, result.ValidFraction, result.CountedFraction, slotCount/2, slotCount)
	}
	for _, traced := range result.events {
		if traced.Event.Kind == model.EventProposed && traced.Event.Slot%2 != 0 {
			t.Fatalf("controller=%d proposed for slot %d, expected only instances", traced.Controller, traced.Event.Slot)
		}
	}
	result.checkSlots(0, slotCount, "the highest proposal", func(slot *slotRow) bool { return slot.Kilowatts == slot.HighestKilowatts })
}

func TestOutputsStayValidUnderAStride(t *testing.T) {
	t.Parallel()
	for name, events := range map[string]string{
		"crashes":          "faults: [{at_slot: 10, offset_ms: random, action: kill, target: {random: 2}, duration_ms: 3000, disk: old, every_slots: 31, until_slot: 110}]",
		"policy change":    "changes: [{at_slot: 10, origin: 0, depth: 3}]",
		"committee change": "changes: [{at_slot: 10, origin: 0, max_faults: 11}]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runSimulation(t, parseScenario(t, narrowCommittee+
				"slots: 200\nproposals: {pattern: single}\nsimulator: {recovery_slots: 12}\n%s", events), sim.Options{})
			if result.ValidFraction < 0.97 || result.StrideRefusedSlots < 95 {
				t.Errorf("valid_fraction=%g stride_refused_slots=%d, expected at least 0.97 and 95", result.ValidFraction, result.StrideRefusedSlots)
			}
		})
	}
}

// With max_faults crashes on these links, a slot can exceed the round bound (T1).
func TestLateDecisionRefusesNoSlotThatAQuorumHasPromised(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, `controllers: 18
max_faults: 8
depth: 2
slots: 60
link: {rate_kbit_s: 10000, delay_ms: 100, jitter_ms: 2, loss_percent: 0, budget_per_slot: 32}
proposals: {pattern: single, min_kw: 0, max_kw: 1000000}
faults: [{at_slot: 11, offset_ms: random, action: kill, target: {random: 8}, duration_ms: 2320}]
simulator: {clock_offset_ms: 4, fsync_ms: 1}`)
	for source.Seed = 70490; source.Seed < 70510; source.Seed++ {
		summary, err := sim.Run(t.Context(), source, sim.Options{})
		if err != nil {
			t.Fatal(err)
		}
		for _, violation := range summary.Violations {
			if violation.Promise != check.PromiseRounds {
				t.Errorf("seed=%d: %v", source.Seed, violation)
			}
		}
	}
}
