package acceptance_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// A third of 1,000 sites raise their requests in three stages, each spread over two slots, and write 0 kW from slot 34 on.
// 14 sites that never ask for load lose power during the stages, and stay down.
func TestIdleSitesThatFailInAMassRaiseKeepNoLoadShed(t *testing.T) {
	t.Parallel()
	const siteCount, requesterCount, failedCount, highestKilowatts = 1000, 333, 14, 300_000
	stageSlots, sites := []int{12, 18, 24}, rand.New(rand.NewPCG(1, 0)).Perm(siteCount)
	writes, faults := []string{fmt.Sprintf("0,%d,0", sites[0])}, []string{}
	for index, site := range sites[:requesterCount] {
		for stage, slot := range stageSlots {
			writes = append(writes, fmt.Sprintf("%d,%d,%d", slot+index%2, site, (stage+1)*highestKilowatts/len(stageSlots)-index))
		}
		writes = append(writes, fmt.Sprintf("%d,%d,0", 34+index%2, site))
	}
	for index, site := range sites[requesterCount:][:failedCount] {
		slot := stageSlots[index%len(stageSlots)] - index%2
		faults = append(faults, fmt.Sprintf("{at_slot: %d, offset_ms: %d, action: kill, target: {ids: [%d]}}", slot, 15*index, site))
	}
	source := parseScenario(t, "controllers: %d\nmax_faults: 30\nzones: 20\nslots: 48\n%sfaults: [%s]",
		siteCount, writeProposals(t, dayOfSlots+", hold_until_lowered: true", writes...), strings.Join(faults, ", "))
	runSimulationWithStatuses(t, source, sim.Options{}).checkOutputSpans(outputSpan{30, 34, highestKilowatts}, outputSpan{44, 48, 0})
}
