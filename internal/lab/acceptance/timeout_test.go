package acceptance_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (r *runResult) checkNoHealthyExcluded() {
	r.t.Helper()
	r.checkSlots(0, len(r.slots), "no healthy controller counted out", func(slot *slotRow) bool { return !slot.HasHealthyExcluded })
}

func (r *runResult) checkMismatch(limit time.Duration) {
	r.t.Helper()
	if total := float64(r.OutputMismatchMs.Total); total > float64(limit.Milliseconds()) {
		r.t.Errorf("output_mismatch_ms.total=%.1f, expected at most %v", total, limit)
	}
}

// findRelay returns a relay of the scenario in header and its children, of which there are at least 3.
func findRelay(t *testing.T, header string) (relay model.NodeID, children []model.NodeID) {
	t.Helper()
	calm := runSimulation(t, parseScenario(t, "%s", header), sim.Options{})
	topology := getTopology(calm.source)
	layout := topology.GetLayout(calm.FirstSlot, topology.Initial)
	for len(layout.GetPosition(relay).Children) < 3 {
		relay++
	}
	for _, index := range layout.GetPosition(relay).Children {
		children = append(children, layout.GetOccupant(index))
	}
	return relay, children
}

func TestCrashInEverySlotDelaysActionByAtMostOneSlot(t *testing.T) {
	t.Parallel()
	for _, delayMs := range []int{5, 20, 50} {
		t.Run(fmt.Sprint("delay_ms=", delayMs), func(t *testing.T) {
			t.Parallel()
			source := parseScenario(t, `controllers: 100
max_faults: 16
slots: 48
link: {delay_ms: %d}
faults: [{at_slot: 12, offset_ms: random, action: kill, target: {random: 1}, duration_ms: 1500, every_slots: 1, until_slot: 36}]`, delayMs)
			result := runSimulation(t, source, sim.Options{})
			actionDelay := getTopology(source).Initial.GetName().ActionDelay
			result.checkLatency("action_ms.p50", result.ActionMs.P50, (actionDelay+1).GetStart()+5*time.Millisecond)
			// A crash that also delays the decision, or loses acknowledgements, costs one more.
			result.checkLatency("action_ms.max", result.ActionMs.Max, (actionDelay+2).GetStart()+5*time.Millisecond)
			result.checkNoHealthyExcluded()
			result.checkMarked(0, len(result.slots))
		})
	}
}

func TestMassFailureIsCountedOutAndTheSurvivorsActTogether(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		faults                     string
		actionLimit, mismatchLimit time.Duration
	}{
		"zone": {"{at_slot: 8, action: kill, target: {zone: 3}}", 550 * time.Millisecond, 50 * time.Millisecond},
		"zone and fallback": {`{at_slot: 8, action: kill, target: {zone: 3}},
  {at_slot: 8, action: link_change, target: {random: 10}, link: {rate_kbit_s: 2000, delay_ms: 30, jitter_ms: 20, loss_percent: 1}}`, 760 * time.Millisecond, 500 * time.Millisecond},
		"two fifths": {"{at_slot: 8, action: kill, target: {every: 5, offset: 1}}, {at_slot: 8, action: kill, target: {every: 5, offset: 3}}", 2 * time.Second, 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runSimulation(t, parseScenario(t, "controllers: 200\nmax_faults: 6\nzones: 20\nmax_excluded: 99\nslots: 24\nfaults: [%s]", test.faults), sim.Options{})
			result.checkLatency("action_ms.max", result.ActionMs.Max, test.actionLimit)
			result.checkMismatch(test.mismatchLimit)
		})
	}
}

func TestShortAbsenceIsWaitedForAtEveryOffset(t *testing.T) {
	t.Parallel()
	const header = largeCluster + withoutLoss + "slots: 8\n"
	relay, children := findRelay(t, header)
	const absence = "{at_slot: 2, offset_ms: %%d, action: %s, target: {ids: [%d]}, duration_ms: 300}"
	const crash = ", {at_slot: 2, offset_ms: %d, action: kill, target: {ids: [%d]}}"
	leafPause := fmt.Sprintf(absence, "pause", children[0])
	for name, faults := range map[string]string{
		"paused relay": fmt.Sprintf(absence, "pause", relay),
		"cut-off leaf": fmt.Sprintf(absence, "isolate", children[0]),
		"paused leaf of a relay that dies before the decision": leafPause + fmt.Sprintf(crash, 0, relay),
		"paused leaf of a relay that dies after the decision":  leafPause + fmt.Sprintf(crash, 68, relay),
	} {
		for offsetMs := 35; offsetMs < 190; offsetMs += 15 {
			t.Run(fmt.Sprintf("%s,offset_ms=%d", name, offsetMs), func(t *testing.T) {
				t.Parallel()
				runSimulation(t, parseScenario(t, header+"faults: ["+faults+"]", offsetMs), sim.Options{}).checkNoHealthyExcluded()
			})
		}
	}
}

func TestPauseOnANarrowLinkIsWaitedFor(t *testing.T) {
	t.Parallel()
	runSimulation(t, loadScenario(t, "recovery/pause-on-narrow-link"), sim.Options{}).checkNoHealthyExcluded()
}

func TestLeavesOfALossyRelayActWithTheOthers(t *testing.T) {
	t.Parallel()
	const header = largeCluster + withoutLoss + "slots: 40\n"
	relay, _ := findRelay(t, header)
	result := runSimulationWithEvents(t, parseScenario(t, header+"faults: [{at_slot: 2, action: link_change, target: {ids: [%d]}, link: {loss_percent: 50}}]", relay), sim.Options{})
	appliedAt := map[model.Slot][]time.Duration{}
	for _, traced := range result.events {
		if slot := traced.Event.Slot; traced.Event.Kind == model.EventApplied && traced.Controller != relay && slot > result.FirstSlot && int(slot-result.FirstSlot) < len(result.slots) {
			appliedAt[slot] = append(appliedAt[slot], getElapsed(traced.Time))
		}
	}
	for slot, times := range appliedAt {
		if spread := slices.Max(times) - slices.Min(times); len(times) != result.Controllers-1 || spread > 5*time.Millisecond {
			t.Errorf("slot %d: %d controllers applied it within %v, expected all but the relay within 5 ms", slot-result.FirstSlot, len(times), spread)
		}
	}
	if len(appliedAt) < len(result.slots)/2 {
		t.Errorf("%d slots were applied, expected at least half of %d", len(appliedAt), len(result.slots))
	}
}
