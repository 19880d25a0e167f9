package acceptance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const largeCommittee = `controllers: 100
max_faults: 30
proposals: {pattern: single, active_slots: 3, gap_slots: 200}
`

// The survivors presume slow links for 4 s in every 8 s, so the lengths of the outage cover that period.
func TestServiceReturnsInTimeAfterALongLossOfTheQuorum(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]string{
		"restart": `{at_slot: 1, offset_ms: 150, action: kill, target: {role: acceptor, count: 34}, duration_ms: %d}`,
		"cut": `{at_slot: 1, offset_ms: 150, action: kill, target: {role: acceptor, count: 20}},
  {at_slot: 1, offset_ms: 150, action: isolate, target: {role: acceptor, count: 20}, duration_ms: %d}`,
		"pause": `{at_slot: 1, offset_ms: 150, action: kill, target: {role: acceptor, count: 20}},
  {at_slot: 1, offset_ms: 150, action: pause, target: {role: acceptor, count: 20}, duration_ms: %d}`,
	} {
		for outageSeconds := 11; outageSeconds < 19; outageSeconds += 2 {
			t.Run(fmt.Sprintf("%s/%ds", name, outageSeconds), func(t *testing.T) {
				t.Parallel()
				result := runSimulation(t, parseScenario(t, largeCommittee+"slots: %d\nfaults: ["+faults+"]", 4*outageSeconds+24, 1000*outageSeconds), sim.Options{})
				result.checkLatency("repair_to_service_ms", result.Recovery.RepairToService, repairToServiceLimit)
			})
		}
	}
}

// With t acceptors dead, each of the others is needed. The first reads of those that start first time out before the last have started.
// runStaggeredRestart restarts all but t acceptors in ten groups. span is the time from the first start to the last.
func runStaggeredRestart(t *testing.T, header string, intervalMs int) (result *runResult, span time.Duration) {
	t.Helper()
	const groupCount, firstStartMs = 10, 1100
	faults, spanMs := "{at_slot: 1, action: kill, target: {role: acceptor, count: 30}}", (groupCount-1)*intervalMs
	for group := range groupCount {
		faults += fmt.Sprintf(", {at_slot: 1, offset_ms: 1, action: kill, target: {every: %d, offset: %d}, duration_ms: %d}",
			groupCount, group, firstStartMs+group*intervalMs)
	}
	source := parseScenario(t, header+"slots: %d\nfaults: [%s]", spanMs/250+24, faults)
	return runSimulation(t, source, sim.Options{}), time.Duration(spanMs) * time.Millisecond
}

func TestAllAreLiveInTimeAfterAStaggeredRestart(t *testing.T) {
	t.Parallel()
	for _, intervalMs := range []int{330, 400, 660} {
		t.Run(fmt.Sprintf("%dms", intervalMs), func(t *testing.T) {
			t.Parallel()
			result, span := runStaggeredRestart(t, largeCommittee, intervalMs)
			result.checkLatency("restart_to_live_ms", result.Recovery.RestartToLive, span+repairToServiceLimit)
		})
	}
}

func TestKnownIssueStaggeredRestartDelaysService(t *testing.T) {
	t.Parallel()
	// About one seed in ten is late, and the search ends there.
	const maxSeedCount = 80
	isLate := false
	for seed := 1; seed <= maxSeedCount && !isLate; seed++ {
		result, span := runStaggeredRestart(t, fmt.Sprintf("%sseed: %d\n", largeCommittee, seed), 660)
		isLate = float64(result.Recovery.RepairToService) > float64((span + repairToServiceLimit).Milliseconds())
	}
	testutil.ExpectFailure(t, "T6", "service is late", isLate, true, false)
}
