package acceptance_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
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
