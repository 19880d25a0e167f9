package sim

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol"
)

// diskRetryInterval is the time between two attempts to store request or configuration records on a failed disk.
const diskRetryInterval = 2 * time.Second

// requestWriter stores a process's request records, as the node does: one sync at a time, which starts after a running vote sync.
type requestWriter struct {
	syncing, waiting protocol.RequestBatch
	syncDoneAt       time.Duration
}

func (s *shard) startRequestSync(host *controller) {
	if writer := &host.process.writer.requests; writer.syncing.Sequence == 0 && writer.waiting.Sequence != 0 {
		writer.syncing, writer.waiting = writer.waiting, protocol.RequestBatch{}
		s.scheduleRequestSync(host, s.now)
	}
}

func (s *shard) scheduleRequestSync(host *controller, earliestStart time.Duration) {
	writer := &host.process.writer
	writer.requests.syncDoneAt = max(earliestStart, writer.syncDoneAt) + s.drawSyncDuration(host)
	s.queue.push(event{at: writer.requests.syncDoneAt, kind: eventSyncDone, controller: host.id})
}

// finishRequestSync confirms the running sync if it is complete and the process runs.
func (s *shard) finishRequestSync(host *controller) {
	running := host.process
	if running == nil || running.isPaused {
		return
	}
	writer := &running.writer.requests
	batch := writer.syncing
	if batch.Sequence == 0 || writer.syncDoneAt > s.now {
		return
	}
	if running.writer.store.SaveRequests(batch.Records) != nil {
		s.scheduleRequestSync(host, s.now+diskRetryInterval)
		return
	}
	writer.syncing = protocol.RequestBatch{}
	s.startRequestSync(host)
	running.engine.HandleRequestSync(host.clock.getInstant(s.now), batch.Sequence, &s.output)
	s.applyOutput(host)
}
