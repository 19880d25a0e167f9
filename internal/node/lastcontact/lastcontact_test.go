package lastcontact

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const site = 1

type slotKind int

const (
	included slotKind = iota
	excluded
	excludedLater
	notApplied
	missing
)

type slotRun struct {
	kind      slotKind
	slotCount int
	kilowatts uint32
}

// findSite searches a history that begins at slot 1. The site has half of the load until slot 99, and then a quarter.
func findSite(runs []slotRun, plannedSites ...model.NodeID) []model.AbsentSite {
	configuration := &backend.Configuration{}
	for index, loads := range [][]uint32{{1000, 1000}, {3000, 1000}} {
		configuration.Epochs = append(configuration.Epochs, &backend.Configuration{
			Cluster: model.Cluster{Zones: model.NewCluster(2, 0, 1).Zones, Policy: model.Policy{SheddableKilowatts: loads}},
			Record:  &model.Configuration{Epoch: uint32(index + 1), StartSlot: model.Slot(100 * index)},
		})
	}
	var records []model.SlotRecord
	query := Query{Sites: []model.NodeID{site}, PlannedSites: plannedSites, ActionDelay: 1}
	for _, run := range runs {
		for range run.slotCount {
			query.Slot++
			record := model.SlotRecord{Slot: query.Slot, Decision: model.Decision{HasOutput: true, OutputKilowatts: run.kilowatts}}
			if run.kind <= excludedLater {
				record.KnownDepth, record.AppliedAt = 1, (record.Slot + 1).GetStart()
			}
			if run.kind == excluded || run.kind == excludedLater {
				record.Excluded = query.Sites
			}
			if run.kind == excludedLater {
				record.ExcludedLater = query.Sites
			}
			if run.kind != missing {
				records = append(records, record)
			}
		}
	}
	slices.Reverse(records)
	return FindSites(query, configuration, slices.Values(records))
}

func TestShareAtTheLastContact(t *testing.T) {
	for name, test := range map[string]struct {
		runs           []slotRun
		expectedBounds []uint32
	}{
		"left before the rise":    {[]slotRun{{included, 9, 0}, {excluded, 9, 0}, {excluded, 9, 600}}, []uint32{0, 0}},
		"left after the rise":     {[]slotRun{{included, 9, 0}, {included, 4, 600}, {excluded, 9, 0}}, []uint32{300, 300}},
		"left during the rise":    {[]slotRun{{included, 9, 0}, {included, 1, 600}, {excluded, 9, 600}}, []uint32{0, 300}},
		"left before a load edit": {[]slotRun{{included, 9, 600}, {excluded, 200, 600}}, []uint32{300, 300}},
		"left after a load edit":  {[]slotRun{{included, 200, 600}, {excluded, 9, 600}}, []uint32{150, 150}},
		"returned for one slot":   {[]slotRun{{included, 9, 600}, {excluded, 9, 800}, {included, 1, 0}, {excluded, 1, 0}}, []uint32{0, 300}},
		"left during a restart":   {[]slotRun{{included, 9, 200}, {notApplied, 30, 600}, {excluded, 9, 0}}, []uint32{100, 300}},
		"left before a restart":   {[]slotRun{{included, 9, 0}, {excluded, 1, 0}, {notApplied, 30, 600}, {excluded, 1, 0}}, []uint32{0, 300}},
		"left before a late mark": {[]slotRun{{included, 9, 0}, {excluded, 1, 0}, {notApplied, 2, 600}, {excluded, 1, 0}}, []uint32{0, 0}},
		"one mark in four slots": {[]slotRun{
			{included, 9, 0}, {included, 1, 600}, {notApplied, 3, 600}, {included, 1, 600}, {notApplied, 3, 600},
			{included, 1, 600}, {excluded, 1, 600},
		}, []uint32{300, 300}},
		"left before the second mark":   {[]slotRun{{included, 9, 0}, {excludedLater, 1, 600}, {excluded, 9, 0}}, []uint32{0, 300}},
		"returned for first marks only": {[]slotRun{{included, 9, 0}, {excluded, 9, 600}, {excludedLater, 6, 600}, {excluded, 9, 0}}, []uint32{300, 300}},
		"left before the history":       {[]slotRun{{excluded, 9, 600}}, nil},
	} {
		var bounds []uint32
		for _, found := range findSite(test.runs) {
			bounds = append(bounds, found.MinKilowatts, found.MaxKilowatts)
		}
		testutil.RequireEqual(t, name, bounds, test.expectedBounds)
	}
}

func TestSiteThatLeftInPendingSlotsIsUnknownWithItsLastKnownShare(t *testing.T) {
	sites := findSite([]slotRun{{included, 9, 600}, {missing, 1, 0}, {excluded, 9, 0}})
	testutil.RequireEqual(t, "sites", sites, []model.AbsentSite{{ID: site, MaxKilowatts: 300}})
}

func TestSearchGivesTheRangeOfLaterShares(t *testing.T) {
	sites := findSite([]slotRun{{included, 9, 2000}, {included, 9, 600}, {excluded, 2, 200}, {notApplied, 1, 1600}, {excluded, 9, 600}})
	testutil.RequireEqual(t, "sites", sites, []model.AbsentSite{
		{ID: site, IsKnown: true, MinKilowatts: 300, MaxKilowatts: 300, LaterFallKilowatts: 200, LaterRiseKilowatts: 500},
	})
}

func TestTrackerWidensTheRangeOfLaterSharesUntilTheSiteReturns(t *testing.T) {
	configuration := &backend.Configuration{Cluster: model.NewCluster(2, 0, 1)}
	outputsKilowatts := []uint32{0, 500, 900, 500, 100, 500, 500, 500, 500, 900}
	getRecord := func(slot model.Slot) (model.SlotRecord, bool) {
		return model.SlotRecord{Slot: slot, Decision: model.Decision{HasOutput: true, OutputKilowatts: outputsKilowatts[slot]}}, true
	}
	lastContact := model.AbsentSite{ID: site, IsKnown: true, MinKilowatts: 500, MaxKilowatts: 500}
	tracker := NewTracker(func(context.Context, Query) []model.AbsentSite { return []model.AbsentSite{lastContact} })
	// Slot 2 is not applied here, and slot 6 includes the site.
	for _, step := range []struct {
		slot       model.Slot
		fall, rise uint32
	}{{1, 0, 0}, {3, 0, 400}, {4, 400, 400}, {5, 400, 400}, {6, 0, 0}, {7, 0, 0}, {8, 0, 0}, {9, 0, 400}} {
		query, expected := Query{Slot: step.slot, ActionDelay: 1}, []model.AbsentSite(nil)
		if step.slot != 6 {
			query.Sites, expected = []model.NodeID{site}, []model.AbsentSite{lastContact}
			expected[0].LaterFallKilowatts, expected[0].LaterRiseKilowatts = step.fall, step.rise
		}
		tracker.ObserveOutputs(query, configuration, getRecord)
		tracker.ObserveApplied(t.Context(), query)
		tracker.WaitForSearches()
		testutil.RequireEqual(t, "sites", tracker.ListSites(), expected)
	}
}

func TestSiteThatHasNeverStartedShedsNothing(t *testing.T) {
	configuration := &backend.Configuration{Epochs: []*backend.Configuration{
		{Cluster: model.NewCluster(1, 0, 1), Record: &model.Configuration{Epoch: 1}},
		{Cluster: model.NewCluster(2, 0, 1), Record: &model.Configuration{Epoch: 2, StartSlot: 10}},
	}}
	query := Query{Slot: 20, Sites: []model.NodeID{site}, ActionDelay: 1}
	var records []model.SlotRecord
	for slot := query.Slot; slot > 0; slot-- {
		record := model.SlotRecord{Slot: slot, Decision: model.Decision{HasOutput: true, OutputKilowatts: 48_000}}
		if record.KnownDepth, record.AppliedAt = 1, (slot + 1).GetStart(); slot >= 10 {
			record.Excluded = query.Sites
		}
		records = append(records, record)
	}
	testutil.RequireEqual(t, "sites", FindSites(query, configuration, slices.Values(records)),
		[]model.AbsentSite{{ID: site, IsKnown: true, HasNoContact: true, LaterRiseKilowatts: 48_000}})
}

func TestTrackerRetriesAndDiscardsTheResultOfAnEndedAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		completeAt := time.Now().Add(3 * time.Second)
		tracker := NewTracker(func(_ context.Context, query Query) []model.AbsentSite {
			if query.Slot == 1 {
				time.Sleep(time.Minute)
			} else if time.Now().Before(completeAt) {
				return nil
			}
			return []model.AbsentSite{{ID: site, IsKnown: true, MaxKilowatts: uint32(query.Slot)}}
		})
		for index, sites := range [][]model.NodeID{{site}, nil, {site}, {site}} {
			tracker.ObserveApplied(t.Context(), Query{Slot: model.Slot(index + 1), Sites: sites})
		}
		testutil.RequireEqual(t, "sites before the search ends", tracker.ListSites(), []model.AbsentSite{{ID: site}})
		tracker.WaitForSearches()
		testutil.RequireEqual(t, "sites", tracker.ListSites(), []model.AbsentSite{{ID: site, IsKnown: true, MaxKilowatts: 3}})
	})
}

func TestTrackerSearchesAgainAfterALongGap(t *testing.T) {
	tracker := NewTracker(func(_ context.Context, query Query) []model.AbsentSite {
		return []model.AbsentSite{{ID: site, IsKnown: true, MaxKilowatts: uint32(query.Slot)}}
	})
	for _, step := range []struct{ slot, expectedSearchSlot model.Slot }{{100, 100}, {108, 100}, {117, 117}} {
		tracker.ObserveApplied(t.Context(), Query{Slot: step.slot, Sites: []model.NodeID{site}, ActionDelay: 1})
		tracker.WaitForSearches()
		testutil.RequireEqual(t, "sites", tracker.ListSites(), []model.AbsentSite{{ID: site, IsKnown: true, MaxKilowatts: uint32(step.expectedSearchSlot)}})
	}
	tracker.ObserveApplied(t.Context(), Query{Slot: 200, ActionDelay: 1})
	testutil.RequireEqual(t, "absence count", len(tracker.absences), 0)
}

func TestMassOutageTakesOneSearchAfterADelayOrARead(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			queries := make(chan Query, 20)
			tracker := NewTracker(func(_ context.Context, query Query) (found []model.AbsentSite) {
				queries <- query
				for _, id := range query.Sites {
					found = append(found, model.AbsentSite{ID: id, IsKnown: true})
				}
				return found
			})
			var last Query
			for slot := range model.Slot(10) {
				last = Query{Slot: slot}
				for offset := range model.NodeID(250) {
					last.Sites = append(last.Sites, model.NodeID(slot)+offset)
				}
				tracker.ObserveApplied(t.Context(), last)
				time.Sleep(model.SlotDuration)
			}
			if isRead {
				tracker.ListSites()
			} else {
				time.Sleep(250 * delayPerSite)
			}
			synctest.Wait()
			testutil.RequireEqual(t, "search count", len(queries), 1)
			testutil.RequireEqual(t, "query", <-queries, last)
		})
	}
}

// N1062.
func TestSiteThatRequestsAnAbsenceCanLackARiseThatItHasMarked(t *testing.T) {
	for markedCount, expectedKilowatts := range map[int]uint32{5: 0, 10: 300} {
		found := findSite([]slotRun{{included, 20, 0}, {included, markedCount, 600}, {excluded, 9, 600}}, site)
		testutil.RequireEqual(t, "bounds in kW", []uint32{found[0].MinKilowatts, found[0].MaxKilowatts}, []uint32{expectedKilowatts, 300})
	}
}

func TestLastShareIncludesGroupsUnlessTheirLevelsAreUnknown(t *testing.T) {
	cluster := model.NewCluster(2, 0, 1)
	cluster.Policy.SheddableKilowatts = []uint32{1000, 1000}
	cluster.Policy.Groups = []model.Group{{ID: 1, Name: "North", Sites: []model.NodeID{site}}}
	configuration := &backend.Configuration{Epochs: []*backend.Configuration{{Cluster: cluster, Record: &model.Configuration{Epoch: 1}}}}
	query := Query{Slot: 20, Sites: []model.NodeID{site}, ActionDelay: 1}
	var records []model.SlotRecord
	for slot := query.Slot; slot > 0; slot-- {
		record := model.SlotRecord{
			Slot: slot, Decision: model.Decision{HasOutput: true, OutputKilowatts: 200}, HasLevels: true,
			KnownDepth: 1, AppliedAt: (slot + 1).GetStart(), Excluded: query.Sites,
		}
		if slot <= 10 {
			record.Excluded, record.Levels = nil, record.Levels.ReplaceLevel(1, 300)
		}
		records = append(records, record)
	}
	testutil.RequireEqual(t, "sites", FindSites(query, configuration, slices.Values(records)),
		[]model.AbsentSite{{ID: site, IsKnown: true, MinKilowatts: 400, MaxKilowatts: 400, LaterFallKilowatts: 300}})
	records[9] = model.SlotRecord{Slot: 11, Decision: records[9].Decision}
	testutil.RequireEqual(t, "sites after a fetched slot", FindSites(query, configuration, slices.Values(records)),
		[]model.AbsentSite{{ID: site, MaxKilowatts: 400}})
}
