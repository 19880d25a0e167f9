package record

import (
	"cmp"
	"iter"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// slotOutputs combines what the sites output at the midpoint of one slot, and when they applied that slot.
type slotOutputs struct {
	// kilowatts is the cluster's output: that of the running site with the newest appliedSlot. hasOutput is false if no site is known to have run.
	kilowatts, appliedSlot int64
	hasOutput              bool
	// levels sums the sheddable load of the sites with a record, by the output that their equipment saw.
	levels []outputLevel
	// countedOut is the longest list among the marks of the sites that applied the slot.
	countedOut []int
	// firstAppliedAt is in Unix microseconds, or 0 if no site applied the slot.
	firstAppliedAt int64
	proposerName   string
}

type outputLevel struct{ outputKilowatts, loadKilowatts int64 }

// OutputPeriod is a range of slots with one output, and one amount that was not taken.
type OutputPeriod struct {
	FirstSlot int64     `json:"first_slot"`
	SlotCount int64     `json:"slot_count"`
	StartTime time.Time `json:"start_time"`
	OutputBalance
	// Proposer is the site whose proposal set the output, or nil. It is known also if that site's own record is lost.
	Proposer *client.Site `json:"proposer"`
}

// OutputBalance compares the cluster's output with what the sites showed to their equipment.
type OutputBalance struct {
	// OutputKilowatts is nil if no site that was read is known to have run. The other values are also nil without sheddable loads.
	OutputKilowatts *int64 `json:"output_kw"`
	// UntakenKilowatts sums the shares, or their missing parts, of the sites that did not run, showed
	// a lower output, or have no record and were counted out.
	UntakenKilowatts *int64 `json:"untaken_kw"`
	// UnconfirmedKilowatts sums the shares of the other sites without a record.
	UnconfirmedKilowatts *int64 `json:"unconfirmed_kw"`
}

func (o *slotOutputs) addSite(slot *client.Slot, loadKilowatts int64) {
	o.proposerName = cmp.Or(o.proposerName, slot.ProposerName)
	// A slot that was never applied can have been marked long after, when the absent sites had returned.
	if slot.AppliedAt != nil && (o.firstAppliedAt == 0 || len(slot.Excluded) > len(o.countedOut)) {
		o.countedOut = slot.Excluded
	}
	if slot.AppliedAt != nil && (o.firstAppliedAt == 0 || slot.AppliedAt.UnixMicro() < o.firstAppliedAt) {
		o.firstAppliedAt = slot.AppliedAt.UnixMicro()
	}
	output := slot.SiteOutput
	if output == nil {
		return
	}
	if output.State == client.RunStateRunning && (!o.hasOutput || output.AppliedSlot > o.appliedSlot) {
		o.kilowatts, o.appliedSlot, o.hasOutput = output.Kilowatts, output.AppliedSlot, true
	}
	kilowatts := getEquipmentKilowatts(output)
	if index := slices.IndexFunc(o.levels, func(level outputLevel) bool { return level.outputKilowatts == kilowatts }); index >= 0 {
		o.levels[index].loadKilowatts += loadKilowatts
	} else {
		o.levels = append(o.levels, outputLevel{kilowatts, loadKilowatts})
	}
}

// iterateCountedOut yields each slot's offset, and whom the newest applied slot up to there counted out.
func (e *Event) iterateCountedOut() iter.Seq2[int, []int] {
	return func(yield func(int, []int) bool) {
		var countedOut []int
		for offset := range e.outputs {
			if e.outputs[offset].firstAppliedAt != 0 {
				countedOut = e.outputs[offset].countedOut
			}
			if !yield(offset, countedOut) {
				return
			}
		}
	}
}

// computeBalance scales sums of loads, so a result can differ from the sum of the rounded shares by less than 1 kW per site.
func (e *Event) computeBalance(offset int, countedOut []int, totalLoad int64) OutputBalance {
	outputs := &e.outputs[offset]
	if !outputs.hasOutput {
		return OutputBalance{}
	}
	balance := OutputBalance{OutputKilowatts: new(outputs.kilowatts)}
	if totalLoad == 0 {
		return balance
	}
	getShare := func(outputKilowatts, loadKilowatts int64) float64 {
		return float64(min(outputKilowatts, totalLoad)) * float64(loadKilowatts) / float64(totalLoad)
	}
	untaken, unconfirmedLoad := float64(outputs.kilowatts), totalLoad
	for _, level := range outputs.levels {
		untaken -= getShare(min(level.outputKilowatts, outputs.kilowatts), level.loadKilowatts)
		unconfirmedLoad -= level.loadKilowatts
	}
	for _, id := range countedOut {
		if !e.sites[id].hasRecord(e.FirstSlot + int64(offset)) {
			unconfirmedLoad -= getLoad(e.getOutputCluster(e.FirstSlot+int64(offset)), id)
		}
	}
	unconfirmed := getShare(outputs.kilowatts, unconfirmedLoad)
	balance.UntakenKilowatts, balance.UnconfirmedKilowatts = new(int64(math.Round(untaken-unconfirmed))), new(int64(math.Round(unconfirmed)))
	return balance
}

// findProposer returns nil unless the applied slot lies within the event and has the output as its setpoint.
func (e *Event) findProposer(outputs *slotOutputs) *client.Site {
	offset := outputs.appliedSlot - e.FirstSlot
	if offset < 0 || offset >= int64(len(e.Summaries)) {
		return nil
	}
	summary := &e.Summaries[offset]
	if summary.SetpointKilowatts == nil || *summary.SetpointKilowatts != outputs.kilowatts {
		return nil
	}
	return &client.Site{ID: *summary.Proposer, Name: e.outputs[offset].proposerName}
}

// ListOutputPeriods returns consecutive periods that cover all slots.
func (e *Event) ListOutputPeriods() (periods []OutputPeriod) {
	var totalLoad int64
	var cluster *model.Cluster
	for offset, countedOut := range e.iterateCountedOut() {
		if next := e.getOutputCluster(e.FirstSlot + int64(offset)); next != cluster {
			cluster, totalLoad = next, 0
			for id := range cluster.Policy.SheddableKilowatts {
				totalLoad += getLoad(cluster, id)
			}
		}
		balance, slot := e.computeBalance(offset, countedOut, totalLoad), e.FirstSlot+int64(offset)
		if last := len(periods) - 1; last >= 0 && reflect.DeepEqual(periods[last].OutputBalance, balance) {
			periods[last].SlotCount++
		} else {
			periods = append(periods, OutputPeriod{slot, 1, time.Unix(0, int64(model.Slot(slot).GetStart())).UTC(), balance, e.findProposer(&e.outputs[offset])})
		}
	}
	return periods
}
