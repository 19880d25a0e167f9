package storage

import (
	"bytes"
	"fmt"
	"path/filepath"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// transitionsFileName holds a model.Transitions.
//
//	0 last valid slot (8) | 8 digest (4) | 12 list of IDs | listSeparator and the list of those in maintenance, unless that is empty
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
	if err := s.directory.writeTransitions(transitions); err != nil {
		return fmt.Errorf("write %s: %w", transitionsFileName, err)
	}
	s.bufferedTransitions.CompareAndSwap(transitions, nil)
	return nil
}

func (d *dataDirectory) writeTransitions(transitions *model.Transitions) error {
	return ReplaceFile(d.fs, filepath.Join(d.path, transitionsFileName), EncodeTransitionsFile(transitions))
}

// EncodeTransitionsFile returns the contents of the file TransitionsFileName.
func EncodeTransitionsFile(transitions *model.Transitions) []byte {
	payload := byteOrder.AppendUint32(byteOrder.AppendUint64(nil, uint64(transitions.LastValidSlot)), transitions.Digest)
	if payload = append(payload, encodeList(transitions.IDs)...); len(transitions.InMaintenance) > 0 {
		payload = append(append(payload, listSeparator...), encodeList(transitions.InMaintenance)...)
	}
	return encodeCheckedFile(transitionsFileName, payload)
}

func (d *dataDirectory) readTransitions() model.Transitions {
	payload := d.readOptionalFile(transitionsFileName)
	if len(payload) < 8 {
		return model.Transitions{}
	}
	transitions := DecodeTransitions(payload[8:])
	transitions.LastValidSlot = model.Slot(byteOrder.Uint64(payload))
	return transitions
}

func (d *dataDirectory) rewindTransitions(report *RewindReport) error {
	transitions := d.readTransitions()
	if transitions.LastValidSlot <= report.FirstSlot {
		return nil
	}
	transitions.LastValidSlot = report.FirstSlot
	return d.writeTransitions(&transitions)
}

// DecodeTransitions takes the payload of the file from the digest on.
func DecodeTransitions(payload []byte) model.Transitions {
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
