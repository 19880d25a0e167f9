package lastcontact

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// firstRetryInterval doubles with each further search for a site. Catch-up and recovery fill the history meanwhile.
const firstRetryInterval = model.SlotDuration

// Tracker holds the absent sites of the applied slot. It is safe for concurrent use.
type Tracker struct {
	findSites func(context.Context, Query) []model.AbsentSite
	searches  sync.WaitGroup

	mutex    sync.Mutex
	excluded roster.Set
	absences map[model.NodeID]*absence
}

// absence is one uninterrupted absence of a site.
type absence struct {
	model.AbsentSite
	search *searchHandle
}

// searchHandle cancels a search once all of its sites have returned.
type searchHandle struct {
	siteCount int
	cancel    context.CancelFunc
}

// NewTracker returns a tracker that calls findSites, which can block, on goroutines of its own.
func NewTracker(findSites func(context.Context, Query) []model.AbsentSite) *Tracker {
	return &Tracker{findSites: findSites, absences: map[model.NodeID]*absence{}}
}

// ObserveApplied takes each applied slot with the ascending, immutable list of all sites that it counts out.
// It starts a search for the newly absent ones, which ends with ctx at the latest. It does not block.
func (t *Tracker) ObserveApplied(ctx context.Context, applied Query) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.excluded
	if t.excluded = applied.Sites; slices.Equal(previous, t.excluded) {
		return
	}
	maps.DeleteFunc(t.absences, func(id model.NodeID, ended *absence) bool {
		if t.excluded.Contains(id) {
			return false
		}
		if ended.search.siteCount--; ended.search.siteCount == 0 {
			ended.search.cancel()
		}
		return true
	})
	if applied.Sites = slices.DeleteFunc(slices.Clone(applied.Sites), previous.Contains); len(applied.Sites) == 0 {
		return
	}
	search := &searchHandle{siteCount: len(applied.Sites)}
	ctx, search.cancel = context.WithCancel(ctx)
	for _, id := range applied.Sites {
		t.absences[id] = &absence{model.AbsentSite{ID: id}, search}
	}
	t.searches.Go(func() { t.runSearch(ctx, applied, search) })
}

func (t *Tracker) runSearch(ctx context.Context, query Query, search *searchHandle) {
	defer search.cancel()
	for interval := firstRetryInterval; ; interval *= 2 {
		query.Sites = t.storeResults(search, t.findSites(ctx, query))
		if len(query.Sites) == 0 || !timeutil.SleepUnlessDone(ctx, interval) {
			return
		}
	}
}

// storeResults returns the sites of search that are still absent and unknown.
func (t *Tracker) storeResults(search *searchHandle, found []model.AbsentSite) (unknown []model.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, site := range found {
		if current := t.absences[site.ID]; current != nil && current.search == search {
			current.AbsentSite = site
		}
	}
	for _, id := range t.excluded {
		if current := t.absences[id]; current.search == search && !current.IsKnown {
			unknown = append(unknown, id)
		}
	}
	return unknown
}

// ListSites returns the absent sites in ascending order.
func (t *Tracker) ListSites() (sites []model.AbsentSite) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range t.excluded {
		sites = append(sites, t.absences[id].AbsentSite)
	}
	return sites
}

// WaitForSearches returns once all searches have ended. No call of ObserveApplied may follow.
func (t *Tracker) WaitForSearches() { t.searches.Wait() }
