package acceptance_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func loadShortOverload(t *testing.T) *scenario.Scenario {
	t.Helper()
	source, err := scenario.Load("testdata/withholding-after-overload.yaml")
	testutil.RequireNoError(t, err)
	return source
}

func TestShortOverloadDoesNotDisarmTheCluster(t *testing.T) {
	t.Parallel()
	for seedOffset := range int64(3) {
		t.Run(fmt.Sprintf("seed+%d", seedOffset), func(t *testing.T) {
			t.Parallel()
			source, disarmedCounts := loadShortOverload(t), map[int]int{}
			firstIndex := source.Slots - source.Simulator.RecoverySlots
			source.Seed, source.Simulator.RecoverySlots = source.Seed+seedOffset, 0
			runSimulation(t, source, sim.Options{OnStatus: func(at sim.Time, status model.Status) {
				if !at.IsWarmUp && !status.Output.Armed {
					disarmedCounts[at.SlotIndex]++
				}
			}})
			for index := firstIndex; index < source.Slots; index++ {
				if disarmedCounts[index] > source.MaxFaults {
					t.Errorf("slot %d: %d outputs are disarmed, expected at most max_faults=%d", index, disarmedCounts[index], source.MaxFaults)
				}
			}
		})
	}
}

func TestShortOverloadDisarmsNoSiteAfterwards(t *testing.T) {
	t.Parallel()
	const seedCount = 20
	for offset := range int64(seedCount) {
		source := loadShortOverload(t)
		source.Seed += offset
		t.Run(fmt.Sprintf("seed=%d", source.Seed), func(t *testing.T) {
			t.Parallel()
			if _, err := sim.Run(t.Context(), source, sim.Options{}); err != nil && (strings.Contains(err.Error(), "was disarmed for") || strings.Contains(err.Error(), "are fenced")) {
				t.Error(err)
			}
		})
	}
}
