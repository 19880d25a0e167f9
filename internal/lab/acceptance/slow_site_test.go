package acceptance_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// slowSiteScenario has one site on a long link. Every site proposes a new value in each slot, and no offer is lost.
const slowSiteScenario = `
name: slow-site
controllers: 12
max_faults: 2
slots: 80
link: {loss_percent: 0}
link_overrides: [{target: {ids: [7]}, delay_ms: %d, jitter_ms: 20}]
proposals: {pattern: all, min_kw: 1000, max_kw: 900000}
`

func TestNoDecisionWaitsForASlowSiteAndItsProposalsCount(t *testing.T) {
	t.Parallel()
	for _, delayMs := range []int{200, 300, 400} {
		t.Run(fmt.Sprintf("delay_ms=%d", delayMs), func(t *testing.T) {
			t.Parallel()
			result := runSimulation(t, parseScenario(t, slowSiteScenario, delayMs), sim.Options{})
			if actual := result.LinkClasses[0].OnTimeFraction; actual < 1 {
				t.Errorf("on_time_fraction=%v at the other sites, expected 1", actual)
			}
			if result.HighestFraction < 1 {
				t.Errorf("highest_fraction=%v, expected 1", result.HighestFraction)
			}
			// The decision, the acknowledgement and the certificate each cross the slow link.
			threeHops := 3 * time.Duration(delayMs+20) * time.Millisecond
			result.checkLatency("slowest action_ms", result.ActionMs.Max, threeHops*5/4+200*time.Millisecond)
			if result.UninformedChanges > 0 {
				t.Errorf("uninformed_changes=%d, expected 0", result.UninformedChanges)
			}
		})
	}
}

// Until the roster drops the slowdown, the offers of site 7 arrive more than a slot before their own.
func TestProposalsCountWhileASlowLinkRecovers(t *testing.T) {
	t.Parallel()
	recovery := "faults: [{at_slot: 8, action: link_change, target: {ids: [7]}, link: {delay_ms: 5, jitter_ms: 2}}]"
	source := parseScenario(t, slowSiteScenario+recovery, 400)
	if result := runSimulation(t, source, sim.Options{}); result.HighestFraction < 1 {
		t.Errorf("highest_fraction=%v, expected 1", result.HighestFraction)
	}
}

// A roster records at most 440 ms, so site 7 is the only one whose offers are later than scheduled.
func TestRequestIsShedFromALinkBeyondTheLongestRecordedDelay(t *testing.T) {
	t.Parallel()
	const kilowatts = 50_000
	path := filepath.Join(t.TempDir(), "proposals.csv")
	testutil.RequireNoError(t, os.WriteFile(path, fmt.Appendf(nil, "slot,controller,setpoint_kw\n0,3,0\n80,7,%d\n", kilowatts), 0o600))
	result := runSimulation(t, parseScenario(t, `controllers: 21
max_faults: 4
slots: 110
proposals: {pattern: file, path: %q, slot_count: 345600}
faults: [{at_slot: 10, action: link_change, target: {ids: [7]}, link: {delay_ms: 800}}]`, path), sim.Options{})
	testutil.RequireEqual(t, "last output kW", result.slots[len(result.slots)-1].OutputKilowatts, kilowatts)
}
