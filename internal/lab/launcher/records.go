package launcher

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// recordSink is a report.Recorder, or the history file of one of several hosts.
type recordSink interface {
	Add(records ...history.Record)
	Advance(now time.Duration)
}

// recordQueue holds the records of about one slot, so that no fault waits for the checker.
type recordQueue struct {
	mutex   sync.Mutex
	pending []history.Record
	// observations is indexed by controller ID.
	observations []observation

	// spare and lastFlush belong to the one goroutine that calls flushRecords.
	spare     []history.Record
	lastFlush time.Duration
}

// observation is what the collected records say about one controller.
type observation struct {
	leaseEnd time.Duration
	// markedSlot is the newest slot that is known to the configured depth.
	markedSlot model.Slot
	// proposal is the newest that the controller has made, whoever submitted it.
	proposal slotProposal
}

type slotProposal struct {
	slot      model.Slot
	kilowatts uint32
}

// addRecord sets the record's controller and, if it is 0, its time.
func (c *controller) addRecord(record history.Record) {
	record.Controller = c.id
	if record.At == 0 {
		record.At = getUnixTime()
	}
	queue := &c.cluster.records
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.pending = append(queue.pending, record)
}

// collectRecords moves the records of a process from its ring to the queue. source can be nil.
func (c *controller) collectRecords(source *process) {
	if source == nil {
		return
	}
	queue := &c.cluster.records
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	firstIndex := len(queue.pending)
	var err error
	if queue.pending, err = source.lab.ReadRecords(queue.pending); err != nil {
		c.cluster.fail(fmt.Errorf("read the records of controller %d: %w", c.id, err))
	}
	observed := &queue.observations[c.id]
	for index := firstIndex; index < len(queue.pending); index++ {
		switch record := &queue.pending[index]; {
		case record.Kind == history.KindLease || record.Kind == history.KindFenced:
			observed.leaseEnd = record.Until
		case record.Kind == history.KindKnown && int(record.Depth) == c.cluster.cluster.Depth:
			observed.markedSlot = max(observed.markedSlot, record.Slot)
		case record.Kind == history.KindProposed:
			observed.proposal = slotProposal{record.Slot, record.Decision.Kilowatts}
		}
	}
}

func (c *controller) getObservation() observation {
	queue := &c.cluster.records
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.observations[c.id]
}

// hasLease reports whether the collected records show the controller live at unixTime.
func (c *controller) hasLease(unixTime time.Duration) bool {
	return c.getObservation().leaseEnd > unixTime
}

// flushRecords passes every record so far to sink.
func (c *localCluster) flushRecords(sink recordSink) {
	start := getUnixTime()
	for _, member := range c.controllers {
		member.collectRecords(member.process.Load())
	}
	queue := &c.records
	queue.mutex.Lock()
	batch := queue.pending
	queue.pending = queue.spare[:0]
	queue.mutex.Unlock()
	// After a stall of the launcher, the batch can span more than the sink's reorder window.
	if getUnixTime()-queue.lastFlush > model.SlotDuration*3/2 {
		slices.SortStableFunc(batch, func(a, b history.Record) int { return cmp.Compare(a.At, b.At) })
	}
	sink.Add(batch...)
	sink.Advance(start)
	queue.spare, queue.lastFlush = batch, start
}

// startCollection passes the records to sink in each slot. The returned function
// stops every process, and returns when their last records are in the sink.
func (c *localCluster) startCollection(sink recordSink) (stop func()) {
	stopTask := startTasks(context.Background(), func(ctx context.Context) {
		repeatEachSlot(ctx, collectionOffset, func(model.Slot) { c.flushRecords(sink) })
	})
	return func() {
		c.stopProcesses()
		stopTask()
		c.flushRecords(sink)
	}
}
