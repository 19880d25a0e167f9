package plan

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
)

// Prediction holds the results of one simulation. A latency is that of the last healthy controller.
type Prediction struct {
	// SlotCount is the number of slots behind each figure. Below 1,000, a p99.9 is their maximum.
	SlotCount      int     `json:"slots"`
	OnTimeFraction float64 `json:"on_time_fraction"`
	ValidFraction  float64 `json:"valid_fraction"`
	// DecisionMs equals DecisionP50Ms. Scripts read it from "calm".
	DecisionMs     report.Milliseconds `json:"decision_ms"`
	DecisionP50Ms  report.Milliseconds `json:"decision_p50_ms"`
	DecisionP999Ms report.Milliseconds `json:"decision_p999_ms"`
	// Depth1Ms and FullDepthMs are medians.
	Depth1Ms    report.Milliseconds `json:"depth_1_ms"`
	FullDepthMs report.Milliseconds `json:"full_depth_ms"`
	// Depth1AfterCrashMs is the p99 of depth 1, or 0 in a run without faults.
	Depth1AfterCrashMs report.Milliseconds `json:"depth_1_after_crash_ms,omitzero"`
	// DatagramsPerSlot and BytesPerSlot are means of the whole cluster.
	DatagramsPerSlot float64 `json:"datagrams_per_slot"`
	BytesPerSlot     float64 `json:"bytes_per_slot"`
	// BusiestLinkDatagrams is the maximum over links, directions and slots.
	BusiestLinkDatagrams int64 `json:"busiest_link_datagrams"`
	OverBudgetSlots      int64 `json:"over_budget_slots"`
	Traffic
}

var errNeverLive = errors.New("the simulated cluster did not become live")

func predictScenario(ctx context.Context, source *scenario.Scenario) (*Prediction, error) {
	cluster := source.GetCluster()
	meter := newTrafficMeter(&cluster, source.Slots)
	summary, err := sim.Run(ctx, source, sim.Options{OnDatagram: meter.addDatagram, OnStatus: meter.addStatus})
	switch {
	case err != nil && ctx.Err() == nil && summary != nil && summary.FirstSlot == 0:
		return nil, fmt.Errorf("%w: %w", errNeverLive, err)
	case err != nil:
		return nil, err
	}
	prediction := &Prediction{
		SlotCount: source.Slots, OnTimeFraction: summary.OnTimeFraction, ValidFraction: summary.ValidFraction,
		DecisionMs: summary.DecisionMs.P50, DecisionP50Ms: summary.DecisionMs.P50, DecisionP999Ms: summary.DecisionMs.P999,
		Depth1Ms: summary.KnownMs["1"].P50, FullDepthMs: summary.KnownMs[strconv.Itoa(cluster.Depth)].P50,
		DatagramsPerSlot: summary.DatagramsPerSlot.Mean, BytesPerSlot: summary.BytesPerSlot.Mean,
		BusiestLinkDatagrams: summary.BusiestLinkDatagrams, OverBudgetSlots: summary.OverBudgetSlots,
		Traffic: meter.total.getTraffic(source.Slots),
	}
	if len(source.Faults) > 0 {
		prediction.Depth1AfterCrashMs = summary.KnownMs["1"].P99
	}
	return prediction, nil
}
