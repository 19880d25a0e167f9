package sim

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// fileWriter stores one model.File. One write runs at a time, and only the newest of those that wait follows it.
// A write is absent if its Contents is nil.
type fileWriter struct {
	syncing, waiting model.FileWrite
	syncDoneAt       time.Duration
}

// queueFileWrites takes those of the engine call that has just returned.
func (s *shard) queueFileWrites(host *controller) {
	for _, write := range s.output.Files {
		writer := &host.process.writer.files[write.File]
		writer.waiting = write
		s.startFileWrite(host, writer)
	}
}

func (s *shard) startFileWrite(host *controller, writer *fileWriter) {
	if writer.syncing.Contents != nil || writer.waiting.Contents == nil {
		return
	}
	// A replacement takes a sync of the file and one of the directory.
	syncDoneAt := s.now + s.drawSyncDuration(host) + s.drawSyncDuration(host)
	*writer = fileWriter{syncing: writer.waiting, syncDoneAt: syncDoneAt}
	s.queue.push(event{at: syncDoneAt, kind: eventSyncDone, controller: host.id})
}

// finishFileWrites confirms the writes that are complete, if the process runs.
func (s *shard) finishFileWrites(host *controller) {
	for file := range model.FileCount {
		if !host.canAnswer() {
			return
		}
		writer := &host.process.writer.files[file]
		write := writer.syncing
		if write.Contents == nil || writer.syncDoneAt > s.now {
			continue
		}
		writer.syncing = model.FileWrite{}
		s.startFileWrite(host, writer)
		if host.process.writer.store.SaveFile(file, write.Contents) == nil {
			host.process.engine.HandleFileSync(host.clock.getInstant(s.now), file, write.Version, &s.output)
			s.applyOutput(host)
		}
	}
}
