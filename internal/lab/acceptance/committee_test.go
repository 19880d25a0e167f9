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
