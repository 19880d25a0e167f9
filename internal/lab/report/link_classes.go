package report

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// LinkClass holds the keys of one distinct link, and the results of the controllers that start the run on it.
type LinkClass struct {
	RateKbitPerSecond float64 `json:"rate_kbit_s"`
	DelayMs           float64 `json:"delay_ms"`
	JitterMs          float64 `json:"jitter_ms"`
	LossPercent       float64 `json:"loss_percent"`
	DuplicatePercent  float64 `json:"duplicate_percent"`
	BudgetPerSlot     int     `json:"budget_per_slot"`
	OverheadBytes     int     `json:"overhead_bytes"`
	IsMetered         bool    `json:"metered,omitempty"`
	IsEdge            bool    `json:"edge,omitempty"`
	CPUFactor         float64 `json:"cpu_factor,omitempty"`
	BurstMs           float64 `json:"burst_ms"`
	ZoneDelayMs       float64 `json:"zone_delay_ms,omitempty"`

	Controllers    int         `json:"controllers"`
	OnTimeFraction float64     `json:"on_time_fraction"`
	DecisionMs     Percentiles `json:"decision_ms"`
	ValidFraction  float64     `json:"valid_fraction"`
	// BytesPerSlot is the mean per controller of both directions, with OverheadBytes.
	BytesPerSlot float64 `json:"bytes_per_slot"`
}

// classProgress follows the controllers of one link class in one slot.
type classProgress struct {
	// latency is that of the last healthy decision so far.
	latency, validTime                       time.Duration
	healthyCount, decidedCount, waitingCount int32
	bytes                                    int64
}

// getLatency returns false if the class has no sample in the slot.
func (p *classProgress) getLatency(row *SlotResult) (Milliseconds, bool) {
	if p.waitingCount > 0 || row.HealthyCount == 0 {
		return never, true
	}
	return convertDuration(p.latency), p.decidedCount > 0
}

func summarizeLinkClasses(rows []SlotResult, links *history.LinkClasses) []LinkClass {
	classes := make([]LinkClass, len(links.Profiles))
	for index, profile := range links.Profiles {
		classes[index] = LinkClass{
			RateKbitPerSecond: profile.RateKbitPerSecond, DelayMs: timeutil.ConvertToMilliseconds(profile.Delay), JitterMs: timeutil.ConvertToMilliseconds(profile.Jitter),
			LossPercent: profile.LossPercent, DuplicatePercent: profile.DuplicatePercent, BudgetPerSlot: profile.BudgetPerSlot,
			OverheadBytes: profile.OverheadBytes, IsMetered: profile.IsMetered, IsEdge: profile.IsEdge, CPUFactor: profile.CPUFactor,
			BurstMs: timeutil.ConvertToMilliseconds(profile.Burst), ZoneDelayMs: timeutil.ConvertToMilliseconds(profile.ZoneDelay),
		}
	}
	for _, index := range links.Indexes {
		classes[index].Controllers++
	}
	for index := range classes {
		classes[index].setResults(rows, index)
	}
	return classes
}

// setResults leaves a slot out of the fractions if the class has no healthy controller in it, but another class has.
func (c *LinkClass) setResults(rows []SlotResult, classIndex int) {
	c.DecisionMs = getPercentiles(rows, func(row *SlotResult) (Milliseconds, bool) {
		latency, exists := row.classes[classIndex].getLatency(row)
		return latency, exists && !row.isImplied
	})
	var slotCount, onTimeCount, healthyCount, bytes int64
	var validTime time.Duration
	for index := range rows {
		row, progress := &rows[index], &rows[index].classes[classIndex]
		bytes += progress.bytes
		if !row.isCounted() || progress.healthyCount == 0 && row.HealthyCount > 0 {
			continue
		}
		slotCount++
		onTimeCount += countFlag(row.Decision.Present && progress.decidedCount > 0 && progress.decidedCount == progress.healthyCount && progress.latency <= model.DecisionDeadline)
		healthyCount, validTime = healthyCount+int64(progress.healthyCount), validTime+progress.validTime
	}
	c.OnTimeFraction = float64(onTimeCount) / float64(max(slotCount, 1))
	c.ValidFraction = validTime.Seconds() / model.SlotDuration.Seconds() / float64(max(healthyCount, 1))
	c.BytesPerSlot = float64(bytes) / float64(max(len(rows)*c.Controllers, 1))
}
