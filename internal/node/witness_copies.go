package node

import (
	"encoding/json"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/stage/feeders"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// The loss of the stored copies only sheds a dead site's load again, so no error of their file stops anything.

// witnessCopySaves holds at most one save besides the running one.
type witnessCopySaves struct {
	queue   saveQueue
	unsaved atomic.Pointer[feeders.StoredCopies]
}

// loadWitnessCopies follows NewEngine.
func (n *Node) loadWitnessCopies(isUpgrade bool) {
	stored := feeders.StoredCopies{IsUpgrade: isUpgrade}
	encoded, err := n.store.LoadWitnessCopies()
	if err == nil && encoded != nil {
		err = json.Unmarshal(encoded, &stored)
	}
	if err != nil {
		n.logger.Warn("cannot read the stored feeder reports of other sites", "error", err)
		return
	}
	n.engine.RestoreWitnessCopies(stored)
}

// RewindWitnessCopies is the extra step of storage.Rewind for the copies in directory.
func RewindWitnessCopies(fs storage.FS, directory string, rewindSlot model.Slot) error {
	return storage.RewriteWitnessCopies(fs, directory, func(encoded []byte) []byte {
		var stored feeders.StoredCopies
		if json.Unmarshal(encoded, &stored) == nil {
			stored.RewindCopies(rewindSlot)
			encoded, _ = json.Marshal(stored) // Its types cannot fail.
		}
		return encoded
	})
}

// followWitnessCopies follows each engine call. It does not block.
func (n *Node) followWitnessCopies() {
	saves := &n.witnessCopies
	if !n.output.HasNewWitnessCopies || saves.unsaved.Swap(new(n.engine.GetWitnessCopies())) != nil {
		return
	}
	saves.queue.queueSave(func() error {
		encoded, _ := json.Marshal(saves.unsaved.Swap(nil)) // Its types cannot fail.
		return n.store.SaveWitnessCopies(encoded)
	})
}
