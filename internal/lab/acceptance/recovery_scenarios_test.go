package acceptance_test

import (
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestOutputsAreValidTenSecondsAfterTheLastFault(t *testing.T) {
	t.Parallel()
	const observedSlots = 200
	for name, lastFaultSlot := range map[string]int{
		"collapse-after-outage": 24, "dead-band-never-starts": 0, "no-start-128k": 0, "one-slow-acceptor": 44, "roster-table-full": 80,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, err := scenario.Load("../../../scenarios/recovery/" + name + ".yaml")
			if err != nil {
				t.Fatal(err)
			}
			first := lastFaultSlot + discoverySlots
			source.Slots = first + observedSlots
			validCount := 0
			for _, statuses := range runSimulationWithStatuses(t, source, sim.Options{}).statuses {
				for index := first; index < source.Slots; index++ {
					if statuses[index].Output.Valid {
						validCount++
					}
				}
			}
			if fraction := float64(validCount) / float64(source.Controllers*observedSlots); fraction < minValidFraction {
				t.Errorf("valid_fraction=%.4f from slot %d, expected at least %v", fraction, first, minValidFraction)
			}
		})
	}
}

func TestCrashEverySlotActsWithin1500ms(t *testing.T) {
	t.Parallel()
	result := runSimulation(t, loadScenario(t, "recovery/crash-every-slot"), sim.Options{})
	result.checkLatency("action_ms.max", result.ActionMs.Max, 1501*time.Millisecond)
}

func TestRestartOnASlowLinkCountsOutNoHealthyController(t *testing.T) {
	t.Parallel()
	runSimulation(t, loadScenario(t, "recovery/restart-erases-slowdown"), sim.Options{}).checkNoHealthyExcluded()
}

func TestAcceptorOnABackupLinkIsArmedAfterItsRestart(t *testing.T) {
	t.Parallel()
	const restartSlot = 44
	source := loadScenario(t, "recovery/probe-overload")
	runSimulationWithStatuses(t, source, sim.Options{}).checkStatuses(restartSlot+discoverySlots, source.Slots, "an armed output", func(status *model.Status) bool { return status.Output.Armed })
}

func TestSitesOnSoundLinksActTogetherBelowLossyRelays(t *testing.T) {
	t.Parallel()
	const firstSlot, lossyCount = 10 + 8, 4
	source := loadScenario(t, "recovery/lossy-relay")
	statuses := runSimulationWithStatuses(t, source, sim.Options{}).statuses
	lossy := statuses[0][source.Slots-1].Weak
	if len(lossy) != lossyCount {
		t.Fatalf("weak=%v, expected the %d lossy relays", lossy, lossyCount)
	}
	for index := firstSlot; index < source.Slots; index++ {
		outputs := map[uint32]int{}
		for id := range statuses {
			if !slices.Contains(lossy, id) {
				outputs[statuses[id][index].Output.Kilowatts]++
			}
		}
		if len(outputs) != 1 {
			t.Errorf("slot %d: the controller counts by output are %v, expected one output", index, outputs)
		}
	}
}
