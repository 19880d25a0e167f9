package acceptance_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var clockSeedCount = flag.Uint64("clock-seeds", 60, "number of generated scenarios with clock faults")

func drawChoice[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawClockFault returns the keys of a fault without its times. Only wrongIDs get wrong clocks.
func drawClockFault(random *rand.Rand, wrongIDs []model.NodeID, hasRestarts bool) string {
	wrong := fmt.Sprintf("{ids: %s}", formatIDs(drawChoice(random, wrongIDs, []model.NodeID{drawChoice(random, wrongIDs...)})))
	target, sign := drawChoice(random, wrong, "{random: 1}", "{role: acceptor, count: 1}", "{role: acceptor, count: 2}"), drawChoice(random, -1, 1)
	step := fmt.Sprintf("action: clock_step, target: %s, step_ms: %d", wrong, sign*drawChoice(random, 10, 20, 30, 45, 60, 90, 200))
	// The checker's allowance for a process that starts with a wrong clock omits the delays of reordering, so no run has both.
	disturbance := fmt.Sprintf("action: reorder, target: %s, reorder_percent: %d, reorder_ms: %d", target, drawChoice(random, 30, 100), drawChoice(random, 20, 60, 120))
	if hasRestarts {
		disturbance = "action: kill, target: " + target
	}
	return drawChoice(random, step, step, disturbance, disturbance,
		fmt.Sprintf("action: clock_step, target: %s, step_ms: %d, every_slots: %d", wrong, sign*drawChoice(random, 2, 3, 5), drawChoice(random, 1, 2, 4)),
		fmt.Sprintf("action: clock_drift, target: %s, drift_ppm: %d", wrong, sign*model.MaxClockRatePPM),
		fmt.Sprintf("action: pause, target: %s", target),
		fmt.Sprintf("action: partition, target: %s, direction: %s", target, drawChoice(random, "both", "in", "out")),
		fmt.Sprintf("action: link_change, target: %s, link: {delay_ms: %d, jitter_ms: %d}", target, drawChoice(random, 10, 30, 60), drawChoice(random, 0, 25)),
	)
}

// generateClockScenario returns a scenario whose real links have no delay, and options that give each direction of a path up to the declared one.
func generateClockScenario(seed uint64) (string, sim.Options) {
	random := rand.New(rand.NewPCG(seed, 0))
	size, delayMs := drawChoice(random, 3, 4, 5, 7, 10, 12), drawChoice(random, 1, 5, 10, 25, 50)
	maxFaults := min(drawChoice(random, 1, 2), (size-1)/2)
	var text strings.Builder
	fmt.Fprintf(&text, `controllers: %d
max_faults: %d
slots: 160
seed: %d
link: {delay_ms: %d}
link_overrides: [{target: {all: true}, delay_ms: 0}]
proposals: {pattern: single}
policy: {confirmation_count: 1}
simulator: {clock_offset_ms: %d}
`, size, maxFaults, seed, delayMs, drawChoice(random, 0, 4))
	if random.IntN(2) == 0 {
		fmt.Fprintf(&text, "changes: [{at_slot: %d, replace_acceptors: {all: true}}]\n", random.IntN(40))
	}
	var wrongIDs []model.NodeID
	for _, id := range random.Perm(size)[:model.GetCommitteeSize(size, maxFaults)/2] {
		wrongIDs = append(wrongIDs, model.NodeID(id))
	}
	text.WriteString("faults:\n")
	hasRestarts := random.IntN(2) == 0
	if hasRestarts {
		// The checker allows for one acceptor that has started with a wrong clock, and not for several that confirm each other.
		wrongIDs = wrongIDs[:1]
		// A permanent fault keeps the checker from forgetting that a process has started with a wrong reference for steps.
		fmt.Fprintf(&text, "  - {at_slot: 0, action: clock_drift, target: {ids: %s}, drift_ppm: 10}\n", formatIDs(wrongIDs))
	}
	for range 6 + random.IntN(14) {
		fault, durationMs := drawClockFault(random, wrongIDs, hasRestarts), drawChoice(random, 60, 300, 1500, 6000)
		if strings.Contains(fault, "clock") {
			durationMs = drawChoice(random, 1500, 6000, 20_000)
		}
		fmt.Fprintf(&text, "  - {at_slot: %d, offset_ms: random, duration_ms: %d, %s}\n", random.IntN(130), durationMs, fault)
	}
	// Each controller's uplink is slower by its shift, and its downlink faster.
	delay, shifts := time.Duration(delayMs)*time.Millisecond/2, make([]time.Duration, size)
	for id := range shifts {
		shifts[id] = drawChoice(random, -delay/2, 0, delay/2)
	}
	fmt.Fprintf(&text, "# shifts: %v\n", shifts)
	return text.String(), sim.Options{IsSequential: true, GetExtraDelay: func(from, to model.NodeID) time.Duration { return delay + shifts[from] - shifts[to] }}
}

func TestClockFaultsOfAMinoritySplitNoOutputAndMakeNoMarkEarly(t *testing.T) {
	t.Parallel()
	for seed := range *clockSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			text, options := generateClockScenario(seed)
			summary, err := sim.Run(t.Context(), parseScenario(t, "%s", text), options)
			testutil.RequireNoError(t, err)
			for _, violation := range summary.Violations {
				// These two promises assume delays that the checker knows.
				if violation.Promise != check.PromiseRounds && violation.Promise != check.PromiseCost {
					t.Fatalf("%v\n%s", violation, text)
				}
			}
		})
	}
}
