package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// Undisturbed holds the figures of the healthy controllers that had no host stall from a slot's start until they
// applied that slot or a later one. Only history.KindHostStall records and the fault schedule select them.
type Undisturbed struct {
	// ControllerFraction is the undisturbed share of the pairs of a slot and a healthy controller.
	ControllerFraction float64 `json:"controller_fraction"`
	// OnTimeFraction and ValidFraction cover the undisturbed pairs.
	OnTimeFraction float64     `json:"on_time_fraction"`
	ValidFraction  float64     `json:"valid_fraction"`
	ActionMs       Percentiles `json:"action_ms"`
	ShedMs         Percentiles `json:"shed_ms"`
	// MismatchMsPerChange is the mean time from the first application of a change to the last.
	MismatchMsPerChange Milliseconds `json:"mismatch_ms_per_change"`
	UninformedChanges   int64        `json:"uninformed_changes"`
}

// undisturbedProgress follows the undisturbed controllers of one open slot.
type undisturbedProgress struct {
	// members loses a controller that stalls before it has applied the slot.
	members *bitset.BitSet
	// timely holds the controllers that decided by the deadline.
	timely *bitset.BitSet
	action levelProgress
	// firstLatency is that of the first application, if action.hasArrival.
	firstLatency time.Duration
	// validTimes holds each controller's valid time in the slot.
	validTimes []time.Duration
}

// undisturbedSample is the part of a SlotResult that undisturbedProgress yields.
type undisturbedSample struct {
	controllerCount, onTimeCount int
	validTime                    time.Duration
	// actionMs and mismatchMs exist if hasAction.
	actionMs, mismatchMs    Milliseconds
	hasAction, isUninformed bool
}

func newUndisturbedProgress(members *bitset.BitSet, validTimes []time.Duration) *undisturbedProgress {
	return &undisturbedProgress{
		members: members, timely: bitset.New(members.Len()),
		action: levelProgress{waiting: members.Clone()}, validTimes: slices.Clone(validTimes),
	}
}

// addAction takes the application of the slot or of a later one, latency after the slot's start.
func (p *undisturbedProgress) addAction(id model.NodeID, latency time.Duration) {
	isFirst := !p.action.hasArrival
	if p.action.addArrival(id, latency) && (isFirst || latency < p.firstLatency) {
		p.firstLatency = latency
	}
}

func (p *undisturbedProgress) addStall(id model.NodeID) {
	if p.action.waiting.Test(uint(id)) {
		p.action.waiting.Clear(uint(id))
		p.members.Clear(uint(id))
	}
}

// getSample takes the controllers that lacked the decision at the slot's first application, or nil.
func (p *undisturbedProgress) getSample(hasSetpoint bool, uninformed *bitset.BitSet) undisturbedSample {
	sample := undisturbedSample{
		controllerCount: int(p.members.Count()), actionMs: p.action.getLatency(), hasAction: p.action.hasSample(),
		isUninformed: uninformed != nil && p.members.IntersectionCardinality(uninformed) > 0,
	}
	sample.mismatchMs = sample.actionMs - convertDuration(p.firstLatency)
	if hasSetpoint {
		sample.onTimeCount = int(p.members.IntersectionCardinality(p.timely))
	}
	for id := range p.members.EachSet() {
		sample.validTime += p.validTimes[id]
	}
	return sample
}

// addStall takes a KindHostStall record.
func (m *meter) addStall(record *history.Record) {
	controller := &m.controllers[record.Controller]
	controller.stalledUntil = max(controller.stalledUntil, record.Until)
	if controller.appliedSlot < m.presentSlot && record.Until > m.presentSlot.GetStart() {
		m.disturbed.Set(uint(record.Controller))
	}
	for _, slot := range slices.Backward(m.open) {
		if slot.result.Slot <= controller.appliedSlot {
			break
		}
		if slot.undisturbed != nil && record.Until > slot.result.Slot.GetStart() {
			slot.undisturbed.addStall(record.Controller)
		}
	}
	m.shed.addStall(record.Controller)
}

// listStalledControllers returns the controllers with a known stall that ends after the start of slot.
func (m *meter) listStalledControllers(slot model.Slot) *bitset.BitSet {
	stalled := bitset.New(uint(len(m.controllers)))
	for id := range m.controllers {
		if m.controllers[id].stalledUntil > slot.GetStart() {
			stalled.Set(uint(id))
		}
	}
	return stalled
}

func summarizeUndisturbed(rows []SlotResult, shedSamples []Milliseconds) *Undisturbed {
	summary := &Undisturbed{ShedMs: computePercentiles(shedSamples)}
	var healthyCount, controllerCount, onTimeCount int
	var validMs Milliseconds
	var latencies []Milliseconds
	for index := range rows {
		row, sample := &rows[index], &rows[index].undisturbed
		if row.isCounted() {
			healthyCount += row.HealthyCount
			controllerCount += sample.controllerCount
			onTimeCount += sample.onTimeCount
			validMs += convertDuration(sample.validTime)
		}
		summary.UninformedChanges += countFlag(row.ChangesOutput && sample.isUninformed)
		if row.ChangesOutput && sample.hasAction {
			latencies = append(latencies, sample.actionMs)
			summary.MismatchMsPerChange += sample.mismatchMs
		}
	}
	summary.ActionMs = computePercentiles(latencies)
	summary.MismatchMsPerChange /= Milliseconds(max(len(latencies), 1))
	if controllerCount > 0 {
		summary.ControllerFraction = float64(controllerCount) / float64(healthyCount)
		summary.OnTimeFraction = float64(onTimeCount) / float64(controllerCount)
		summary.ValidFraction = float64(validMs/convertDuration(model.SlotDuration)) / float64(controllerCount)
	}
	return summary
}

// listTextLines returns the lines for a terminal. changeCount and riseCount are those of the whole run.
func (u *Undisturbed) listTextLines(changeCount, riseCount int64) []string {
	lines := []string{fmt.Sprintf("%s of the healthy controllers' slots; of those, %s on time and %s valid",
		webpage.FormatFraction(u.ControllerFraction), webpage.FormatFraction(u.OnTimeFraction), webpage.FormatFraction(u.ValidFraction))}
	if changeCount > 0 {
		lines = append(lines, fmt.Sprintf("action %v; differed for %v per change; %d uninformed",
			u.ActionMs, u.MismatchMsPerChange, u.UninformedChanges))
	}
	if riseCount > 0 {
		lines = append(lines, fmt.Sprint("shed ", u.ShedMs))
	}
	return lines
}

// listUndisturbedTables returns no table for a run without host delays.
func listUndisturbedTables(summary *Summary) []webpage.Table {
	undisturbed := summary.Undisturbed
	if undisturbed == nil {
		return nil
	}
	table := webpage.Table{
		ID: "undisturbed", Title: "Controllers whose host was on time", Columns: []string{"Figure", "Undisturbed", "All healthy"},
		Note: fmt.Sprintf("A controller is undisturbed if its host delayed it by less than %s from the slot's start until it acted. "+
			"That covers %s of the healthy controllers' slots.",
			webpage.FormatDuration(history.MinStallDuration), webpage.FormatFraction(undisturbed.ControllerFraction)),
	}
	addRow := func(cells ...string) { table.Rows = append(table.Rows, webpage.Row{Cells: cells}) }
	addRow("Within 150 ms", webpage.FormatFraction(undisturbed.OnTimeFraction)+" of each one's slots",
		webpage.FormatFraction(summary.OnTimeFraction)+" at the last one")
	addRow("Outputs valid", webpage.FormatFraction(undisturbed.ValidFraction), webpage.FormatFraction(summary.ValidFraction))
	if summary.RequestRises > 0 {
		addRow("Request to shedding", undisturbed.ShedMs.String(), summary.ShedMs.String())
	}
	if summary.OutputChanges > 0 {
		addRow("Outputs changed", undisturbed.ActionMs.String(), summary.ActionMs.String())
		addRow("Outputs differed, per change", undisturbed.MismatchMsPerChange.String(),
			(summary.OutputMismatchMs.Total / Milliseconds(summary.OutputChanges)).String())
		addRow("Uninformed changes", webpage.FormatNumber(undisturbed.UninformedChanges), webpage.FormatNumber(summary.UninformedChanges))
	}
	return []webpage.Table{table}
}
