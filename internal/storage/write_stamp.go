package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A vote file has a write stamp if its modification time ends in stampSignature, and is close to its change time.
// No program can set a change time. So a restore that preserves the modification time leaves the two times apart, and
// any other restore removes the signature. chown and chmod look like the former.
//
// OSFS preserves the stamp when it writes or replaces a vote file, and never adds one. A restored file therefore stays
// unstamped through restarts, rewinds and migrations, until MarkOriginalDirectory.
const (
	// stampSignature is an arbitrary fraction of a millisecond.
	stampSignature = 271_828 * time.Nanosecond
	// maxStampDelay covers the system calls from reading a change time until the stamp or the rename changes it again.
	maxStampDelay = 100 * time.Millisecond
)

func hasStampSignature(status *unix.Stat_t) bool {
	return time.Duration(status.Mtim.Nano())%time.Millisecond == stampSignature
}

func isStamped(status *unix.Stat_t) bool {
	return hasStampSignature(status) && time.Duration(status.Ctim.Nano()-status.Mtim.Nano()).Abs() <= maxStampDelay
}

func hasWriteStamp(path string) bool {
	var status unix.Stat_t
	return unix.Stat(path, &status) == nil && isStamped(&status)
}

// setWriteStamp takes the time from the file system, whose clock can differ from that of the process.
func setWriteStamp(path string) error {
	setModificationTime := func(value unix.Timespec) error {
		return unix.UtimesNano(path, []unix.Timespec{{Nsec: unix.UTIME_OMIT}, value})
	}
	var status unix.Stat_t
	if err := errors.Join(setModificationTime(unix.Timespec{Nsec: unix.UTIME_NOW}), unix.Stat(path, &status)); err != nil {
		return err
	}
	stamp := time.Duration(status.Ctim.Nano()).Truncate(time.Millisecond) + stampSignature
	return setModificationTime(unix.NsecToTimespec(int64(stamp)))
}

// stampedFile is a vote file.
type stampedFile struct{ osFile }

func (f stampedFile) WriteAt(contents []byte, offset int64) (int, error) {
	wasStamped := hasWriteStamp(f.Name())
	byteCount, err := f.osFile.WriteAt(contents, offset)
	if wasStamped {
		_ = setWriteStamp(f.Name()) // Without the stamp the directory counts as a copy, which is safe.
	}
	return byteCount, err
}

// HasUnstampedVoteFile reports whether an existing vote file of directory lacks its write stamp.
func HasUnstampedVoteFile(directory string) bool { return len(listUnstampedVoteFiles(directory)) > 0 }

func listUnstampedVoteFiles(directory string) (paths []string) {
	for _, name := range voteFileNames {
		var status unix.Stat_t
		if path := filepath.Join(directory, name); unix.Stat(path, &status) == nil && !isStamped(&status) {
			paths = append(paths, path)
		}
	}
	return paths
}

// stampVoteFiles durably adds the missing stamps.
func stampVoteFiles(directory string) error {
	for _, path := range listUnstampedVoteFiles(directory) {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		// Unlike fdatasync, fsync stores the times.
		var status unix.Stat_t
		if err := errors.Join(setWriteStamp(path), file.Sync(), file.Close(), unix.Stat(path, &status)); err != nil {
			return fmt.Errorf("set the modification time of %s: %w", path, err)
		}
		if !hasStampSignature(&status) {
			return fmt.Errorf("the file system of %s does not store times in nanoseconds", path)
		}
	}
	return nil
}
