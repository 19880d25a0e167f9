package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	logQueueCapacity = 128
	// Every controller reports the same absent peers. A mass outage must not turn into a log storm.
	peerProblemBurst    = 32
	peerProblemInterval = 15 * time.Second
)

// logQueue keeps a blocked log destination from blocking the event loop. It drops and counts entries when full.
type logQueue struct {
	logger             *slog.Logger
	entries            chan *slog.Record
	droppedCount       atomic.Int64
	peerProblemLimiter *rate.Limiter
	omissionNotice     rate.Sometimes
}

func newLogQueue(logger *slog.Logger) *logQueue {
	return &logQueue{
		logger: logger, entries: make(chan *slog.Record, logQueueCapacity),
		peerProblemLimiter: rate.NewLimiter(rate.Every(peerProblemInterval), peerProblemBurst), omissionNotice: rate.Sometimes{Interval: warningInterval},
	}
}

func (q *logQueue) addEntry(level slog.Level, message string, attributes ...any) {
	if !q.logger.Enabled(context.Background(), level) {
		return
	}
	entry := slog.NewRecord(time.Now(), level, message, 0)
	entry.Add(attributes...)
	select {
	case q.entries <- &entry:
	default:
		q.droppedCount.Add(1)
	}
}

// writeEntries runs until ctx has ended and the queue is empty.
func (q *logQueue) writeEntries(ctx context.Context) {
	for ctx.Err() == nil || len(q.entries) > 0 {
		select {
		case <-ctx.Done():
		case entry := <-q.entries:
			// A failure to log has nowhere to be reported.
			_ = q.logger.Handler().Handle(context.Background(), *entry)
		}
		if count := q.droppedCount.Swap(0); count > 0 {
			q.logger.Warn("dropped log entries", "count", count, "reason", "standard error is blocked or too slow")
		}
	}
}

func (n *Node) logEvents(events []model.Event) {
	for index := range events {
		switch event := &events[index]; event.Kind {
		case model.EventLive:
			n.log.addEntry(slog.LevelInfo, "live")
		case model.EventFenced:
			n.log.addEntry(slog.LevelWarn, "fenced", "reason", event.Reason)
		case model.EventPeerProblem:
			if !n.log.peerProblemLimiter.Allow() {
				n.log.omissionNotice.Do(func() { n.log.addEntry(slog.LevelWarn, "too many peer problems to log; gridpact status lists all") })
				continue
			}
			peer := &n.options.Config.Controllers[event.Peer]
			n.log.addEntry(slog.LevelWarn, "peer problem", "peer_id", event.Peer, "peer", peer.Name, "address", peer.Address, "reason", event.Reason)
		}
	}
}
