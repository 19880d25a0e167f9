package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// dataDirectory holds the small files of a data directory, each of which is replaced atomically.
type dataDirectory struct {
	fs   FS
	path string
	// names lists the entries that existed when the directory was opened.
	names  []string
	header directoryHeader
	// scheduledWrites must be durable, in this order, before any other file is written.
	scheduledWrites []scheduledWrite
	corruption      error
	// isCommitteeUnknown is set if no readable file states for which committee the votes were cast.
	isCommitteeUnknown bool
}

type scheduledWrite struct {
	name     string
	contents []byte
}

// readDirectory lists path and reads its identity file. The header is zero for a directory without data.
func readDirectory(fs FS, path string) (*dataDirectory, error) {
	d, err := readDirectoryOfAnyVersion(fs, path)
	if err == nil && d.header.version != 0 && d.header.version != FormatVersion {
		return nil, fmt.Errorf("%w: version=%d, expected %d after a migration", ErrUnsupportedFormat, d.header.version, FormatVersion)
	}
	return d, err
}

func readDirectoryOfAnyVersion(fs FS, path string) (*dataDirectory, error) {
	names, err := fs.ListDirectory(path)
	if err != nil {
		return nil, err
	}
	d := &dataDirectory{fs: fs, path: path, names: names}
	if !slices.Contains(names, identityFileName) {
		if index := slices.IndexFunc(names, isDataFile); index >= 0 {
			return nil, fmt.Errorf("%w: file %q exists but %q does not; move the directory away to start with an empty disk", ErrUnknownOwner, names[index], identityFileName)
		}
		return d, nil
	}
	contents, err := ReadFile(fs, filepath.Join(path, identityFileName))
	if err != nil {
		return nil, err
	}
	if d.header, err = decodeIdentityFile(contents); err != nil {
		return nil, err
	}
	d.scheduleRepair(identityFileName, padForOverwrites(contents), encodeIdentityFile(d.header))
	return d, nil
}

// claimOwnership verifies the owner, or writes the identity file if the directory has no data.
func (d *dataDirectory) claimOwnership(expected Identity, retentionSlots int64) error {
	if d.header.version == 0 {
		d.header = directoryHeader{
			clusterID: expected.ClusterID, controllerID: expected.ControllerID, rewindSlot: expected.RewindSlot, creationSlot: model.UnknownSlot,
			version: FormatVersion, segmentSlots: chooseSegmentSlots(retentionSlots), retentionSlots: model.Slot(retentionSlots),
		}
		return d.writeHeader()
	}
	return cmp.Or(d.checkOwner(expected), d.checkRewind(expected))
}

func (d *dataDirectory) writeHeader() error {
	return ReplaceFile(d.fs, filepath.Join(d.path, identityFileName), encodeIdentityFile(d.header))
}

func (d *dataDirectory) checkRewind(expected Identity) error {
	if d.header.isRewinding {
		return fmt.Errorf("%w: a rewind was interrupted; run `gridpact rewind apply` again", ErrWrongRewind)
	}
	if d.header.rewindSlot != expected.RewindSlot {
		return fmt.Errorf("%w: its last rewind is slot %d, and the key file's is slot %d (0 is none); use the one key file that "+
			"`gridpact rewind prepare` last wrote for all controllers, and run `gridpact rewind apply`", ErrWrongRewind, d.header.rewindSlot, expected.RewindSlot)
	}
	return nil
}

func (d *dataDirectory) checkOwner(expected Identity) error {
	if d.header.clusterID != expected.ClusterID || d.header.controllerID != expected.ControllerID {
		return fmt.Errorf("%w: controller %d of cluster %q, expected controller %d of cluster %q",
			ErrWrongOwner, d.header.controllerID, d.header.clusterID, expected.ControllerID, expected.ClusterID)
	}
	return nil
}

func (d *dataDirectory) scheduleWrite(name string, contents []byte) {
	d.scheduledWrites = append(d.scheduledWrites, scheduledWrite{name, contents})
}

func (d *dataDirectory) scheduleRepair(name string, actual, expected []byte) {
	if !bytes.Equal(actual, expected) {
		d.corruption = errors.Join(d.corruption, fmt.Errorf("data directory %s: one copy in file %q is corrupt", d.path, name))
		d.scheduleWrite(name, expected)
	}
}

// prepareWrites syncs the directory and performs the scheduled writes. It can be repeated after a failure.
func (d *dataDirectory) prepareWrites() error {
	// A killed process can have left directory entries unsynced. Later writes depend on them.
	if err := d.fs.SyncDirectory(d.path); err != nil {
		return err
	}
	for ; len(d.scheduledWrites) > 0; d.scheduledWrites = d.scheduledWrites[1:] {
		if err := ReplaceFile(d.fs, filepath.Join(d.path, d.scheduledWrites[0].name), d.scheduledWrites[0].contents); err != nil {
			return err
		}
	}
	return nil
}

func isVoteFile(name string) bool { return slices.Contains(voteFileNames[:], name) }

func isSegmentFile(name string) bool {
	_, isSegment := parseSegmentName(name)
	return isSegment
}

func isDataFile(name string) bool {
	_, isJournal := parseJournalFileName(name)
	_, isConfiguration := parseConfigurationName(name)
	return isJournal || isSegmentFile(name) || isVoteFile(name) || isConfiguration
}
