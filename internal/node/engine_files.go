package node

import (
	"sync/atomic"

	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// engineFile holds at most one save of a model.File besides the running one.
type engineFile struct {
	queue   saveQueue
	unsaved atomic.Pointer[model.FileWrite]
	// saveError is that of the last save. Node.mutex guards it.
	saveError error
}

// loadEngineFiles omits an unreadable file, which the engine replaces from the other controllers.
func (n *Node) loadEngineFiles(converted *migration.FS) (files [model.FileCount][]byte) {
	for file := range model.FileCount {
		var err error
		files[file], err = n.store.LoadFile(file)
		if err != nil {
			n.logger.Warn("cannot read the stored inhibits; the controller gets them from the acceptors", "error", err)
		}
	}
	if inhibits := converted.GetInhibits(); inhibits != nil {
		files[model.FileInhibits] = inhibits
	}
	return files
}

// queueFileWrites does not block. The engine repeats a write that fails.
func (n *Node) queueFileWrites(writes []model.FileWrite) {
	for _, write := range writes {
		file := &n.engineFiles[write.File]
		if file.unsaved.Swap(&write) != nil {
			continue
		}
		file.queue.queueSave(func() error {
			newest := file.unsaved.Swap(nil)
			err := n.store.SaveFile(newest.File, newest.Contents)
			return n.callEngine(func(now model.Instant) {
				file.saveError = err
				if err == nil {
					n.engine.HandleFileSync(now, newest.File, newest.Version, &n.output)
				}
			})
		})
	}
}
