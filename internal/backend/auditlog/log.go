// Package auditlog records the proposals and commands that a controller receives, with their time and source,
// and the outages of its feeders.
//
// Adding an entry does no I/O, so the event loop never waits for the log. The three kinds have
// separate queues and files, so that no number of proposals can displace the record of a command.
package auditlog

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
)

const (
	// SyncInterval is the period of the retries after a failure, and of the check for lost files.
	SyncInterval = 5 * time.Second
	// maxQueuedEntries bounds the entries of one stream that are not synced. Further ones are dropped and counted.
	maxQueuedEntries = 4096
	// syncBurst entries of proposals and feeders in a row are synced at once. Further ones share one sync per slot, which bounds the disk's wear.
	syncBurst = 8
)

// Log is a controller's audit log. It is safe for concurrent use.
type Log struct {
	logger    *slog.Logger
	retention retention
	// rewinds does not change after Open.
	rewinds []rewindBoundary
	// entryAdded wakes Run.
	entryAdded chan struct{}

	// mutex guards the fields below and the queues. It is never held during I/O.
	mutex                        sync.Mutex
	proposals, commands, feeders stream
	lastSequence                 int64
	refreshes                    refreshFilter
	health                       Health
	// copiedCommands holds the last commands that RecordCopy has recorded.
	copiedCommands []model.Command
	// feederStates is keyed by name. shedFeederCount of its feeders are commanded or off.
	feederStates    map[string]*feederState
	shedFeederCount int
	// lastFeederEntry is the newest entry of a feeder's state, or zero.
	lastFeederEntry client.AuditEntry
	// progressed is closed and replaced after each sync and each failure.
	progressed chan struct{}
	// fileLoss is the next result of TakeFileLoss.
	fileLoss error
}

// stream is the entries of one kind.
type stream struct {
	files segmentFiles
	// queue holds the entries that are not synced. The first frozenCount of them can be on the disk, and must not change.
	queue       []client.AuditEntry
	frozenCount int
}

// Health says whether the log is complete.
type Health struct {
	// DroppedCount is the number of entries that a full queue has lost since the start.
	DroppedCount uint64
	// WriteError is the error of the last write or sync. The entries stay queued, and Run retries.
	WriteError error
}

// Open continues the log in directory, which must exist. It writes nothing. logger must not block.
func Open(fs storage.FS, directory string, logger *slog.Logger) (*Log, error) {
	l := &Log{entryAdded: make(chan struct{}, 1), progressed: make(chan struct{}), refreshes: refreshFilter{}}
	l.logger, l.retention = logger, defaultRetention
	l.proposals.files = segmentFiles{fs: fs, directory: directory, prefix: "audit-v1-proposals-"}
	l.commands.files = segmentFiles{fs: fs, directory: directory, prefix: "audit-v1-commands-"}
	l.feeders.files = segmentFiles{fs: fs, directory: directory, prefix: "audit-v1-feeders-"}
	for _, target := range l.listStreams() {
		target.files.reportLoss = l.recordFileLoss
		lastSequence, err := target.files.findEnd()
		if err != nil {
			return nil, fmt.Errorf("open the audit log in %s: %w", directory, err)
		}
		l.lastSequence = max(l.lastSequence, lastSequence)
	}
	if err := l.loadRewinds(fs, directory); err != nil {
		return nil, fmt.Errorf("list the rewinds of the audit log in %s: %w", directory, err)
	}
	if err := l.restoreFeederStates(); err != nil {
		return nil, fmt.Errorf("read the feeders' states in %s: %w", directory, err)
	}
	return l, nil
}

// enqueueEntry requires the mutex. A dropped entry leaves a gap in the sequence.
func (l *Log) enqueueEntry(target *stream, entry client.AuditEntry) {
	l.lastSequence++
	if len(target.queue) == maxQueuedEntries {
		l.health.DroppedCount++
		clear(l.refreshes) // The next refresh then records what the dropped entry would have.
		return
	}
	entry.Sequence = l.lastSequence
	target.queue = append(target.queue, entry)
	select {
	case l.entryAdded <- struct{}{}:
	default:
	}
}

// GetHealth returns the current state.
func (l *Log) GetHealth() Health {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.health
}

// TakeFileLoss describes the last file that another program has deleted or replaced since the previous call, or returns nil.
func (l *Log) TakeFileLoss() (loss error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	loss, l.fileLoss = l.fileLoss, nil
	return loss
}

// WaitForCommandSync returns when the present entries of commands are durable, when the disk has failed, or when ctx ends.
func (l *Log) WaitForCommandSync(ctx context.Context) { l.waitForSync(ctx, &l.commands) }

// WaitForProposalSync is WaitForCommandSync for the entries of proposals and withdrawals.
func (l *Log) WaitForProposalSync(ctx context.Context) { l.waitForSync(ctx, &l.proposals) }

func (l *Log) waitForSync(ctx context.Context, target *stream) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for lastSequence := l.lastSequence; len(target.queue) > 0 && target.queue[0].Sequence <= lastSequence && l.health.WriteError == nil && ctx.Err() == nil; {
		progressed := l.progressed
		l.mutex.Unlock()
		select {
		case <-progressed:
		case <-ctx.Done():
		}
		l.mutex.Lock()
	}
}

// wakeWaiters requires the mutex.
func (l *Log) wakeWaiters() {
	close(l.progressed)
	l.progressed = make(chan struct{})
}

// ListEntries answers query from the files and the queues.
func (l *Log) ListEntries(query client.AuditQuery) (client.AuditPage, error) {
	page := client.AuditPage{Entries: []client.AuditEntry{}}
	before, streams := cmp.Or(query.Before, math.MaxInt64), l.listStreams()
	if query.CommandsOnly {
		streams = streams[:1]
	} else if query.FeedersOnly {
		streams = streams[2:]
	}
	// The queues come first, because an entry leaves its queue only after it is in a file.
	l.mutex.Lock()
	before = min(before, l.lastSequence+1)
	for _, source := range streams {
		page.Entries = append(page.Entries, source.queue...)
	}
	l.mutex.Unlock()
	// A clock can have been wrong, so times do not order the entries.
	filter := entryFilter{before: before, firstSlot: query.FirstSlot, lastSlot: cmp.Or(query.LastSlot, math.MaxInt64)}
	for _, source := range streams {
		if err := source.files.readEntries(filter, query.Count, &page); err != nil {
			return page, fmt.Errorf("read the audit log: %w", err)
		}
	}
	entries := slices.DeleteFunc(page.Entries, filter.omitsEntry)
	slices.SortFunc(entries, func(a, b client.AuditEntry) int { return cmp.Compare(a.Sequence, b.Sequence) })
	entries = slices.CompactFunc(entries, func(a, b client.AuditEntry) bool { return a.Sequence == b.Sequence })
	page.Entries = entries[max(len(entries)-query.Count, 0):]
	for index, entry := range page.Entries {
		page.Entries[index].IsRewound = l.isRewound(entry)
	}
	return page, nil
}
