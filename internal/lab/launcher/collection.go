package launcher

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// recordSink is a report.Recorder, or the history file of one of several hosts.
type recordSink interface {
	Add(records ...history.Record)
	Advance(now time.Duration)
}

// startCollection passes the records to sink in each slot. The returned function
// stops every process, and returns when their last records are in the sink.
func (c *localCluster) startCollection(sink recordSink) (stop func()) {
	var batch []history.Record
	var previousStart time.Duration
	flushRecords := func() {
		start := timeutil.GetUnixTime()
		batch = batch[:0]
		for _, member := range c.controllers {
			batch = member.takeRecords(batch)
		}
		// After a stall of the launcher, the batch can span more than the sink's reorder window.
		if timeutil.GetUnixTime()-previousStart > model.SlotDuration*3/2 {
			sortRecordsByTime(batch)
		}
		sink.Add(batch...)
		sink.Advance(start)
		previousStart = start
	}
	stopTask := startTasks(context.Background(), func(ctx context.Context) {
		repeatEachSlot(ctx, collectionOffset, func(model.Slot) { flushRecords() })
	})
	return func() {
		c.stopProcesses()
		stopTask()
		flushRecords()
	}
}

func sortRecordsByTime(records []history.Record) {
	slices.SortStableFunc(records, func(a, b history.Record) int { return cmp.Compare(a.At, b.At) })
}
