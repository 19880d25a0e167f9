package baseline

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// runEngine simulates the engine. A broken promise, a split among them, is an error.
// Latency is that of level: 0 for the decision, or else the time from the last decision to that depth.
func runEngine(ctx context.Context, base *scenario.Scenario, slotCount, level int, faults ...scenario.Fault) (Result, error) {
	source := *base
	source.Slots, source.Faults = slotCount, faults
	var rounds []int
	var onTimeFlags []bool
	summary, err := sim.Run(ctx, &source, sim.Options{OnSlot: func(slot report.SlotResult) {
		rounds, onTimeFlags = append(rounds, slot.Rounds), append(onTimeFlags, slot.OnTime)
	}})
	if err != nil {
		return Result{}, err
	}
	if summary.ViolationCount > 0 {
		return Result{}, fmt.Errorf("seed=%d: the engine has %d violations, first: %v", source.Seed, summary.ViolationCount, summary.Violations[0])
	}
	result := Result{
		SlotCount: slotCount,
		Datagrams: summary.DatagramsPerSlot.Mean, Bytes: summary.BytesPerSlot.Mean, Calls: summary.CallsPerSlot.Mean,
		BusiestLink: int(summary.BusiestLinkDatagrams), CountedOutSlots: int(summary.HealthyExcludedSlots), AppliedFraction: summary.AppliedFraction,
	}
	// The summary counts slots, not controllers, so each unfinished slot counts as one straggler.
	result.Latency, result.Stragglers = summary.DecisionMs.P50, 1-summary.KnownFraction
	if level > 0 && result.Latency.IsFinite() {
		result.Latency = summary.KnownMs[strconv.Itoa(level)].P50 - result.Latency
	}
	// OnSlot reports a long slot while it is still pending, with 0 rounds. The summary has the final maximum.
	for slot := range rounds {
		rounds[slot] = cmp.Or(rounds[slot], summary.RoundsMax)
	}
	result.setRounds(rounds, onTimeFlags)
	return result, nil
}
