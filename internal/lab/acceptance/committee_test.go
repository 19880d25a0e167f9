package acceptance_test

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestChangeOfTheCommitteeDelaysNoSlotAndHoldsNoOutput(t *testing.T) {
	t.Parallel()
	for _, edit := range []string{"replace_acceptors: {all: true}", "max_faults: 12", "max_faults: 2"} {
		t.Run(edit, func(t *testing.T) {
			t.Parallel()
			source := parseChangeScenario(t, 90, edit)
			result := runSimulationWithStatuses(t, source, sim.Options{})
			result.checkChangeInForce(0, 12*time.Second)
			result.checkOnTime(0, source.Slots)
			result.checkMarked(0, source.Slots)
			result.checkWithinBudget()
			result.checkNoFence()
			result.checkStatuses(changeSlot, source.Slots, "a valid output of this or the previous slot", func(status *model.Status) bool {
				return status.Output.Valid && status.Output.Slot >= status.Slot-1
			})
		})
	}
}

func TestWholeCommitteeIsReplacedInTheStorm(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "storm")
	source.Slots, source.Changes = 90, []scenario.Change{{AtSlot: changeSlot, Origin: new(999), ReplacedAcceptors: &scenario.Target{All: true}}}
	result := runSimulation(t, source, sim.Options{})
	result.checkChangeInForce(0, 30*time.Second)
	result.checkOnTime(0, source.Slots)
	result.checkWithinBudget()
}

// erodingCluster has 15 acceptors, and requests that keep changing the output.
const erodingCluster = `controllers: 60
max_faults: 6
max_excluded: 29
zones: 6
proposals: {pattern: stages, per_slot: 20, stage_count: 4, mean_hold_slots: 5}
`

func TestDeadAcceptorsAreReplacedBeforeTheNextWave(t *testing.T) {
	t.Parallel()
	// The first wave leaves a bare majority, and the second one kills a majority of the first committee.
	source := parseScenario(t, erodingCluster+`slots: 200
faults:
  - {at_slot: 10, action: kill, target: {role: acceptor, count: 7}}
  - {at_slot: 150, action: kill, target: {role: acceptor, count: 6}}`)
	result := runSimulationWithStatuses(t, source, sim.Options{})
	if len(result.ReplacementSlots) != 1 {
		t.Fatalf("replacement slots=%v, expected one", result.ReplacementSlots)
	}
	result.checkStatuses(40, 149, "a valid output", func(status *model.Status) bool { return status.Output.Valid })
	result.checkOnTime(170, source.Slots)
}

func TestAcceptorsGetTheirSeatsBackAfterAPartition(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, erodingCluster+`slots: 280
acceptor_timeout_ms: 10000
faults: [{at_slot: 10, action: isolate, target: {zone: 0}, duration_ms: 30000}]`)
	result := runSimulationWithStatuses(t, source, sim.Options{})
	if len(result.ReplacementSlots) != 2 {
		t.Fatalf("replacement slots=%v, expected a replacement and a return", result.ReplacementSlots)
	}
	result.checkStatuses(146, source.Slots, "a valid output", func(status *model.Status) bool { return status.Output.Valid })
	result.checkStatuses(source.Slots-1, source.Slots, "no substitute", func(status *model.Status) bool {
		return len(status.Configuration.Current.Cluster.Substitutions) == 0
	})
}
