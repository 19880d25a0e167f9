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

// recordCollector passes records to a sink in an order that its reorder window can restore.
type recordCollector struct {
	sink recordSink
	// takeRecords appends the new records of all controllers.
	takeRecords func([]history.Record) []history.Record
	// deferred holds the records after the last cutOff, which is previousCutOff.
	batch, deferred []history.Record
	previousCutOff  time.Duration
}

// flushRecords passes on the records up to cutOff, a Unix time before the call. The launcher can stall between
// reading two controllers, so the later records of the second would overtake those that the first has written since.
func (c *recordCollector) flushRecords(cutOff time.Duration) {
	c.batch, c.deferred = c.takeRecords(append(c.batch[:0], c.deferred...)), c.deferred[:0]
	c.batch = slices.DeleteFunc(c.batch, func(record history.Record) bool {
		if record.At > cutOff {
			c.deferred = append(c.deferred, record)
		}
		return record.At > cutOff
	})
	// After a stall, the batch can span more than the sink's reorder window.
	if cutOff-c.previousCutOff > model.SlotDuration*3/2 {
		sortRecordsByTime(c.batch)
	}
	c.sink.Add(c.batch...)
	c.sink.Advance(cutOff)
	c.previousCutOff = cutOff
}

// startCollection passes the records to sink in each slot. The returned function
// stops every process, and returns when their last records are in the sink.
func (c *localCluster) startCollection(sink recordSink) (stop func()) {
	collector := &recordCollector{sink: sink, takeRecords: func(batch []history.Record) []history.Record {
		for _, member := range c.controllers {
			batch = member.takeRecords(batch)
		}
		return batch
	}}
	stopTask := startTasks(context.Background(), func(ctx context.Context) {
		repeatEachSlot(ctx, collectionOffset, func(model.Slot) { collector.flushRecords(timeutil.GetUnixTime()) })
	})
	return func() {
		c.stopProcesses()
		stopTask()
		collector.flushRecords(timeutil.GetUnixTime())
		sink.Add(collector.deferred...)
	}
}

func sortRecordsByTime(records []history.Record) {
	slices.SortStableFunc(records, func(a, b history.Record) int { return cmp.Compare(a.At, b.At) })
}
