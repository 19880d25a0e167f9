package storage

import (
	"bytes"
	"fmt"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// transitionsFileName holds a model.Transitions.
//
//	0 digest (4) | 4 list of IDs | listSeparator and the list of those in maintenance, unless that is empty
const transitionsFileName = "transitions"

// listSeparator occurs in no encoded list, because a varint never ends with a zero byte after a continuation.
const listSeparator = "\x80\x00"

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
	payload := append(byteOrder.AppendUint32(nil, transitions.Digest), encodeList(transitions.IDs)...)
	if len(transitions.InMaintenance) > 0 {
		payload = append(append(payload, listSeparator...), encodeList(transitions.InMaintenance)...)
	}
	if err := s.directory.writeCheckedFile(transitionsFileName, payload); err != nil {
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
	transitions := model.Transitions{Digest: byteOrder.Uint32(payload)}
	ids, inMaintenance, hasMaintenance := bytes.Cut(payload[4:], []byte(listSeparator))
	if transitions.IDs, _ = decodeList(ids); hasMaintenance {
		transitions.InMaintenance, _ = decodeList(inMaintenance)
	}
	return transitions
}
