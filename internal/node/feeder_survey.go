package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// A query has maxQueryAttempts, and queryTimeout for each. A reply to an earlier attempt counts too.
	maxQueryAttempts = 3
	queryTimeout     = 500 * time.Millisecond
	// No further site is queried after surveyStartTimeout, and surveyTimeout ends all queries.
	surveyStartTimeout = 4 * time.Second
	surveyTimeout      = 7 * time.Second
)

// siteQuery is the state of the queries for one site.
type siteQuery struct {
	backend.RemoteSite
	query        model.FeederQuery
	feeders      []model.FeederStatus
	attemptCount int
	retryAt      time.Duration
}

func (q *siteQuery) isDone(now time.Duration) bool {
	return q.Page != nil || q.attemptCount == maxQueryAttempts && now >= q.retryAt
}

func (q *siteQuery) addPage(page model.FeederPage) {
	page.Feeders = append(q.feeders, page.Feeders...)
	q.feeders, q.attemptCount, q.retryAt = page.Feeders, 0, 0
	if q.query.ID, q.query.FirstPoint = rand.Uint32(), page.NextPoint; page.NextPoint == 0 {
		q.Page = &page
	}
}

// feederSurvey queries sites in order. Node.mutex guards it.
type feederSurvey struct {
	epoch          uint32
	remainingSites []model.NodeID
	queries        []*siteQuery
}

func (s *feederSurvey) observeEvent(event *model.Event) {
	if event.Kind != model.EventFeederPage || event.FeederPage.Epoch != s.epoch {
		return
	}
	for _, query := range s.queries {
		if query.query.ID == event.FeederPage.QueryID {
			query.addPage(*event.FeederPage)
		}
	}
}

// sendNextQuery sends at most one, so that the replies do not queue on the link ahead of a slot's datagrams.
func (s *feederSurvey) sendNextQuery(now time.Duration, send func(model.FeederQuery) bool) (isDone bool) {
	index := slices.IndexFunc(s.queries, func(q *siteQuery) bool { return !q.isDone(now) && now >= q.retryAt })
	if index < 0 && len(s.remainingSites) > 0 {
		next := &siteQuery{query: model.FeederQuery{ID: rand.Uint32(), Site: s.remainingSites[0]}}
		next.ID, s.remainingSites = next.query.Site, s.remainingSites[1:]
		index, s.queries = len(s.queries), append(s.queries, next)
	}
	if index >= 0 && send(s.queries[index].query) {
		s.queries[index].attemptCount++
		s.queries[index].retryAt = now + queryTimeout
	}
	return !slices.ContainsFunc(s.queries, func(q *siteQuery) bool { return !q.isDone(now) })
}

// FetchFeeders implements backend.Backend.
func (n *Node) FetchFeeders(ctx context.Context, epoch uint32, sites []model.NodeID) (results []backend.RemoteSite, err error) {
	survey, start := feederSurvey{epoch: epoch, remainingSites: sites}, time.Now()
	defer n.hub.ObserveEvents(survey.observeEvent)()
	n.waitForEngine(ctx, surveyTimeout, func(now model.Instant) bool {
		if len(survey.queries) > 0 && time.Since(start) > surveyStartTimeout {
			survey.remainingSites = nil
		}
		return survey.sendNextQuery(now.Monotonic, func(query model.FeederQuery) bool {
			return n.engine.SendFeederQuery(now, query, &n.output)
		})
	})
	err = n.callEngine(func(model.Instant) {
		for _, query := range survey.queries {
			results = append(results, query.RemoteSite)
		}
	})
	return results, err
}
