package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestSlowerAndSharedCoresDelayDecisions(t *testing.T) {
	runWithCores := func(factor, controllersPerCore int) *report.Summary {
		settings := fmt.Sprintf("simulator: {cpu_factor: %d, controllers_per_core: %d}", factor, controllersPerCore)
		return runWithoutViolation(t, parseScenario(t, settings), Options{})
	}
	free, slow, slower, shared := runWithCores(0, 1), runWithCores(10, 1), runWithCores(20, 1), runWithCores(10, 21)
	for name, pair := range map[string][2]*report.Summary{"slow": {free, slow}, "slower": {slow, slower}, "shared": {slow, shared}} {
		if before, after := pair[0].DecisionMs.P50, pair[1].DecisionMs.P50; after < before+2 {
			t.Errorf("%s cores: decision p50=%v, expected at least 2 ms above %v", name, after, before)
		}
	}
	if ratio := slower.CPUCores / slow.CPUCores; free.CPUCores != 0 || ratio < 1.5 || ratio > 2.5 {
		t.Errorf("cpu_cores=%v, %v and %v for the factors 0, 10 and 20, expected proportional values", free.CPUCores, slow.CPUCores, slower.CPUCores)
	}
}

func TestSharedCoresAreDeterministicUnderFaults(t *testing.T) {
	source := parseScenario(t, `simulator: {cpu_factor: 2, controllers_per_core: 20, recovery_slots: 8}
faults:
  - {at_slot: 2, offset_ms: random, action: kill, target: {random: 2}, duration_ms: 1, every_slots: 4, until_slot: 12}
  - {at_slot: 3, offset_ms: random, action: pause, target: {random: 2}, duration_ms: 300, every_slots: 4, until_slot: 12}`)
	source.Controllers = 2 * minShardSize
	if !bytes.Equal(readResults(t, source, true), readResults(t, source, false)) {
		t.Error("the sequential and the parallel run have different results")
	}
}

func TestEachControllerIsChargedOnceForASharedTree(t *testing.T) {
	s, err := newSimulation(parseScenario(t, "simulator: {cpu_factor: 1}"), Options{})
	testutil.RequireNoError(t, err)
	chargeTree := func(id model.NodeID, members *roster.Roster) time.Duration {
		host := &s.controllers[id]
		if host.process == nil {
			host.process = new(process)
		}
		start := s.mainShard.chargeCPUTime(host, 0)
		s.mainShard.topology.GetTree(s.launchSlot, members)
		s.mainShard.chargeEffects(host)
		return (host.processor.busyUntil - start) / time.Duration(len(s.controllers))
	}
	slowed := &roster.Roster{Conditions: roster.Entries{{ID: 3, Condition: roster.Condition{Slowdown: roster.Slowdown{Delay: 20}}}}}
	treeCost := buildCosts[overlay.ItemTree]
	testutil.RequireEqual(t, "first use", chargeTree(0, slowed), buildCosts[overlay.ItemShape]+treeCost)
	testutil.RequireEqual(t, "second use", chargeTree(0, slowed), 0)
	testutil.RequireEqual(t, "another tree of the shape", chargeTree(0, &roster.Roster{}), treeCost)
	testutil.RequireEqual(t, "another controller", chargeTree(1, slowed), buildCosts[overlay.ItemShape]+treeCost)
}
