package record

import (
	"cmp"
	"iter"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// slotOutputs combines what the sites output at the midpoint of one slot, and when they applied that slot.
type slotOutputs struct {
	// keptOutput is the cluster's output, if isOutputKnown: that of a valid site, or else of the site with the newest appliedSlot.
	keptOutput
	// hasGroupLevels is set if any site showed a level.
	hasGroupLevels bool
	isValid        bool
	// outputCount counts the sites that showed an output.
	outputCount int
	// levels sums the sheddable load of the sites with a record, by the output that their equipment saw.
	levels []outputLevel
	// countedOut is the longest list among the marks of the sites that applied the slot.
	countedOut []int
	hasMarks   bool
	// firstAppliedAt is in Unix microseconds, or 0 if no site applied the slot.
	firstAppliedAt, appliedKilowatts int64
	proposerName                     string
}

type outputLevel struct {
	// cluster is that of the sites' applied slot, and gives their loads.
	cluster                        *model.Cluster
	outputKilowatts, loadKilowatts int64
}

// OutputPeriod is a range of slots with one output, and one amount that was not taken.
type OutputPeriod struct {
	FirstSlot int64     `json:"first_slot"`
	SlotCount int64     `json:"slot_count"`
	StartTime time.Time `json:"start_time"`
	OutputBalance
	// Levels has the groups whose levels are part of OutputKilowatts.
	Levels []client.GroupLevel `json:"levels,omitempty"`
	// Proposer is the site whose proposal set the output, or nil. It is known also if that site's own record is lost.
	Proposer *client.Site `json:"proposer"`
}

// OutputBalance compares the cluster's output with what the sites showed to their equipment.
type OutputBalance struct {
	// OutputKilowatts is nil if no site that was read is known to have run. The other values are also nil without sheddable loads.
	OutputKilowatts *int64 `json:"output_kw"`
	// UntakenKilowatts sums the shares, or their missing parts, of the sites that did not run, showed
	// a lower output, or have no record and were counted out or have disarmed the cluster by their crashes.
	// It omits what a site had taken before it stopped or became absent.
	UntakenKilowatts *int64 `json:"untaken_kw"`
	// UnconfirmedKilowatts sums those parts, and the shares of the other sites without a record.
	UnconfirmedKilowatts *int64 `json:"unconfirmed_kw"`
	// StrandedKilowatts sums what sites that were not armed kept shed beyond their shares.
	StrandedKilowatts *int64 `json:"stranded_kw"`
}

func (o *slotOutputs) addMarks(slot *client.Slot) {
	o.proposerName = cmp.Or(o.proposerName, slot.ProposerName)
	// A slot that was never applied can have been marked long after, when the absent sites had returned.
	if slot.AppliedAt == nil || slot.OutputKilowatts == nil {
		return
	}
	// An action certificate does not show which sites took part.
	o.hasMarks = o.hasMarks || slot.MissingCount == nil
	if len(slot.Excluded) > len(o.countedOut) {
		o.countedOut = slot.Excluded
	}
	o.addApplication(slot.AppliedAt.UnixMicro(), *slot.OutputKilowatts)
}

func (o *slotOutputs) addApplication(appliedAt, kilowatts int64) {
	if o.firstAppliedAt == 0 || appliedAt < o.firstAppliedAt {
		o.firstAppliedAt, o.appliedKilowatts = appliedAt, kilowatts
	}
}

func (e *Event) addSiteOutput(site *SiteResult, slot *client.Slot) {
	o, output := &e.outputs[slot.Slot-e.FirstSlot], slot.SiteOutput
	// An output from a later slot is left from a wrong clock.
	if output.AppliedSlot != 0 && output.AppliedSlot <= slot.Slot {
		if o.outputCount++; output.Valid && !o.isValid || output.Valid == o.isValid && output.AppliedSlot > o.appliedSlot {
			o.keptOutput, o.isValid = keptOutput{output.AppliedSlot, output.Kilowatts, encodeLevels(output)}, output.Valid
		}
	}
	kilowatts, cluster := getEquipmentKilowatts(output), e.epochs.getCluster(cmp.Or(output.AppliedSlot, slot.Slot))
	index := slices.IndexFunc(o.levels, func(level outputLevel) bool { return level.outputKilowatts == kilowatts && level.cluster == cluster })
	if index < 0 {
		index, o.levels = len(o.levels), append(o.levels, outputLevel{cluster: cluster, outputKilowatts: kilowatts})
	}
	o.levels[index].loadKilowatts += getLoad(cluster, site.ID)
	if len(cluster.Policy.Groups) > 0 && output.State == client.RunStateRunning {
		o.hasGroupLevels = o.hasGroupLevels || len(output.Levels) > 0
		site.shownRuns.addSlot(slot.Slot, output)
	}
}

// isOutputKnown is false if all sites that show an output at offset can have been cut off from a cluster with another one.
func (e *Event) isOutputKnown(offset int) bool {
	outputs, decided := &e.outputs[offset], e.Summaries[max(offset-1, 0)].OutputKilowatts
	memberCount := e.getOutputCluster(offset).CountMembers()
	return outputs.isValid || memberCount > 0 && 2*outputs.outputCount > memberCount || outputs.outputCount > 0 && decided != nil && *decided == outputs.kilowatts
}

// CountUnknownOutputs returns the number of slots in which the cluster's output is unknown, and the highest output that they decided.
func (e *Event) CountUnknownOutputs() (slotCount, decidedKilowatts int64) {
	for offset := range e.outputs {
		if e.isOutputKnown(offset) {
			continue
		}
		if slotCount++; e.Summaries[offset].OutputKilowatts != nil {
			decidedKilowatts = max(decidedKilowatts, *e.Summaries[offset].OutputKilowatts)
		}
	}
	return slotCount, decidedKilowatts
}

// iterateCountedOut yields each slot's offset, and whom the newest applied slot up to there counted out.
func (e *Event) iterateCountedOut() iter.Seq2[int, []int] {
	return func(yield func(int, []int) bool) {
		var countedOut []int
		for offset := range e.outputs {
			if e.outputs[offset].hasMarks {
				countedOut = e.outputs[offset].countedOut
			}
			if !yield(offset, countedOut) {
				return
			}
		}
	}
}

// listAbsentSites returns countedOut. It adds the crashed sites if no output is valid at offset, and they are too many for any marks to count them out.
func (e *Event) listAbsentSites(offset int, countedOut []int, crashes map[int]slotRanges) []int {
	if outputs := &e.outputs[offset]; outputs.hasMarks || outputs.isValid || !e.isOutputKnown(offset) {
		return countedOut
	}
	absent := slices.Clone(countedOut)
	for id, ranges := range crashes {
		if ranges.containsSlot(e.FirstSlot+int64(offset)) && !slices.Contains(countedOut, id) {
			absent = append(absent, id)
		}
	}
	if len(absent) <= e.getOutputCluster(offset).MaxExcluded {
		return countedOut
	}
	return absent
}

// slotAbsences holds the absent sites of one slot, and the load that sites keep shed.
type slotAbsences struct {
	sites []int
	keptLoad
}

// iterateAbsences yields each slot's offset and absences.
func (e *Event) iterateAbsences() iter.Seq2[int, slotAbsences] {
	return func(yield func(int, slotAbsences) bool) {
		crashes, scan := e.listUnrefutedCrashes(), e.newKeptLoadScan()
		for offset, countedOut := range e.iterateCountedOut() {
			absent := e.listAbsentSites(offset, countedOut, crashes)
			if !yield(offset, slotAbsences{absent, scan.getKeptLoad(offset, absent)}) {
				return
			}
		}
	}
}

// scaleOutput returns the unrounded share of the level's load in its output, in kW.
func (e *Event) scaleOutput(level outputLevel) float64 {
	totalLoad := max(int64(e.shares.GetTable(level.cluster).GetTotalLoad()), 1)
	return float64(min(level.outputKilowatts, totalLoad)) * float64(level.loadKilowatts) / float64(totalLoad)
}

// computeBalance scales sums of loads, so a result can differ from the sum of the rounded shares by less than 1 kW per site.
func (e *Event) computeBalance(offset int, absences slotAbsences) OutputBalance {
	if !e.isOutputKnown(offset) {
		return OutputBalance{}
	}
	outputs, cluster := &e.outputs[offset], e.getOutputCluster(offset)
	balance := OutputBalance{OutputKilowatts: new(e.sumOutput(outputs.keptOutput))}
	if e.shares.GetTable(cluster).GetTotalLoad() == 0 {
		return balance
	}
	var taken, unconfirmed float64
	if outputs.hasGroupLevels {
		taken, unconfirmed = e.sumSiteShares(offset, absences.sites)
	} else {
		taken, unconfirmed = e.scaleSiteShares(offset, absences.sites)
	}
	untaken := float64(*balance.OutputKilowatts) - taken
	unconfirmed += float64(absences.unobservedKilowatts)
	balance.StrandedKilowatts = new(int64)
	for _, kilowatts := range absences.strandedKilowatts {
		*balance.StrandedKilowatts += kilowatts
	}
	balance.UntakenKilowatts, balance.UnconfirmedKilowatts = new(int64(math.Round(max(untaken-unconfirmed, 0)))), new(int64(math.Round(unconfirmed)))
	return balance
}

// scaleSiteShares is sumSiteShares for a slot without levels of groups. It need not visit each site.
func (e *Event) scaleSiteShares(offset int, absent []int) (takenKilowatts, unconfirmedKilowatts float64) {
	outputs, cluster := &e.outputs[offset], e.getOutputCluster(offset)
	for _, level := range outputs.levels {
		level.outputKilowatts = min(level.outputKilowatts, outputs.kilowatts)
		takenKilowatts += e.scaleOutput(level)
	}
	unconfirmedLoad := int64(e.shares.GetTable(cluster).GetTotalLoad()) - e.sumConfirmedLoad(offset, absent)
	return takenKilowatts, e.scaleOutput(outputLevel{cluster, outputs.kilowatts, unconfirmedLoad})
}

// sumConfirmedLoad returns the load, in the output's configuration, of the sites that have a record or were counted out.
func (e *Event) sumConfirmedLoad(offset int, countedOut []int) (loadKilowatts int64) {
	slot, cluster, levels := e.FirstSlot+int64(offset), e.getOutputCluster(offset), e.outputs[offset].levels
	for _, id := range countedOut {
		if !e.sites[id].hasRecord(slot) {
			loadKilowatts += getLoad(cluster, id)
		}
	}
	// The levels spare a visit to every site in every slot.
	if !slices.ContainsFunc(levels, func(level outputLevel) bool { return level.cluster != cluster }) {
		for _, level := range levels {
			loadKilowatts += level.loadKilowatts
		}
		return loadKilowatts
	}
	for id, site := range e.sites {
		if site.hasRecord(slot) {
			loadKilowatts += getLoad(cluster, id)
		}
	}
	return loadKilowatts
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
	var lastLevels model.GroupLevels
	for offset, absences := range e.iterateAbsences() {
		var levels model.GroupLevels
		if e.isOutputKnown(offset) {
			levels = e.outputs[offset].groupLevels
		}
		balance, slot := e.computeBalance(offset, absences), e.FirstSlot+int64(offset)
		if last := len(periods) - 1; last >= 0 && levels == lastLevels && reflect.DeepEqual(periods[last].OutputBalance, balance) {
			periods[last].SlotCount++
		} else {
			periods = append(periods, OutputPeriod{
				FirstSlot: slot, SlotCount: 1, StartTime: time.Unix(0, int64(model.Slot(slot).GetStart())).UTC(), OutputBalance: balance,
				Levels: backend.ConvertLevels(e.getOutputCluster(offset), levels), Proposer: e.findProposer(&e.outputs[offset]),
			})
		}
		lastLevels = levels
	}
	return periods
}
