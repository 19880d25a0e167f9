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
}

// SiteFeeders is the part of one site's feeders in an event.
type SiteFeeders struct {
	// Feeders holds those that were commanded or off, ascending by name.
	Feeders           []FeederResult
	ShedMegawattHours float64
	// OffTime is the time in which at least one feeder was off.
	OffTime time.Duration
}

// feederTimeline accumulates a FeederResult. entry is in force from since.
type feederTimeline struct {
	FeederResult
	entry client.AuditEntry
	since time.Duration
}

// replaceEntry accounts for the time until at, from which next is in force.
func (t *feederTimeline) replaceEntry(next client.AuditEntry, at time.Duration) {
	switch duration := at - t.since; t.entry.Action {
	case client.AuditFeederOff:
		t.OutageCount++
		t.ShedMegawattHours += float64(t.entry.LoadKilowatts) / 1000 * duration.Hours()
		t.OffSeconds += duration.Seconds()
		t.LongestOutageSeconds = max(t.LongestOutageSeconds, duration.Seconds())
	case client.AuditFeederCommanded:
		t.UnconfirmedSeconds += duration.Seconds()
	default:
	}
	t.entry, t.since = next, at
}

// SumFeeders covers the slots from first to last. entries holds the site's entries of feeders in the order of the
// log: those that were in force at the start, and those of the range.
func SumFeeders(site client.Site, entries []client.AuditEntry, first, last int64) (sums SiteFeeders) {
	now, end := model.Slot(first).GetStart(), model.Slot(last+1).GetStart()
	timelines, offNames := map[string]*feederTimeline{}, map[string]bool{}
	// An entry whose clock has stepped back counts from the time of its predecessor.
	advanceTime := func(at time.Duration) {
		next := min(max(at, now), end)
		if len(offNames) > 0 {
			sums.OffTime += next - now
		}
		now = next
	}
	for _, entry := range entries {
		advanceTime(time.Duration(entry.Time.UnixNano()))
		if timelines[entry.Feeder] == nil {
			timelines[entry.Feeder] = &feederTimeline{FeederResult: FeederResult{Site: site, Name: entry.Feeder}}
		}
		timelines[entry.Feeder].replaceEntry(entry, now)
		if offNames[entry.Feeder] = true; entry.Action != client.AuditFeederOff {
			delete(offNames, entry.Feeder)
		}
	}
	advanceTime(end)
	for _, name := range slices.Sorted(maps.Keys(timelines)) {
		timeline := timelines[name]
		timeline.replaceEntry(client.AuditEntry{}, end)
		timeline.IsStillOff = offNames[name]
		sums.Feeders = append(sums.Feeders, timeline.FeederResult)
		sums.ShedMegawattHours += timeline.ShedMegawattHours
	}
	return sums
}

// AddFeeders adds the energy and the off time of a site's feeders to those of its share. The site must be in the event.
func (e *Event) AddFeeders(id int, feeders SiteFeeders) { e.sites[id].energy.feeders = &feeders }

// HasFeederTable reports whether any known epoch of the event has one.
func (e *Event) HasFeederTable() bool {
	return slices.ContainsFunc(e.epochs, func(epoch EpochStart) bool { return len(epoch.Cluster.Policy.Feeders) > 0 })
}
