package sim

import (
	"bytes"
	"fmt"
	"slices"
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

func TestGenerousLinkGetsNoMoreWorkThanItsProcessorCanDo(t *testing.T) {
	source := parseScenario(t, `link: {rate_kbit_s: 100000, budget_per_slot: 1024, cpu_factor: 20}
proposals: {pattern: emergency, per_slot: 20, trend: rising, gap_slots: 2, active_slots: 20, repeat_slots: 4, slot_count: 40}`)
	source.Controllers, source.MaxFaults, source.Slots = 500, 10, 16
	summary := runWithoutViolation(t, source, Options{})
	if summary.OnTimeFraction < 1 || summary.ShedMs.Max > 250 || summary.ValidFraction < 0.999 {
		t.Errorf("on time=%v shed=%v valid=%v, expected 1, at most 250 ms and at least 0.999",
			summary.OnTimeFraction, summary.ShedMs.Max, summary.ValidFraction)
	}
}

func TestOnlyAnUndeclaredSlowProcessorCanGetRoles(t *testing.T) {
	for isDeclared, expectsRelay := range map[bool]bool{true: false, false: true} {
		source := parseScenario(t, fmt.Sprintf("link_overrides: [{target: {every: 3}, declared: %v, cpu_factor: 40}]", isDeclared))
		source.Controllers, source.Slots = 150, 8
		hasSlowRelay := false
		summary := runWithoutViolation(t, source, Options{OnStatus: func(_ Time, status model.Status) {
			hasSlowRelay = hasSlowRelay || status.ID%3 == 0 && slices.Contains(status.Roles, model.RoleRelay)
		}})
		if hasSlowRelay != expectsRelay || summary.CPUCores == 0 {
			t.Errorf("declared=%v: slow relay=%v cpu_cores=%v, expected %v and above 0",
				isDeclared, hasSlowRelay, summary.CPUCores, expectsRelay)
		}
	}
}
