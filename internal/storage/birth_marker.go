package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// BirthMarkerName is the file of a data directory that holds its own birth time.
// No program can set that time, so a copy of the file has another one. A snapshot of the file system keeps it.
//
//	0 seconds (8) | 8 nanoseconds (4)
const BirthMarkerName = "birth"

// readBirthTime returns zeros if the file does not exist, or its file system records no birth time.
func readBirthTime(path string) []byte {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		status.Btime = unix.StatxTimestamp{}
	}
	return byteOrder.AppendUint32(byteOrder.AppendUint64(nil, uint64(status.Btime.Sec)), status.Btime.Nsec)
}

// IsCopiedDirectory reports whether directory is a copy of one that MarkOriginalDirectory has marked, or another
// program has changed its vote files since.
func IsCopiedDirectory(directory string) bool {
	path := filepath.Join(directory, BirthMarkerName)
	contents, _ := os.ReadFile(path)
	recorded, isIntact := decodeCheckedFile(BirthMarkerName, contents)
	if !isIntact {
		return hasBackdatedVoteLog(directory)
	}
	return !bytes.Equal(recorded, readBirthTime(path)) || HasUnstampedVoteFile(directory)
}

// hasBackdatedVoteLog recognizes a restored directory of an earlier release, which has neither a marker nor
// write stamps, if the restore has preserved the modification times.
func hasBackdatedVoteLog(directory string) bool {
	// A rename sets the change time of a new vote file one sync after its modification time.
	const maxSyncDuration = time.Second
	var modifiedAt, changedAt int64
	for _, name := range voteFileNames {
		var status unix.Stat_t
		if unix.Stat(filepath.Join(directory, name), &status) == nil && !hasStampSignature(&status) {
			modifiedAt, changedAt = max(modifiedAt, status.Mtim.Nano()), max(changedAt, status.Ctim.Nano())
		}
	}
	return time.Duration(changedAt-modifiedAt) > maxSyncDuration
}

// preserveCopyEvidence keeps the result of IsCopiedDirectory when the file at newPath replaces the vote file at path.
func preserveCopyEvidence(path, newPath string) error {
	if hasWriteStamp(path) {
		_ = setWriteStamp(newPath) // Without the stamp the directory counts as a copy, which is safe.
		return nil
	}
	directory := filepath.Dir(path)
	if !hasBackdatedVoteLog(directory) {
		return nil
	}
	// No birth time equals this payload.
	return ReplaceFile(OSFS{}, filepath.Join(directory, BirthMarkerName), encodeCheckedFile(BirthMarkerName, []byte{0}))
}

// MarkOriginalDirectory makes IsCopiedDirectory false for directory, and true for later copies of it.
// It does not sync the marker, because a power cut that loses the write leaves the result of the previous start.
func MarkOriginalDirectory(directory string) error {
	if err := stampVoteFiles(directory); err != nil {
		return err
	}
	path := filepath.Join(directory, BirthMarkerName)
	file, err := OSFS{}.OpenFile(path, true)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(encodeCheckedFile(BirthMarkerName, readBirthTime(path)), 0)
	return errors.Join(err, file.Close())
}
