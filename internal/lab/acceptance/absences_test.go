package acceptance_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

var absenceSeedCount = flag.Int("absence-seeds", 2, "number of seeds of TestPlannedAbsencesDelayNoSlot")

const (
	tinyCluster    = "controllers: 7\nmax_faults: 2\nzones: 3\n"
	standingStages = "proposals: {pattern: stages, per_slot: 3, stage_count: 4, mean_hold_slots: 40, min_kw: 100, max_kw: 400}\n"
	// absenceToleranceMs covers the jitter, and the bytes that a new roster adds to a decision. A timeout costs 300 ms, and a third round 60.
	absenceToleranceMs = 20
	// steadyToleranceMs adds that a slot with a new roster is not steady: its verdict follows the acknowledgements, instead of coming with the decision.
	steadyToleranceMs = 40
)

// getLatencies returns the time to the decision, and then to each depth.
func (s *slotRow) getLatencies() []float64 { return append([]float64{s.DecisionMs}, s.KnownMs...) }

// checkNoSlowerThan requires that no slot is decided or marked later than the slowest of baseline. The first slot follows the warm-up's steady ones, and is left out.
func (r *runResult) checkNoSlowerThan(baseline *runResult, toleranceMs float64) {
	r.t.Helper()
	for level := range r.source.Depth + 1 {
		limit := 0.0
		for index := 1; index < len(baseline.slots); index++ {
			limit = max(limit, baseline.slots[index].getLatencies()[level]+toleranceMs)
		}
		r.checkSlots(1, len(r.slots), fmt.Sprintf("level %d within %.0f ms", level, limit), func(slot *slotRow) bool {
			return slot.getLatencies()[level] > 0 && slot.getLatencies()[level] <= limit
		})
	}
}

// countPlannedAbsences requires that no output is invalid for another cause, and that no controller reports a problem with a peer.
func (r *runResult) countPlannedAbsences() (endedCount int) {
	r.t.Helper()
	isAbsent := map[model.NodeID]bool{}
	for _, traced := range r.events {
		switch event, id := &traced.Event, traced.Controller; {
		case event.Kind == model.EventFenced && (strings.Contains(event.Reason, "in maintenance") || strings.Contains(event.Reason, "shutting down")):
			isAbsent[id] = true
		case event.Kind == model.EventOutputChanged && event.Output.Valid && isAbsent[id]:
			isAbsent[id] = false
			endedCount++
		case event.Kind == model.EventFenced, event.Kind == model.EventPeerProblem, event.Kind == model.EventOutputChanged && !event.Output.Valid && !isAbsent[id]:
			r.t.Fatalf("%v: controller=%d has the event %+v", traced.Time, id, *event)
		}
	}
	return endedCount
}

func TestPlannedAbsencesDelayNoSlot(t *testing.T) {
	t.Parallel()
	var everyID []string
	for id := range 7 {
		everyID = append(everyID, fmt.Sprintf("{ids: [%d]}", id))
	}
	everyRole := []string{"{role: relay, count: 1}", "{role: acceptor, count: 1}", "{role: coordinator, count: 1}", "{random: 1}"}
	for name, test := range map[string]struct {
		cluster     string
		targets     []string
		gapSlots    int
		toleranceMs float64
	}{
		"rolling":      {tinyCluster, everyID, 14, absenceToleranceMs},
		"narrow links": {tinyCluster + "link_overrides: [{target: {all: true}, declared: true, rate_kbit_s: 256}]\n", everyID, 24, absenceToleranceMs},
		"relays":       {mediumCluster, everyRole, 14, absenceToleranceMs},
		"steady":       {smallCluster + standingStages, everyRole, 41, steadyToleranceMs},
		"long links":   {smallCluster + "link_overrides: [{target: {all: true}, declared: true, delay_ms: 25}]\n", everyRole, 28, absenceToleranceMs},
	} {
		for seed := range *absenceSeedCount {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				common := test.cluster + withoutLoss + fmt.Sprintf("seed: %d\nslots: %d\n", seed, 8+len(test.targets)*test.gapSlots)
				baseline := runSimulation(t, parseScenario(t, "%s", common), sim.Options{})
				for _, action := range []string{"shutdown, duration_ms: 0", "shutdown, duration_ms: 1700", "maintenance, duration_ms: 2000"} {
					faults := "faults:\n"
					for index, target := range test.targets {
						faults += fmt.Sprintf("  - {at_slot: %d, offset_ms: random, target: %s, action: %s}\n", 4+index*test.gapSlots, target, action)
					}
					t.Log(action)
					result := runSimulationWithEvents(t, parseScenario(t, "%s", common+faults), sim.Options{})
					result.checkNoSlowerThan(baseline, test.toleranceMs)
					result.checkSlots(0, len(result.slots), "the highest proposal", func(slot *slotRow) bool { return slot.Kilowatts >= slot.HighestKilowatts })
					if count := result.countPlannedAbsences(); count != len(test.targets) {
						t.Errorf("%d controllers left and returned, expected %d", count, len(test.targets))
					}
				}
			})
		}
	}
}

// A restarted controller takes itself for a head by the initial roster. Its clock can be ahead of that of the true head.
func TestRestartedControllerHidesNoProposalOfAnother(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, withoutLoss+`controllers: 12
max_faults: 4
slots: 800
proposals: {pattern: zipf, per_slot: 24, zipf_exponent: 1.1}
simulator: {clock_offset_ms: 1}
faults: [{at_slot: 4, offset_ms: random, action: shutdown, target: {random: 4}, duration_ms: 0, every_slots: 11}]`)
	result := runSimulation(t, source, sim.Options{})
	result.checkSlots(0, source.Slots, "the highest proposal", func(slot *slotRow) bool { return slot.Kilowatts >= slot.HighestKilowatts })
}

func TestFrequentMaintenanceIsNotDamped(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, smallCluster+withoutLoss+`slots: 80
faults: [{at_slot: 5, action: maintenance, target: {ids: [3]}, duration_ms: 600, every_slots: 7, until_slot: 68}]`)
	result := runSimulationWithStatuses(t, source, sim.Options{})
	result.checkStatuses(7, 8, "controller 3 in maintenance", func(status *model.Status) bool { return slices.Equal(status.InMaintenance, []model.NodeID{3}) })
	if count := result.countPlannedAbsences(); count != 10 {
		t.Errorf("the controller returned %d times, expected 10", count)
	}
}

// On a slow network, every acceptor requests a condition in every round. The tally must also keep the requests that end an absence.
func TestMaintenanceOfTheHighestIDsEndsOnASlowNetwork(t *testing.T) {
	t.Parallel()
	runSimulation(t, parseScenario(t, `controllers: 21
max_faults: 10
slots: 120
faults:
  - {at_slot: 2, action: maintenance, target: {ids: [19, 20]}, duration_ms: 15000}
  - {at_slot: 12, action: link_change, target: {all: true}, link: {delay_ms: 30}}
simulator: {recovery_slots: 12}`), sim.Options{})
}
