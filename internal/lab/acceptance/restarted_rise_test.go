package acceptance_test

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// A rise to 10,000 kW is decided at the start of an outage. The demand is 15,000 kW when the absent sites restart.
func TestSurvivorsApplyNoSuspendedRiseThatRestartedSitesWithhold(t *testing.T) {
	t.Parallel()
	for _, delayMilliseconds := range []int{5, 40, 100} {
		t.Run(fmt.Sprint(delayMilliseconds), func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, "%sslots: 110\nlink: {delay_ms: %d, loss_percent: 0}\n%sfaults: [{%s}]", timelineCluster,
				delayMilliseconds, writeProposals(t, dayOfSlots, "0,23,0", "20,23,10000", "45,23,15000"), formatOutage(t, 20, 55))
			result := runSimulationWithStatuses(t, source, sim.Options{})
			result.checkOutputSpans(outputSpan{100, 110, 15000})
			for index := 56; index < source.Slots; index++ {
				for id, statuses := range result.statuses {
					if actual, expected := statuses[index].Output.Kilowatts, result.statuses[23][index].Output.Kilowatts; actual != expected {
						t.Fatalf("slot %d: controller=%d has output=%d, expected %d", index, id, actual, expected)
					}
				}
			}
		})
	}
}
