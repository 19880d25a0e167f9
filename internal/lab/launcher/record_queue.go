package launcher

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/labcontrol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// recordQueue holds about one slot of one controller's records, so that a fault
// waits neither for the checker nor for another controller.
type recordQueue struct {
	mutex    sync.Mutex
	pending  []history.Record
	observed observation
	// lastRecordAt is the newest time of a record from a ring. After an overflow, isTruncated is set.
	lastRecordAt time.Duration
	isTruncated  bool
}

// observation is what the collected records say about one controller.
type observation struct {
	leaseEnd time.Duration
	// markedSlot is the newest slot that is known to the configured depth.
	markedSlot model.Slot
	// cluster is the cluster file that the controller last reported as in force.
	cluster  *model.Cluster
	proposal proposalRun
}

// addRecord sets the record's controller and, if it is 0, its time.
func (c *controller) addRecord(record history.Record) {
	record.Controller = c.id
	if record.At == 0 {
		record.At = timeutil.GetUnixTime()
	}
	queue := &c.records
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.pending = append(queue.pending, record)
}

// collectRecords moves the records of a process from its ring to the queue. source can be nil.
func (c *controller) collectRecords(source *process) {
	if source == nil {
		return
	}
	if err := c.queueRecords(source.lab.ReadRecords); err != nil {
		c.cluster.fail(fmt.Errorf("read the records of controller %d: %w", c.id, err))
	}
}

// queueRecords queues what readRecords appends, and returns its error. After an overflow it records a pause from the
// last record on, as for an interrupted launcher, so the checker counts claims about the lost records as unverifiable.
func (c *controller) queueRecords(readRecords func([]history.Record) ([]history.Record, error)) error {
	queue := &c.records
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	firstIndex := len(queue.pending)
	var err error
	queue.pending, err = readRecords(queue.pending)
	observed := &queue.observed
	for index := firstIndex; index < len(queue.pending); index++ {
		queue.lastRecordAt = max(queue.lastRecordAt, queue.pending[index].At)
		switch record := &queue.pending[index]; {
		case record.Kind == history.KindLease || record.Kind == history.KindFenced:
			observed.leaseEnd = record.Until
		case record.Kind == history.KindProposed:
			observed.proposal.addProposal(record.Slot, record.Decision.Kilowatts)
		case record.Kind == history.KindConfigurationChanged:
			observed.cluster = cmp.Or(c.cluster.clustersByDigest[record.ClusterDigest], observed.cluster)
		case record.Kind == history.KindKnown && int(record.Depth) == observed.cluster.Depth:
			observed.markedSlot = max(observed.markedSlot, record.Slot)
		}
	}
	if errors.Is(err, labcontrol.ErrOverflow) && !queue.isTruncated {
		queue.isTruncated = true
		queue.pending = append(queue.pending, history.Record{
			Kind: history.KindFaultStarted, Fault: history.FaultPause, Controller: c.id, At: queue.lastRecordAt, Until: model.Never,
		})
	}
	return err
}

// endTruncatedRecords records a kill at exitTime if the ring has overflowed, which ends the unverifiable period.
func (c *controller) endTruncatedRecords(exitTime time.Duration) {
	queue := &c.records
	queue.mutex.Lock()
	wasTruncated := queue.isTruncated
	queue.isTruncated = false
	queue.mutex.Unlock()
	if wasTruncated {
		c.addRecord(history.Record{Kind: history.KindFaultStarted, Fault: history.FaultKill, At: exitTime, Until: model.Never})
	}
}

func (c *controller) getObservation() observation {
	queue := &c.records
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.observed
}

// hasLease reports whether the collected records show the controller live at unixTime.
func (c *controller) hasLease(unixTime time.Duration) bool {
	return c.getObservation().leaseEnd > unixTime
}

// takeRecords appends every record so far to batch, and empties the queue.
func (c *controller) takeRecords(batch []history.Record) []history.Record {
	c.collectRecords(c.process.Load())
	queue := &c.records
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	batch = append(batch, queue.pending...)
	queue.pending = queue.pending[:0]
	return batch
}
