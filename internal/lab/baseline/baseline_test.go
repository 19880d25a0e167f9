package baseline

import (
	"context"
	"errors"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/plan/bounds"
)

const testControllers, testMaxFaults = 200, 12

func newTestScenario() *scenario.Scenario {
	source := scenario.New(testControllers, testMaxFaults, 1)
	source.Zones = 10
	return source
}

// runExperiment returns the results, and a function that fails the test with the table unless a condition holds.
func runExperiment(t *testing.T, run func(context.Context, *scenario.Scenario) (*Table, error)) ([]Result, func(bool, string)) {
	t.Parallel()
	table, err := run(t.Context(), newTestScenario())
	if err != nil {
		t.Fatal(err)
	}
	return table.Results, func(isMet bool, expected string) {
		t.Helper()
		if !isMet {
			t.Errorf("expected %s in:\n%s", expected, table.FormatMarkdown())
		}
	}
}

func TestAllToAllIsCorrectButQuadratic(t *testing.T) {
	results, require := runExperiment(t, compareAllToAll)
	unpaced, paced, lifted, engine := results[0], results[1], results[2], results[3]
	for _, result := range []Result{paced, lifted} {
		require(result.MaxRounds == 2 && result.Stragglers == 0 && result.SplitSlots == 0, "agreement in 2 rounds")
		require(result.Datagrams == 2*testControllers*(testControllers-1), "2n(n-1) datagrams")
	}
	require(unpaced.Stragglers == testControllers && unpaced.BusiestLink == testControllers-1, "no decision over budget")
	require(paced.BusiestLink == 128 && paced.Latency > lifted.Latency, "pacing to keep the budget, at a higher latency")
	require(engine.Datagrams < 10*testControllers && engine.Latency < lifted.Latency, "a linear and faster engine")
}

func TestChainSlowsLaterSlotsUnlessRotationAdapts(t *testing.T) {
	results, require := runExperiment(t, compareChain)
	fixed, advancing, engine := results[0], results[1], results[2]
	require(fixed.FaultSlotRounds == testMaxFaults+1 && fixed.MeanRounds == testMaxFaults+1 && fixed.OnTimeFraction == 0, "t+1 rounds in every slot of the fixed order")
	require(advancing.MaxRounds == testMaxFaults+1 && advancing.MeanRounds < 2 && advancing.OnTimeFraction > 0.9, "t+1 rounds once per rotation")
	require(fixed.SplitSlots+advancing.SplitSlots == 0, "no split from crashes alone")
	require(engine.FaultSlotRounds > 2 && engine.MaxRounds == 2 && engine.OnTimeFraction == 1, "2 rounds in the engine's later slots")
}

func TestPauseSplitsOrExcludesUnderTimeouts(t *testing.T) {
	results, require := runExperiment(t, comparePauses)
	unguarded, guarded, engine := results[0], results[1], results[2]
	const pauseCount = pauseSlots / pausePeriodSlots
	require(unguarded.SplitSlots >= pauseCount && guarded.SplitSlots == 0, "a split at each pause, unless the coordinator checks its clock")
	require(guarded.CountedOutSlots == pauseCount && engine.CountedOutSlots == 0, "only the baseline to count a paused controller out")
}

func TestFloodingTradesCallsAgainstStragglers(t *testing.T) {
	results, require := runExperiment(t, compareFlooding)
	pushPull, push, limited, engine := results[0], results[1], results[2], results[3]
	callBound := float64(bounds.GetGossipCalls(testControllers, 2))
	require(pushPull.Stragglers == 0 && pushPull.Calls > 3*callBound && pushPull.BusiestLink <= 128, "push-pull to finish within budget, far above the bound")
	require(push.Stragglers > 0 && push.Stragglers < testControllers/10, "a few stragglers with push")
	require(limited.Stragglers > testControllers/2, "most controllers to fail with limited calls")
	require(engine.Stragglers == 0 && engine.Calls < 2.5*callBound, "the engine to finish with fewer calls")
}

func TestCancelledExperimentReturnsError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, experiment := range ListExperiments() {
		if _, err := experiment.Run(ctx, newTestScenario()); !errors.Is(err, context.Canceled) {
			t.Errorf("%s: error=%v, expected context.Canceled", experiment.Name, err)
		}
	}
}
