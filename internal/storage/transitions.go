package storage

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// transitionsFileName holds a model.Transitions.
//
//	0 digest (4) | 4 list of IDs
const transitionsFileName = "transitions"

// BufferTransitions makes the next SyncOutputs replace the stored transitions, unless transitions is nil.
func (s *Store) BufferTransitions(transitions *model.Transitions) {
	if transitions != nil {
		s.bufferedTransitions.Store(transitions)
	}
}

// saveTransitions requires syncMutex.
func (s *Store) saveTransitions() error {
	transitions := s.bufferedTransitions.Load()
	if transitions == nil {
		return nil
	}
	if err := s.directory.writeCheckedFile(transitionsFileName, append(byteOrder.AppendUint32(nil, transitions.Digest), encodeList(transitions.IDs)...)); err != nil {
		return fmt.Errorf("write %s: %w", transitionsFileName, err)
	}
	s.bufferedTransitions.CompareAndSwap(transitions, nil)
	return nil
}

func (d *dataDirectory) readTransitions() model.Transitions {
	payload := d.readOptionalFile(transitionsFileName)
	if len(payload) < 4 {
		return model.Transitions{}
	}
	ids, _ := decodeList(payload[4:])
	return model.Transitions{Digest: byteOrder.Uint32(payload), IDs: ids}
}
