package storage

import (
	"bytes"
	"path/filepath"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file lets package migration read a directory of an earlier format, and encode files of the current one.
// Nothing here writes to the disk.

// The names of the files that this file encodes.
const (
	IdentityFileName    = identityFileName
	CheckpointFileName  = checkpointFileName
	TransitionsFileName = transitionsFileName
	InhibitsFileName    = inhibitsFileName
)

// PaddingEntry is the contents of each unused entry of a vote file.
const PaddingEntry = paddingEntry

// ListVoteFileNames returns the names of the two files of the vote log.
func ListVoteFileNames() [2]string { return voteFileNames }

// HasValidChecksum reports whether block ends with the checksum of its other bytes.
func HasValidChecksum(block []byte) bool { return verifyChecksum(block, 0) }

// ValueConverter returns the value that replaces value, a stored value of slot.
type ValueConverter func(slot model.Slot, value model.Value) model.Value

// ConversionSource is a data directory of any format version up to FormatVersion.
type ConversionSource struct {
	// Version is 0 for a directory without data.
	Version      uint32
	ControllerID model.NodeID
	// HasRetention is set if the identity file records the retention and the pruned slots.
	HasRetention, HasVoteLog, HasHistory bool
	directory                            *dataDirectory
}

// ReadConversionSource reads only the listing and the identity file of path.
func ReadConversionSource(fs FS, path string) (*ConversionSource, error) {
	d, err := readDirectoryOfAnyVersion(fs, path)
	if err != nil {
		return nil, err
	}
	return &ConversionSource{
		Version: d.header.version, ControllerID: d.header.controllerID, HasRetention: d.header.retentionSlots != 0,
		HasVoteLog: slices.ContainsFunc(d.names, isVoteFile), HasHistory: slices.ContainsFunc(d.names, isSegmentFile),
		directory: d,
	}, nil
}

// OpenReader reads the history and the output journal, without testing the lock.
func (s *ConversionSource) OpenReader() (*Reader, error) { return newReader(s.directory) }

// ReadConfigurations returns all readable records in ascending order of epoch.
func (s *ConversionSource) ReadConfigurations() ([]model.ConfigurationRecord, error) {
	return s.directory.readConfigurations(AllEpochs)
}

// HasFile reports whether the directory lists name.
func (s *ConversionSource) HasFile(name string) bool { return slices.Contains(s.directory.names, name) }

// ReadCheckedFile returns the payload of a file with two checked copies, or nil if it is missing or unreadable.
func (s *ConversionSource) ReadCheckedFile(name string) []byte {
	return s.directory.readOptionalFile(name)
}

// EncodeIdentity returns the identity file with FormatVersion, in which the slots before prunedEnd are pruned.
func (s *ConversionSource) EncodeIdentity(prunedEnd model.Slot) []byte {
	header := s.directory.header
	header.version, header.prunedEnd = FormatVersion, max(header.prunedEnd, prunedEnd)
	return encodeIdentityFile(header)
}

// StoreIdentity replaces the identity file with a result of EncodeIdentity. It needs no free space.
func (s *ConversionSource) StoreIdentity(contents []byte) error {
	return replaceOrOverwrite(s.directory.fs, filepath.Join(s.directory.path, identityFileName), contents, identitySizeBytes)
}

// ConvertVoteLog returns the files of a vote log with the contents of files, and converted votes. A missing file is
// nil. A log that has lost votes still counts as corrupt.
func ConvertVoteLog(files [2][]byte, convert func(model.Vote) model.Vote) (converted [2][]byte) {
	log := newVoteLog(nil, "")
	recovered := log.replayFiles(files)
	for _, vote := range recovered.Votes {
		log.votes[vote.Slot] = convert(vote)
	}
	// Only generation 1 is complete without the other file.
	log.generation = max(log.generation, 1)
	snapshot := log.startGeneration()
	capacity := computeCapacity(snapshot)
	if converted[log.generation%2] = log.encodeBatch(snapshot, capacity); recovered.Disk != model.DiskLost {
		converted[1-log.generation%2] = bytes.Repeat([]byte(paddingEntry), capacity)
	}
	return converted
}

// ConvertCheckpoint returns the checkpoint file for payload, which is a rewind slot and the entries of one vote.
func ConvertCheckpoint(payload []byte, convert ValueConverter) []byte {
	rewindSlot, checkpoint := decodeCheckpoint(payload)
	checkpoint.Value = convert(checkpoint.Slot, checkpoint.Value)
	return encodeCheckpointFile(rewindSlot, checkpoint)
}
