package auditlog

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// Run writes the entries until ctx ends, and then syncs once more. Periodic syncs happen
// syncOffset after each multiple of SyncInterval, and only if there is a new entry.
func (l *Log) Run(ctx context.Context, syncOffset time.Duration) {
	earlyWrites := rate.NewLimiter(rate.Every(SyncInterval), earlyWriteBurst)
	var syncDue <-chan time.Time
	for ctx.Err() == nil {
		var err error
		select {
		case <-l.entryAdded:
			if err = l.flushStream(&l.commands, true); err == nil && earlyWrites.Allow() {
				err = l.flushStream(&l.proposals, false)
			}
			if err = errors.Join(err, l.flushStream(&l.feeders, false)); err != nil {
				l.reportResult(err)
			}
		case <-syncDue:
			syncDue, err = nil, l.syncStreams()
			if err == nil {
				continue
			}
		case <-ctx.Done():
		}
		if syncDue == nil {
			syncDue = time.After(SyncInterval - (timeutil.GetUnixTime()-syncOffset)%SyncInterval)
		}
	}
	_ = l.syncStreams() // The error is logged, and no retry is possible.
}

func (l *Log) syncStreams() error {
	err := errors.Join(l.flushStream(&l.commands, true), l.flushStream(&l.proposals, true), l.flushStream(&l.feeders, true))
	l.reportResult(err)
	return err
}

// reportResult logs the start and the end of a failure.
func (l *Log) reportResult(err error) {
	l.mutex.Lock()
	previous := l.health
	l.health.WriteError = err
	l.mutex.Unlock()
	switch {
	case err != nil && previous.WriteError == nil:
		l.logger.Error("cannot write the audit log; entries stay in memory until it works again", "error", err)
	case err == nil && previous.WriteError != nil:
		l.logger.Info("the audit log is written again", "dropped_entries", previous.DroppedCount)
	}
}

// flushStream writes the whole queue, also the entries that an earlier call wrote, because a failed sync can discard those.
func (l *Log) flushStream(target *stream, syncs bool) error {
	l.mutex.Lock()
	entries := slices.Clone(target.queue)
	target.frozenCount = len(entries)
	l.mutex.Unlock()
	if len(entries) == 0 {
		return nil
	}
	if err := target.files.writeEntries(entries, syncs); err != nil || !syncs {
		return err
	}
	l.mutex.Lock()
	target.queue, target.frozenCount = slices.Clone(target.queue[len(entries):]), 0
	if target == &l.commands && len(target.queue) == 0 {
		close(l.commandsSynced)
		l.commandsSynced = make(chan struct{})
	}
	l.mutex.Unlock()
	return target.files.rotateSegment(l.retention, entries[len(entries)-1].Time, l.logger)
}
