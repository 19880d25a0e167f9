package plan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/report"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Prediction holds the results of one simulation. A latency is that of the last healthy controller.
type Prediction struct {
	// SlotCount is the number of slots behind each figure. Below 1,000, a p99.9 is their maximum.
	SlotCount       int     `json:"slots"`
	OnTimeFraction  float64 `json:"on_time_fraction"`
	MissedSlotCount int64   `json:"missed_slots"`
	ValidFraction   float64 `json:"valid_fraction"`
	// DecisionMs equals DecisionP50Ms. Scripts read it from "calm".
	DecisionMs     report.Milliseconds `json:"decision_ms"`
	DecisionP50Ms  report.Milliseconds `json:"decision_p50_ms"`
	DecisionP999Ms report.Milliseconds `json:"decision_p999_ms"`
	// Depth1Ms and FullDepthMs are medians.
	Depth1Ms    report.Milliseconds `json:"depth_1_ms"`
	FullDepthMs report.Milliseconds `json:"full_depth_ms"`
	// Depth1AfterCrashMs is the p99 of depth 1, or 0 in a run without faults.
	Depth1AfterCrashMs report.Milliseconds `json:"depth_1_after_crash_ms,omitzero"`
	// ActionP50Ms and ActionP99Ms are from a slot's start until all outputs have changed, over OutputChangeCount slots. They are 0 without any.
	ActionP50Ms       report.Milliseconds `json:"action_p50_ms,omitzero"`
	ActionP99Ms       report.Milliseconds `json:"action_p99_ms,omitzero"`
	OutputChangeCount int64               `json:"output_changes"`
	// StrideSlots is the longest agreed interval between consensus instances.
	StrideSlots int `json:"stride_slots"`
	// ActionTimeMs is the longest agreed time from a slot's start until it is due, and ActionDelaySlots the same in slots, rounded up.
	ActionTimeMs     int64 `json:"action_time_ms"`
	ActionDelaySlots int   `json:"action_delay_slots"`
	// DatagramsPerSlot and BytesPerSlot are means of the whole cluster.
	DatagramsPerSlot float64 `json:"datagrams_per_slot"`
	BytesPerSlot     float64 `json:"bytes_per_slot"`
	// BusiestLinkDatagrams is the maximum over links, directions and slots.
	BusiestLinkDatagrams int64             `json:"busiest_link_datagrams"`
	OverBudgetSlots      int64             `json:"over_budget_slots"`
	Violations           []check.Violation `json:"violations"`
	// Trunk is nil without trunks.
	Trunk *TrunkLoad `json:"trunk,omitempty"`
	Traffic
	// LinkClasses has one entry per distinct link, the slowest decision first.
	LinkClasses []LinkClass `json:"link_classes"`
}

// LinkClass holds the results of the controllers that have one link.
type LinkClass struct {
	Name string `json:"name,omitempty"`
	Link
	ControllerCount int                 `json:"controllers"`
	OnTimeFraction  float64             `json:"on_time_fraction"`
	ValidFraction   float64             `json:"valid_fraction"`
	DecisionP50Ms   report.Milliseconds `json:"decision_p50_ms"`
	DecisionP999Ms  report.Milliseconds `json:"decision_p999_ms"`
	// Roles holds both kinds of Role.
	Roles []RoleTraffic `json:"roles"`
	// LateBytesPerMonth is the mean of a controller if datagrams are up to lateJitter later than declared. Only the quiet day has it.
	LateBytesPerMonth float64 `json:"late_bytes_per_month,omitzero"`
}

// getRole returns the zero value if the role had no holder.
func getRole(roles []RoleTraffic, role Role) RoleTraffic {
	if index := slices.IndexFunc(roles, func(traffic RoleTraffic) bool { return traffic.Role == role }); index >= 0 {
		return roles[index]
	}
	return RoleTraffic{}
}

func listLinkClasses(summary *report.Summary, meter *trafficMeter, names map[model.Link]string) (classes []LinkClass) {
	links := map[Link]model.Link{}
	for link := range meter.byLink {
		links[convertLink(link)] = link
	}
	for _, measured := range summary.LinkClasses {
		keys := Link{
			measured.RateKbitPerSecond, measured.DelayMs, measured.JitterMs, measured.LossPercent, measured.BudgetPerSlot,
			measured.OverheadBytes, measured.IsMetered, measured.IsEdge, measured.CPUFactor,
		}
		traffic := meter.byLink[links[keys]].getTraffic(meter.slotCount)
		classes = append(classes, LinkClass{
			Name: names[links[keys]], Link: keys, ControllerCount: measured.Controllers, OnTimeFraction: measured.OnTimeFraction, ValidFraction: measured.ValidFraction,
			DecisionP50Ms: measured.DecisionMs.P50, DecisionP999Ms: measured.DecisionMs.P999, Roles: slices.Concat(traffic.Roles, traffic.Controllers),
		})
	}
	slices.SortStableFunc(classes, func(a, b LinkClass) int { return cmp.Compare(b.DecisionP999Ms, a.DecisionP999Ms) })
	return classes
}

var errNeverLive = errors.New("the simulated cluster did not become live")

func predictScenario(ctx context.Context, source *scenario.Scenario, linkNames map[model.Link]string) (*Prediction, error) {
	cluster := source.GetCluster()
	meter := newTrafficMeter(&cluster, source.Slots)
	actionTime, actionDelay, stride := time.Duration(0), 0, model.Stride1
	trunks := newTrunkMeter(&cluster, source.Slots)
	addDatagram := func(datagram sim.TracedDatagram) {
		meter.addDatagram(datagram)
		trunks.addDatagram(datagram)
	}
	summary, err := sim.Run(ctx, source, sim.Options{OnDatagram: addDatagram, OnStatus: func(at sim.Time, status model.Status) {
		if meter.addStatus(at, status); !at.IsWarmUp {
			actionTime = max(actionTime, status.ActionTime)
			actionDelay, stride = max(actionDelay, status.ActionDelay), max(stride, status.Stride)
		}
	}})
	switch {
	case err != nil && ctx.Err() == nil && summary != nil && summary.FirstSlot == 0:
		return nil, fmt.Errorf("%w: %w", errNeverLive, err)
	case err != nil:
		return nil, err
	}
	prediction := &Prediction{
		SlotCount: source.Slots, OnTimeFraction: summary.OnTimeFraction, MissedSlotCount: summary.MissedSlots, ValidFraction: summary.ValidFraction,
		DecisionMs: summary.DecisionMs.P50, DecisionP50Ms: summary.DecisionMs.P50, DecisionP999Ms: summary.DecisionMs.P999,
		Depth1Ms: summary.KnownMs["1"].P50, FullDepthMs: summary.KnownMs[strconv.Itoa(cluster.Depth)].P50,
		DatagramsPerSlot: summary.DatagramsPerSlot.Mean, BytesPerSlot: summary.BytesPerSlot.Mean,
		BusiestLinkDatagrams: summary.BusiestLinkDatagrams, OverBudgetSlots: summary.OverBudgetSlots,
		OutputChangeCount: summary.OutputChanges, ActionDelaySlots: actionDelay, StrideSlots: int(stride.CountSlots()), Violations: summary.Violations,
		ActionTimeMs: actionTime.Milliseconds(), Traffic: meter.total.getTraffic(source.Slots), LinkClasses: listLinkClasses(summary, meter, linkNames),
		Trunk: trunks.getLoad(),
	}
	if summary.OutputChanges > 0 {
		prediction.ActionP50Ms, prediction.ActionP99Ms = summary.ActionMs.P50, summary.ActionMs.P99
	}
	if len(source.Faults) > 0 {
		prediction.Depth1AfterCrashMs = summary.KnownMs["1"].P99
	}
	return prediction, nil
}

// addLateBytes sets LateBytesPerMonth from a run of source. It sets nothing if that cluster does not become live.
func (p *Prediction) addLateBytes(ctx context.Context, source *scenario.Scenario) error {
	cluster := source.GetCluster()
	meter := newTrafficMeter(&cluster, source.Slots)
	summary, err := sim.Run(ctx, source, sim.Options{OnDatagram: meter.addDatagram, OnStatus: meter.addStatus})
	if err != nil && ctx.Err() == nil && summary != nil && summary.FirstSlot == 0 {
		return nil
	}
	for link, sums := range meter.byLink {
		if index := slices.IndexFunc(p.LinkClasses, func(class LinkClass) bool { return class.Link == convertLink(link) }); index >= 0 {
			p.LinkClasses[index].LateBytesPerMonth = getRole(sums.getTraffic(source.Slots).Controllers, RoleAnyController).BytesPerMonth
		}
	}
	return err
}
