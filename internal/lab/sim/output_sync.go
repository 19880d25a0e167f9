package sim

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/node"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// outputWriter flags a process's output journal as changing, and syncs that flag in the background, as the node does.
type outputWriter struct {
	journaledAt model.Instant
	changes     node.OutputChanges
	// syncDoneAt is 0 while no sync runs.
	syncDoneAt time.Duration
}

// journalOutputs buffers the journal entries of the engine call that has just returned. Their sync takes the disk's mean time.
func (s *shard) journalOutputs(host *controller) {
	writer, now := &host.process.writer, host.clock.getInstant(s.now)
	writer.journalClockStep(now)
	if output, hasChanged := writer.store.BufferOutputs(now, s.output.Events); hasChanged {
		writer.store.BufferCurrentFlags(now.Wall, output)
	}
	needsSync := writer.outputs.changes.JournalEvents(writer.store, now, s.output.Events) || s.output.OpenFeeders != nil
	if outputs := &writer.outputs; needsSync && outputs.syncDoneAt == 0 {
		outputs.syncDoneAt = s.now + scenario.ConvertMilliseconds(s.scenario.Simulator.FsyncMs) + host.disk.extraSyncTime
		s.queue.push(event{at: outputs.syncDoneAt, kind: eventSyncDone, controller: host.id})
	}
}

// finishOutputSync completes the sync of a running process if it is due.
func (s *shard) finishOutputSync(host *controller) {
	if writer := &host.process.writer; writer.outputs.syncDoneAt != 0 && writer.outputs.syncDoneAt <= s.now {
		writer.outputs.syncDoneAt = 0
		_ = writer.store.SyncOutputs() // The store keeps a failure, and syncHistory reports it.
	}
}

func (w *diskWriter) journalClockStep(now model.Instant) {
	w.store.BufferClockStep(w.outputs.journaledAt, now)
	w.outputs.journaledAt = now
}

func (w *diskWriter) journalStop(now model.Instant) {
	w.journalClockStep(now)
	w.store.BufferStop(now.Wall)
	_ = w.store.SyncOutputs() // After a failure, the next process reads the stop as a crash.
}
