package auditlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// Run writes the entries until ctx ends, and then syncs once more. Retries and the check
// for lost files happen syncOffset after each multiple of SyncInterval.
func (l *Log) Run(ctx context.Context, syncOffset time.Duration) {
	limitedSyncs := rate.NewLimiter(rate.Every(model.SlotDuration), syncBurst)
	getSyncDelay := func() time.Duration { return SyncInterval - (timeutil.GetUnixTime()-syncOffset)%SyncInterval }
	syncDue := time.After(getSyncDelay())
	var limitedSyncDue <-chan time.Time
	for ctx.Err() == nil {
		var err error
		select {
		case <-l.entryAdded:
			err = errors.Join(l.flushStream(&l.commands, true), l.flushStream(&l.feeders, false))
			if limitedSyncDue == nil && l.needsLimitedSync() {
				limitedSyncDue = time.After(limitedSyncs.Reserve().Delay())
			}
		case <-limitedSyncDue:
			limitedSyncDue, err = nil, errors.Join(l.flushStream(&l.proposals, true), l.flushStream(&l.feeders, true))
		case <-syncDue:
			_ = l.syncStreams() // The error is logged, and the next period retries.
			syncDue = time.After(getSyncDelay())
		case <-ctx.Done():
		}
		if err != nil {
			l.reportResult(err)
		}
	}
	_ = l.syncStreams() // The error is logged, and no retry is possible.
	for _, target := range l.listStreams() {
		target.files.releaseHandle()
	}
}

func (l *Log) listStreams() []*stream { return []*stream{&l.commands, &l.proposals, &l.feeders} }

func (l *Log) needsLimitedSync() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.proposals.queue)+len(l.feeders.queue) > 0
}

func (l *Log) syncStreams() (err error) {
	for _, target := range l.listStreams() {
		target.files.checkSegments()
		err = errors.Join(err, target.files.restoreCurrentSegment(), l.flushStream(target, true))
	}
	l.reportResult(err)
	return err
}

func (l *Log) recordFileLoss(path string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.fileLoss = fmt.Errorf("%s was %w", path, storage.ErrFileLost)
}

// reportResult logs the start and the end of a failure.
func (l *Log) reportResult(err error) {
	l.mutex.Lock()
	previous := l.health
	l.health.WriteError = err
	l.wakeWaiters()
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
	l.wakeWaiters()
	l.mutex.Unlock()
	return target.files.rotateSegment(l.retention, entries[len(entries)-1].Time, l.logger)
}
