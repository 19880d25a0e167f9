package launcher

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// recordQueue holds about one slot of one controller's records, so that a fault
// waits neither for the checker nor for another controller.
type recordQueue struct {
	mutex    sync.Mutex
	pending  []history.Record
	observed observation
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
	queue := &c.records
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	firstIndex := len(queue.pending)
	var err error
	if queue.pending, err = source.lab.ReadRecords(queue.pending); err != nil {
		c.cluster.fail(fmt.Errorf("read the records of controller %d: %w", c.id, err))
	}
	observed := &queue.observed
	for index := firstIndex; index < len(queue.pending); index++ {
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
