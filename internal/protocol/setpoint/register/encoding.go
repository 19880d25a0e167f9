package register

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// layoutVersion is the first byte of a snapshot, and of each file. A field without a size is a varint.
	layoutVersion = 1
	// MaxSnapshotBytes bounds the encoding of a snapshot.
	MaxSnapshotBytes = 64 + (21+rowHeaderBytes)*model.MaxControllers + 9*model.MaxFeeders
)

var errMalformed = errors.New("register of inhibits: expected the encoding of layout version 1")

// reader returns zeros after a failure.
type reader struct {
	buffer    []byte
	hasFailed bool
}

func newReader(encoded []byte) *reader {
	r := &reader{buffer: encoded}
	r.hasFailed = r.readVarint(layoutVersion) != layoutVersion
	return r
}

func (r *reader) readVarint(limit uint64) uint64 {
	value, length := binary.Uvarint(r.buffer)
	if r.hasFailed || length <= 0 || value > limit {
		r.hasFailed = true
		return 0
	}
	r.buffer = r.buffer[length:]
	return value
}

func (r *reader) readBytes(length int) []byte {
	if r.hasFailed || length > len(r.buffer) {
		r.hasFailed = true
		return make([]byte, length)
	}
	field := r.buffer[:length]
	r.buffer = r.buffer[length:]
	return field
}

func (r *reader) readUint64() uint64   { return binary.BigEndian.Uint64(r.readBytes(8)) }
func (r *reader) readSlot() model.Slot { return model.Slot(r.readVarint(math.MaxInt64)) }
func (r *reader) readState() State     { return State(r.readVarint(uint64(Unknown))) }

// readCount returns a number of items that take at least one byte each.
func (r *reader) readCount() int { return int(r.readVarint(uint64(len(r.buffer)))) }

func (r *reader) isComplete() bool { return !r.hasFailed && len(r.buffer) == 0 }

func appendVarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// sealContents sets the encoding and the reference of s. A later layout version can append further lists.
//
//	snapshot  layout version | version | reset slot | table digest (8) | count | site... | count | feeder... | rows
//	site      distance from the previous site's ID | state | 0 without a write, or 1 + version - write slot | tag
//	feeder    ID (8) | state
func (s *Snapshot) sealContents() {
	encoded := appendVarints(nil, layoutVersion, uint64(s.version), uint64(s.resetSlot))
	encoded = appendVarints(binary.BigEndian.AppendUint64(encoded, s.tableDigest), uint64(len(s.sites)))
	isAllClear, previousSite := len(s.feeders) == 0, model.NodeID(0)
	for _, site := range slices.Sorted(maps.Keys(s.sites)) {
		record, writeAge := s.sites[site], model.Slot(0)
		if record.writeSlot != 0 {
			writeAge = 1 + s.version - record.writeSlot
		}
		encoded = appendVarints(encoded, uint64(site-previousSite), uint64(record.state), uint64(writeAge), uint64(record.tag))
		isAllClear, previousSite = isAllClear && record.state == Clear, site
	}
	encoded = appendVarints(encoded, uint64(len(s.feeders)))
	for _, id := range slices.Sorted(maps.Keys(s.feeders)) {
		encoded = appendVarints(binary.BigEndian.AppendUint64(encoded, uint64(id)), uint64(s.feeders[id]))
	}
	encoded = appendRows(encoded, s.absentRows)
	s.encoded = string(encoded)
	s.reference = Reference{Kind: KindMixed, ResetTag: uint16(s.resetSlot), Hash: computeHash(encoded)}
	if isAllClear {
		s.reference.Kind = KindClear
	}
}

// ParseSnapshot accepts exactly the results of Snapshot.GetEncoding.
func ParseSnapshot(encoded []byte) (*Snapshot, error) {
	r := newReader(encoded)
	s := &Snapshot{sites: map[model.NodeID]siteRecord{}, feeders: map[model.FeederID]State{}}
	s.version, s.resetSlot, s.tableDigest = r.readSlot(), r.readSlot(), r.readUint64()
	var site model.NodeID
	for range r.readCount() {
		site += model.NodeID(r.readVarint(model.MaxControllers))
		record := siteRecord{state: r.readState()}
		if writeAge := model.Slot(r.readVarint(uint64(s.version))); writeAge != 0 {
			record.writeSlot = 1 + s.version - writeAge
		}
		record.tag = uint32(r.readVarint(math.MaxUint32))
		s.sites[site] = record
	}
	for range r.readCount() {
		id := model.FeederID(r.readUint64())
		s.feeders[id] = r.readState()
	}
	s.absentRows = r.readRows()
	s.sealContents()
	if !r.isComplete() || s.encoded != string(encoded) {
		return nil, errMalformed
	}
	return s, nil
}

// EncodeFile returns the contents of an acceptor's file.
//
//	file  layout version | count | (length | snapshot)...
func (r *Replica) EncodeFile() []byte {
	encoded := appendVarints(nil, layoutVersion, uint64(len(r.held)))
	for _, held := range r.held {
		encoded = append(appendVarints(encoded, uint64(len(held.snapshot.encoded))), held.snapshot.encoded...)
	}
	return encoded
}

// parseReplicaFile returns the snapshots that precede any malformed part.
func parseReplicaFile(encoded []byte) (snapshots []*Snapshot) {
	r := newReader(encoded)
	for range r.readCount() {
		snapshot, err := ParseSnapshot(r.readBytes(r.readCount()))
		if err != nil {
			break
		}
		snapshots = append(snapshots, snapshot)
	}
	return snapshots
}

// Encode returns the contents of a site's file.
//
//	file   layout version | epoch | entry of the site | tag | count | (ID (8) | entry)...
//	entry  state | slot
func (f *File) Encode() []byte {
	encoded := appendVarints(nil, layoutVersion, uint64(f.Epoch), uint64(f.Site.State), uint64(f.Site.Slot))
	encoded = appendVarints(encoded, uint64(f.Tag), uint64(len(f.Feeders)))
	for _, id := range slices.Sorted(maps.Keys(f.Feeders)) {
		entry := f.Feeders[id]
		encoded = appendVarints(binary.BigEndian.AppendUint64(encoded, uint64(id)), uint64(entry.State),
			uint64(entry.Slot))
	}
	return encoded
}

// ParseFile is the inverse of File.Encode. For other input, it returns an error and a file with only Unknown states.
func ParseFile(encoded []byte) (File, error) {
	r := newReader(encoded)
	file := File{Epoch: uint32(r.readVarint(math.MaxUint32)), Feeders: map[model.FeederID]Entry{}}
	file.Site = Entry{State: r.readState(), Slot: r.readSlot()}
	file.Tag = uint32(r.readVarint(math.MaxUint32))
	for range r.readCount() {
		id := model.FeederID(r.readUint64())
		file.Feeders[id] = Entry{State: r.readState(), Slot: r.readSlot()}
	}
	if !r.isComplete() {
		return File{Site: Entry{State: Unknown}, Feeders: map[model.FeederID]Entry{}}, errMalformed
	}
	return file, nil
}
