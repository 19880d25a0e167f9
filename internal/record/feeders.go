package record

import (
	"maps"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// FeederResult is one feeder's part in an event.
type FeederResult struct {
	Site client.Site `json:"site"`
	Name string      `json:"feeder"`
	// OutageCount includes an outage that began before the event.
	OutageCount int `json:"outages"`
	// ShedMegawattHours is the pre-trip load times OffSeconds, in which the breaker was reported open.
	ShedMegawattHours    float64 `json:"shed_mwh"`
	OffSeconds           float64 `json:"off_s"`
	LongestOutageSeconds float64 `json:"longest_outage_s"`
	// UnconfirmedSeconds is the time with a command to open, but without a report that the breaker was open.
	UnconfirmedSeconds float64 `json:"unconfirmed_s"`
	IsStillOff         bool    `json:"still_off"`
	// UnknownSeconds is the time without a record of a feeder that was commanded or off before. The other values omit it.
	UnknownSeconds float64 `json:"unknown_s"`
}

// SiteFeeders is the part of one site's feeders in an event.
type SiteFeeders struct {
	// Feeders holds those that were commanded or off, ascending by name.
	Feeders           []FeederResult
	ShedMegawattHours float64
	// OffTime is the time in which at least one feeder was off.
	OffTime time.Duration
}

// feederTimeline accumulates a FeederResult.
type feederTimeline struct {
	FeederResult
	// entry is in force.
	entry client.AuditEntry
	// outageTime is the off time of the present outage. isOutageCounted is set once OutageCount includes it.
	outageTime      time.Duration
	isOutageCounted bool
}

// replaceEntry continues an outage through a repetition of its entry, and through a time without a record.
func (t *feederTimeline) replaceEntry(next client.AuditEntry) {
	if t.entry = next; next.Action != client.AuditFeederOff && next.Action != client.AuditFeederUnknown {
		t.outageTime, t.isOutageCounted = 0, false
	}
}

// addTime accounts for an interval under the entry in force. The site has a record of recordedTime, and none of unknownTime.
func (t *feederTimeline) addTime(recordedTime, unknownTime time.Duration) {
	switch t.entry.Action {
	case client.AuditFeederOff:
		if !t.isOutageCounted && (recordedTime > 0 || unknownTime == 0) {
			t.OutageCount, t.isOutageCounted = t.OutageCount+1, true
		}
		t.outageTime += recordedTime
		t.ShedMegawattHours += float64(t.entry.LoadKilowatts) / 1000 * recordedTime.Hours()
		t.OffSeconds += recordedTime.Seconds()
		t.LongestOutageSeconds = max(t.LongestOutageSeconds, t.outageTime.Seconds())
	case client.AuditFeederCommanded:
		t.UnconfirmedSeconds += recordedTime.Seconds()
	case client.AuditFeederUnknown:
		unknownTime += recordedTime
	default:
		return
	}
	t.UnknownSeconds += unknownTime.Seconds()
}

// sumOverlap returns how much of the Unix times from start to end the ranges contain.
func (r *slotRanges) sumOverlap(start, end time.Duration) (overlap time.Duration) {
	for bounds := range slices.Chunk(*r, 2) {
		overlap += max(min(model.Slot(bounds[1]).GetStart(), end)-max(model.Slot(bounds[0]).GetStart(), start), 0)
	}
	return overlap
}

// OmitMisdatedEntries returns the feeders' entries without those that a correction of the clock has replaced.
// entries holds those of a range in the order of the log, and preceding is the last in the log with a time before that range.
func OmitMisdatedEntries(entries []client.AuditEntry, preceding client.AuditEntry) (kept []client.AuditEntry) {
	for _, entry := range entries {
		for len(kept) > 0 && kept[len(kept)-1].ClockCorrectionCount < entry.ClockCorrectionCount && kept[len(kept)-1].Time.After(entry.Time) {
			kept = kept[:len(kept)-1]
		}
		if entry.ClockCorrectionCount >= preceding.ClockCorrectionCount {
			kept = append(kept, entry)
		}
	}
	return kept
}

// listRepeatedNames returns the feeders of the entries that a correction of the clock has added at the start of entries.
func listRepeatedNames(entries []client.AuditEntry) (names []string) {
	for _, entry := range entries[:min(entries[0].ShedFeederCount, len(entries))] {
		names = append(names, entry.Feeder)
	}
	return names
}

// SumFeeders follows the AddHistory calls of site. entries holds its entries of feeders in the
// order of the log: those that were in force at the start of the event, and those within it.
// laterCorrection has the entry after the event that corrects the clock of the last of them, or is empty.
func (e *Event) SumFeeders(site client.Site, entries, laterCorrection []client.AuditEntry) SiteFeeders {
	knownRanges := e.sites[site.ID].omitRewoundSlots(slices.Concat(entries, laterCorrection))
	return sumFeeders(site, entries, knownRanges, e.FirstSlot, e.FirstSlot+int64(len(e.outputs))-1)
}

// omitRewoundSlots returns knownRanges without the slots from the last armed one to each correction of the clock
// in entries. The site reads as stopped in them, although it has commanded its feeders under the wrong clock.
func (s *SiteResult) omitRewoundSlots(entries []client.AuditEntry) slotRanges {
	ranges := s.knownRanges
	for index := 1; index < len(entries); index++ {
		end := int64(model.GetSlot(time.Duration(entries[index].Time.UnixNano())))
		if entries[index].ClockCorrectionCount <= entries[index-1].ClockCorrectionCount || s.armedRanges.containsSlot(end-1) {
			continue
		}
		var start int64
		if boundCount, _ := slices.BinarySearch(s.armedRanges, end); boundCount > 0 {
			start = s.armedRanges[boundCount-1]
		}
		ranges = ranges.omitRange(start, end)
	}
	return ranges
}

// omitRange returns a copy of the ranges without the slots in [start, end).
func (r *slotRanges) omitRange(start, end int64) (kept slotRanges) {
	for bounds := range slices.Chunk(*r, 2) {
		if bounds[0] < start {
			kept = append(kept, bounds[0], min(bounds[1], start))
		}
		if bounds[1] > end {
			kept = append(kept, max(bounds[0], end), bounds[1])
		}
	}
	return kept
}

// sumFeeders covers the slots from first to last. knownRanges holds those in which the state of the controller is known.
func sumFeeders(site client.Site, entries []client.AuditEntry, knownRanges slotRanges, first, last int64) (sums SiteFeeders) {
	now, end := model.Slot(first).GetStart(), model.Slot(last+1).GetStart()
	timelines, sinceTimes, offNames := map[string]*feederTimeline{}, map[string]time.Duration{}, map[string]bool{}
	// An entry whose clock has stepped back counts from the time of its predecessor.
	advanceTime := func(at time.Duration) {
		next := min(max(at, now), end)
		if len(offNames) > 0 {
			sums.OffTime += knownRanges.sumOverlap(now, next)
		}
		now = next
	}
	replaceEntry := func(name string, entry client.AuditEntry) {
		recordedTime := knownRanges.sumOverlap(sinceTimes[name], now)
		timelines[name].addTime(recordedTime, now-sinceTimes[name]-recordedTime)
		timelines[name].replaceEntry(entry)
		if sinceTimes[name], offNames[name] = now, true; entry.Action != client.AuditFeederOff {
			delete(offNames, name)
		}
	}
	for index, entry := range entries {
		advanceTime(time.Duration(entry.Time.UnixNano()))
		if index > 0 && entry.ClockCorrectionCount > entries[index-1].ClockCorrectionCount {
			repeatedNames := listRepeatedNames(entries[index:])
			for name := range timelines {
				if !slices.Contains(repeatedNames, name) {
					replaceEntry(name, client.AuditEntry{})
				}
			}
		}
		if timelines[entry.Feeder] == nil {
			timelines[entry.Feeder] = &feederTimeline{FeederResult: FeederResult{Site: site, Name: entry.Feeder}}
		}
		replaceEntry(entry.Feeder, entry)
	}
	advanceTime(end)
	for _, name := range slices.Sorted(maps.Keys(timelines)) {
		timeline := timelines[name]
		timeline.IsStillOff = offNames[name]
		if replaceEntry(name, client.AuditEntry{}); timeline.FeederResult != (FeederResult{Site: site, Name: name}) {
			sums.Feeders = append(sums.Feeders, timeline.FeederResult)
			sums.ShedMegawattHours += timeline.ShedMegawattHours
		}
	}
	return sums
}

// AddFeeders adds the energy and the off time of a site's feeders to those of its share. The site must be in the event.
func (e *Event) AddFeeders(id int, feeders SiteFeeders) { e.sites[id].energy.feeders = &feeders }

// HasFeederTable reports whether any known epoch of the event has one.
func (e *Event) HasFeederTable() bool {
	return slices.ContainsFunc(e.epochs, func(epoch EpochStart) bool { return len(epoch.Cluster.Policy.Feeders) > 0 })
}
