package node

import (
	"context"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/node/lastcontact"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

const (
	// A search doubles its pages from minSearchPageSlots, which usually reaches the last contact of a site that has just left.
	minSearchPageSlots, maxSearchPageSlots = 16, 256
	// searchIdleFactor is how many times as long as a page took a search then sleeps. It can read days of history.
	searchIdleFactor = 9
)

// trackAbsentSites follows the applied slots until stop, which also waits for the searches that ctx ends.
func (n *Node) trackAbsentSites(ctx context.Context) (stop func()) {
	stopObserving := n.hub.ObserveEvents(func(event *model.Event) {
		// After an action certificate, the mark that names the absent sites follows the application.
		if event.Kind != model.EventApplied && (event.Kind != model.EventKnown || event.Slot <= n.namedRecord.Slot) {
			return
		}
		// An observer runs under the mutex.
		record, found := n.engine.GetRecentRecord(event.Slot)
		if !found || record.AppliedAt == 0 || record.HasOnlyActionMark() {
			return
		}
		n.namedRecord = record
		query := lastcontact.Query{
			Slot: event.Slot, Sites: record.Excluded,
			PlannedSites: n.engine.ListPlannedAbsences(), ActionDelay: n.engine.GetActionDelay(),
		}
		n.absentSites.ObserveOutputs(query, n.GetConfiguration(), n.engine.GetRecentRecord)
		n.absentSites.ObserveApplied(ctx, query)
	})
	return func() {
		stopObserving()
		n.absentSites.WaitForSearches()
	}
}

// countUnnamedSites returns how many sites the action mark of appliedSlot lacks beyond those that earlier marks have named.
// It requires the mutex.
func (n *Node) countUnnamedSites(appliedSlot model.Slot) int {
	record, _ := n.engine.GetRecentRecord(appliedSlot)
	if !record.HasOnlyActionMark() {
		return 0
	}
	return max(0, int(record.ActionMark.MissingCount)-len(n.namedRecord.Excluded))
}

func (n *Node) findAbsentSites(ctx context.Context, query lastcontact.Query) []model.AbsentSite {
	return lastcontact.FindSites(query, n.GetConfiguration(), func(yield func(model.SlotRecord) bool) {
		pageSlots := model.Slot(minSearchPageSlots)
		for last, found := query.Slot, true; found; pageSlots = min(2*pageSlots, maxSearchPageSlots) {
			start := time.Now()
			for _, record := range slices.Backward(n.listRecords(last-pageSlots+1, last, query.Slot)) {
				if !yield(record) {
					return
				}
			}
			if !timeutil.SleepUnlessDone(ctx, searchIdleFactor*time.Since(start)) {
				return
			}
			last, found = n.store.FindNewestStored(0, last-pageSlots)
		}
	})
}
