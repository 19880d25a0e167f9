package record

import (
	"cmp"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
)

// Event combines the sites' records of consecutive slots. It is not safe for concurrent use.
type Event struct {
	FirstSlot int64
	// Summaries has an element for each slot from FirstSlot.
	Summaries []SlotSummary

	epochs  Epochs
	outputs []slotOutputs
	sites   map[int]*SiteResult
	shares  shares.Cache
	// orders holds the decided orders that SetEffects has taken.
	orders []Request
}

// SiteResult is one site's part in an Event.
type SiteResult struct {
	client.Site
	// ShareKilowatts is the site's highest share of the cluster's output, or nil without sheddable loads or a known output.
	ShareKilowatts *int64 `json:"share_kw"`
	// OutputKilowatts is the highest output that the site showed to its equipment, and TakenKilowatts its highest
	// share, first shown at AppliedAt. They are nil if the site has no record of a time at which it had an output.
	OutputKilowatts *int64     `json:"output_kw"`
	TakenKilowatts  *int64     `json:"taken_kw"`
	AppliedAt       *time.Time `json:"applied_at"`
	// These count slots by the site's state at their midpoint. CountedOutSlots comes from the other sites' marks.
	StoppedSlots    int64 `json:"stopped_slots"`
	DisarmedSlots   int64 `json:"disarmed_slots"`
	UnknownSlots    int64 `json:"unknown_slots"`
	CountedOutSlots int64 `json:"counted_out_slots"`
	// StrandedKilowatts is the most that the site kept shed beyond its share, or beyond the output without sheddable loads.
	// StrandedSlots counts the slots in which it did.
	StrandedKilowatts int64 `json:"stranded_kw"`
	StrandedSlots     int64 `json:"stranded_slots"`
	SiteEnergy

	energy energySums
	// knownRanges holds the slots that UnknownSlots does not count.
	knownRanges slotRanges
	// armedRanges holds the slots of knownRanges in which the site was armed.
	armedRanges slotRanges
	// recordedRanges holds the slots for which the site has a record.
	recordedRanges slotRanges
	// crashedRanges holds the slots after a process's last stored entry. It may have run on with a failed disk, which only the marks show.
	crashedRanges slotRanges
	// keptRuns holds the slots in which the site was not armed. shownRuns holds those in which it showed an output of a
	// cluster with groups.
	keptRuns, shownRuns keptRuns
}

// slotRanges holds the ascending bounds of half-open ranges of slots.
type slotRanges []int64

// addSlot requires a slot after all earlier ones.
func (r *slotRanges) addSlot(slot int64) {
	if last := len(*r) - 1; last >= 0 && (*r)[last] == slot {
		(*r)[last]++
	} else {
		*r = append(*r, slot, slot+1)
	}
}

func (r *slotRanges) containsSlot(slot int64) bool {
	boundCount, _ := slices.BinarySearch(*r, slot+1)
	return boundCount%2 == 1
}

// NewEvent takes the epochs for their members and sheddable loads.
func NewEvent(epochs Epochs, first, last int64) *Event {
	slotCount := last - first + 1
	return &Event{
		FirstSlot: first, Summaries: make([]SlotSummary, slotCount), epochs: epochs, outputs: make([]slotOutputs, slotCount),
		sites: map[int]*SiteResult{},
	}
}

// AddSite makes a site part of the event, also if its record cannot be read.
func (e *Event) AddSite(site client.Site) {
	if e.sites[site.ID] == nil {
		e.sites[site.ID] = &SiteResult{Site: site, UnknownSlots: e.epochs.CountMemberSlots(site.ID, e.FirstSlot, e.FirstSlot+int64(len(e.outputs))-1)}
	}
}

// AddHistory takes a site's pages in ascending order. The order of the sites does not matter.
func (e *Event) AddHistory(history *client.History) {
	e.AddSite(history.Controller)
	site := e.sites[history.Controller.ID]
	for slot := range history.IterateSlots() {
		if !isMember(e.epochs.getCluster(slot.Slot), site.ID) {
			continue
		}
		e.Summaries[slot.Slot-e.FirstSlot].AddSite(site.ID, &slot)
		e.outputs[slot.Slot-e.FirstSlot].addMarks(&slot)
		e.addEnergy(site, &slot)
		if site.addSlot(&slot) {
			e.addSiteOutput(site, &slot)
		}
	}
	for _, span := range history.Outputs {
		// The journal is synced more often than the slots, so it can be all that a power loss has left.
		if offset := span.AppliedSlot - e.FirstSlot; span.Armed && offset >= 0 && offset < int64(len(e.outputs)) {
			e.outputs[offset].addApplication(span.From, span.Kilowatts)
		}
		if span.AppliedSlot != 0 && !span.IsTimeUnverified && !span.AreLevelsUnknown {
			e.addShownOutput(site, getFollowedOutput(&span.SiteOutput), span.From)
		}
	}
}

// addShownOutput takes an output that the site s showed from the Unix time fromMicroseconds.
func (e *Event) addShownOutput(s *SiteResult, output keptOutput, fromMicroseconds int64) {
	share, kilowatts := e.getShare(s.ID, output), e.sumOutput(output)
	shareOrder, outputOrder := compareOptional(share, s.TakenKilowatts), compareOptional(&kilowatts, s.OutputKilowatts)
	if cmp.Or(shareOrder, outputOrder) > 0 {
		s.TakenKilowatts, s.AppliedAt = share, new(time.UnixMicro(fromMicroseconds).UTC())
	}
	if outputOrder > 0 {
		s.OutputKilowatts = &kilowatts
	}
}

// compareOptional orders non-negative values, with nil first.
func compareOptional(a, b *int64) int {
	absent := new(int64(-1))
	return cmp.Compare(*cmp.Or(a, absent), *cmp.Or(b, absent))
}

// getOutputCluster returns the configuration that gives the shares of the cluster's output at offset.
func (e *Event) getOutputCluster(offset int) *model.Cluster {
	return e.epochs.getCluster(e.outputs[offset].appliedSlot)
}

// getLoad returns 0 for a site without a sheddable load.
func getLoad(cluster *model.Cluster, id int) int64 {
	if loads := cluster.Policy.SheddableKilowatts; id >= 0 && id < len(loads) {
		return int64(loads[id])
	}
	return 0
}

// getShare returns nil if the site has no share.
func (e *Event) getShare(id int, output keptOutput) *int64 {
	cluster := e.epochs.getCluster(output.appliedSlot)
	if id >= len(cluster.Policy.SheddableKilowatts) || e.shares.GetTable(cluster).GetTotalLoad() == 0 {
		return nil
	}
	return new(e.getSiteKilowatts(id, output))
}

// getEquipmentKilowatts returns 0 for a site that did not run.
func getEquipmentKilowatts(output *client.SiteOutput) int64 {
	if output.IsShadow || output.State != client.RunStateRunning {
		return 0
	}
	return output.Kilowatts
}

// MayHaveRun reports whether output is that of a crashed site which can still have run at instant.
func MayHaveRun(output *client.SiteOutput, instant time.Time) bool {
	return output.State == client.RunStateCrashed && instant.Sub(time.UnixMicro(output.LastActivity)) < client.MaxCrashDelay
}

// addSlot reports whether the record shows how much the site took. Equipment keeps its load while its controller has no output.
func (s *SiteResult) addSlot(slot *client.Slot) bool {
	switch output := findVerifiedOutput(slot); {
	case output == nil || output.AreLevelsUnknown:
		return false
	case output.State != client.RunStateRunning:
		s.StoppedSlots++
	case !output.Armed:
		s.DisarmedSlots++
	default:
		s.armedRanges.addSlot(slot.Slot)
	}
	s.UnknownSlots--
	s.knownRanges.addSlot(slot.Slot)
	if output := slot.SiteOutput; output.AppliedSlot != 0 && !output.Armed || output.KeptSlot != 0 {
		s.keptRuns.addSlot(slot.Slot, output)
	}
	switch output := slot.SiteOutput; {
	case output.State == client.RunStateCrashed:
		s.crashedRanges.addSlot(slot.Slot)
		return false
	case output.State == client.RunStateRunning && output.AppliedSlot == 0:
		return false
	}
	s.recordedRanges.addSlot(slot.Slot)
	return true
}

// countRefutedCrashSlots returns how many of the slots in which site reads as crashed are not after the last marks that include it.
func (e *Event) countRefutedCrashSlots(site *SiteResult) (count int64) {
	for bounds := range slices.Chunk(site.crashedRanges, 2) {
		count += e.findUnrefutedCrashStart(site.ID, bounds[0], bounds[1]) - bounds[0]
	}
	return count
}

// findUnrefutedCrashStart returns the slot after the last marks in [first, end) that include the site id, or first.
func (e *Event) findUnrefutedCrashStart(id int, first, end int64) int64 {
	for slot := end - 1; slot >= first; slot-- {
		if outputs := &e.outputs[slot-e.FirstSlot]; outputs.hasMarks && !slices.Contains(outputs.countedOut, id) {
			return slot + 1
		}
	}
	return first
}

// listUnrefutedCrashes returns, by site, the slots in which it reads as crashed and after which no marks of that outage include it.
func (e *Event) listUnrefutedCrashes() map[int]slotRanges {
	crashes := map[int]slotRanges{}
	for id, site := range e.sites {
		for bounds := range slices.Chunk(site.crashedRanges, 2) {
			crashes[id] = append(crashes[id], e.findUnrefutedCrashStart(id, bounds[0], bounds[1]), bounds[1])
		}
	}
	return crashes
}

// hasRecord accepts a nil site.
func (s *SiteResult) hasRecord(slot int64) bool {
	return s != nil && s.recordedRanges.containsSlot(slot)
}

// ListSites returns the sites in ascending order.
func (e *Event) ListSites() []SiteResult {
	type shareCondition struct {
		cluster *model.Cluster
		levels  model.GroupLevels
	}
	highestOutputs, countedOutSlots := map[shareCondition]keptOutput{}, map[int]int64{}
	for offset, countedOut := range e.iterateCountedOut() {
		output := e.outputs[offset].keptOutput
		condition := shareCondition{e.getOutputCluster(offset), output.groupLevels}
		if e.isOutputKnown(offset) && output.kilowatts >= highestOutputs[condition].kilowatts {
			highestOutputs[condition] = output
		}
		for _, id := range countedOut {
			countedOutSlots[id]++
		}
	}
	strandedKilowatts, strandedSlots := map[int]int64{}, map[int]int64{}
	for _, absences := range e.iterateAbsences() {
		for id, kilowatts := range absences.strandedKilowatts {
			strandedKilowatts[id], strandedSlots[id] = max(strandedKilowatts[id], kilowatts), strandedSlots[id]+1
		}
	}
	results := make([]SiteResult, 0, len(e.sites))
	for id, site := range e.sites {
		result := *site
		result.SiteEnergy = site.energy.convertToEnergy()
		for _, output := range highestOutputs {
			if share := e.getShare(id, output); compareOptional(share, result.ShareKilowatts) > 0 {
				result.ShareKilowatts = share
			}
		}
		result.StrandedKilowatts, result.StrandedSlots = strandedKilowatts[id], strandedSlots[id]
		refutedCount := e.countRefutedCrashSlots(site)
		result.CountedOutSlots, result.StoppedSlots, result.UnknownSlots = countedOutSlots[id], site.StoppedSlots-refutedCount, site.UnknownSlots+refutedCount
		results = append(results, result)
	}
	slices.SortFunc(results, func(a, b SiteResult) int { return cmp.Compare(a.ID, b.ID) })
	return results
}
