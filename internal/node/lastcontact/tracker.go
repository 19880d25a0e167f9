package lastcontact

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// firstRetryInterval doubles with each further search for a site. Catch-up and recovery fill the history meanwhile.
const firstRetryInterval = model.SlotDuration

const (
	// With more than maxPromptSites absent, each search first waits delayPerSite for each of those, or until ListSites is
	// called. The sites that leave meanwhile join it. In a mass outage, every controller would otherwise search in every slot.
	// The wait is shorter by up to a half, at random, so that the controllers do not all search in one slot.
	maxPromptSites = 64
	delayPerSite   = 20 * time.Millisecond
)

// Tracker holds the absent sites of the applied slot. It is safe for concurrent use.
type Tracker struct {
	findSites func(context.Context, Query) []model.AbsentSite
	searches  sync.WaitGroup

	mutex sync.Mutex
	// excluded is counted out by appliedSlot.
	appliedSlot model.Slot
	excluded    roster.Set
	absences    map[model.NodeID]*absence
	// lastCluster and lastOutput are the last output that ObserveOutputs has visited.
	lastCluster *model.Cluster
	lastOutput  model.Output
	// waiting is a search that has not begun, or nil. nextRead, unless nil, is closed by ListSites.
	waiting  *searchHandle
	nextRead chan struct{}
}

// absence is one uninterrupted absence of a site.
type absence struct {
	model.AbsentSite
	search *searchHandle
	// laterMinKilowatts and laterMaxKilowatts bound the site's values in the slots after the start of the absence.
	laterMinKilowatts, laterMaxKilowatts uint32
}

// searchHandle cancels a search once all of its sites have returned.
type searchHandle struct {
	// query changes only while the search is Tracker.waiting.
	query     Query
	siteCount int
	cancel    context.CancelFunc
}

// NewTracker returns a tracker that calls findSites, which can block, on goroutines of its own.
func NewTracker(findSites func(context.Context, Query) []model.AbsentSite) *Tracker {
	return &Tracker{findSites: findSites, absences: map[model.NodeID]*absence{}}
}

// ObserveOutputs adds the outputs since the previous applied slot to the later range of each absent site.
// It precedes the call of ObserveApplied for the same slot.
func (t *Tracker) ObserveOutputs(applied Query, configuration *backend.Configuration, getRecord func(model.Slot) (model.SlotRecord, bool)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.absences) == 0 || applied.isLongGap(t.appliedSlot, applied.Slot) {
		t.lastCluster = nil // The searches that ObserveApplied starts include these slots.
		return
	}
	for slot := t.appliedSlot + 1; slot <= applied.Slot; slot++ {
		record, _ := getRecord(slot)
		inForce, _ := configuration.GetSlotConfiguration(slot)
		if output, isKnown := record.FindOutput(&inForce.Cluster); isKnown {
			t.addLaterOutput(&inForce.Cluster, output)
		}
	}
}

// addLaterOutput requires the mutex.
func (t *Tracker) addLaterOutput(cluster *model.Cluster, output model.Output) {
	if cluster == t.lastCluster && output == t.lastOutput {
		return
	}
	t.lastCluster, t.lastOutput = cluster, output
	var cache shares.Cache
	for id, absent := range t.absences {
		kilowatts := getSiteKilowatts(cluster, &cache, id, output)
		absent.laterMinKilowatts, absent.laterMaxKilowatts = min(absent.laterMinKilowatts, kilowatts), max(absent.laterMaxKilowatts, kilowatts)
	}
}

// ObserveApplied takes each applied slot with the ascending, immutable list of all sites that it counts out.
// It starts a search for the newly absent ones, and after a long gap for all. That ends with ctx at the latest. It does not block.
func (t *Tracker) ObserveApplied(ctx context.Context, applied Query) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.excluded
	if applied.isLongGap(t.appliedSlot, applied.Slot) {
		previous = nil
	}
	if t.appliedSlot, t.excluded = applied.Slot, applied.Sites; len(previous) == len(t.absences) && slices.Equal(previous, t.excluded) {
		return
	}
	maps.DeleteFunc(t.absences, func(id model.NodeID, ended *absence) bool {
		if previous.Contains(id) && t.excluded.Contains(id) {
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
	if t.waiting == nil || t.waiting.siteCount == 0 || t.getSearchDelay() == 0 {
		search := new(searchHandle)
		ctx, search.cancel = context.WithCancel(ctx)
		t.waiting = search
		t.searches.Go(func() { t.runSearch(ctx, search) })
	}
	for _, id := range applied.Sites {
		t.absences[id] = &absence{AbsentSite: model.AbsentSite{ID: id}, search: t.waiting, laterMinKilowatts: math.MaxUint32}
	}
	t.waiting.siteCount += len(applied.Sites)
	applied.Sites = roster.Set(t.waiting.query.Sites).Intersect(t.excluded).Union(applied.Sites)
	t.waiting.query = applied
}

// getSearchDelay requires the mutex.
func (t *Tracker) getSearchDelay() time.Duration {
	if len(t.excluded) <= maxPromptSites {
		return 0
	}
	return time.Duration(len(t.excluded)) * delayPerSite
}

// waitForDemand reports false if ctx ends before getSearchDelay has passed or ListSites is called.
func (t *Tracker) waitForDemand(ctx context.Context) bool {
	t.mutex.Lock()
	if t.nextRead == nil {
		t.nextRead = make(chan struct{})
	}
	delay, nextRead := t.getSearchDelay(), t.nextRead
	t.mutex.Unlock()
	if delay == 0 {
		return true
	}
	select {
	case <-nextRead:
	case <-time.After(delay - rand.N(delay/2)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// takeQuery closes search to further sites.
func (t *Tracker) takeQuery(search *searchHandle) Query {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.waiting == search {
		t.waiting = nil
	}
	return search.query
}

func (t *Tracker) runSearch(ctx context.Context, search *searchHandle) {
	defer search.cancel()
	isNeeded, query := t.waitForDemand(ctx), t.takeQuery(search)
	for interval := firstRetryInterval; isNeeded; interval *= 2 {
		query.Sites = t.storeResults(search, t.findSites(ctx, query))
		isNeeded = len(query.Sites) > 0 && timeutil.SleepUnlessDone(ctx, interval) && t.waitForDemand(ctx)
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
	if t.nextRead != nil {
		close(t.nextRead)
		t.nextRead = nil
	}
	for _, id := range t.excluded {
		absent := t.absences[id]
		absent.AddLaterRange(absent.laterMinKilowatts, absent.laterMaxKilowatts)
		sites = append(sites, absent.AbsentSite)
	}
	return sites
}

// WaitForSearches returns once all searches have ended. No call of ObserveApplied may follow.
func (t *Tracker) WaitForSearches() { t.searches.Wait() }
