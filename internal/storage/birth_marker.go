package storage

import (
	"bytes"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// BirthMarkerName is the file by which a controller recognizes a restored backup. It holds the identity of its own
// inode, which no program can set, and a horizon that the vote log has synced. MarkOriginalDirectory replaces the inode,
// so older contents mismatch even if they are restored in place. A restore that omits the marker leaves the vote log
// behind that horizon. A crash causes neither, because the marker is synced before it is renamed.
//
//	0 inode identity (12) | 12 horizon (8)
const BirthMarkerName = "birth"

const (
	inodeIdentitySizeBytes = 12
	// firstMarkedVersion is the format in which an acceptor has a marker from its first vote on. In later ones, every
	// directory has a marker from its creation on.
	firstMarkedVersion = 6
)

type birthMarker struct {
	inodeIdentity []byte
	horizon       model.Slot
}

func (m birthMarker) encodeFile() []byte {
	return encodeCheckedFile(BirthMarkerName, byteOrder.AppendUint64(bytes.Clone(m.inodeIdentity), uint64(m.horizon)))
}

func readBirthMarker(fs FS, directory string) (marker birthMarker, isIntact bool) {
	contents, _ := ReadFile(fs, filepath.Join(directory, BirthMarkerName))
	payload, _ := decodeCheckedFile(BirthMarkerName, contents)
	if len(payload) != inodeIdentitySizeBytes+8 {
		return birthMarker{}, false
	}
	horizon := model.Slot(byteOrder.Uint64(payload[inodeIdentitySizeBytes:]))
	return birthMarker{payload[:inodeIdentitySizeBytes], horizon}, true
}

func (m birthMarker) isAheadOfVoteLog(fs FS, directory string) bool {
	log, _, err := readVoteLog(fs, directory)
	return err == nil && log.horizon < m.horizon
}

// ReadInodeIdentity returns the birth time of path, or zeros if there is none. On Btrfs it returns the inode number,
// which increases with each new file there, because older kernels omit the birth time from the Btrfs log.
func ReadInodeIdentity(path string) []byte {
	identity := make([]byte, inodeIdentitySizeBytes)
	var status unix.Statx_t
	var fileSystem unix.Statfs_t
	switch {
	case unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &status) != nil:
	case unix.Statfs(path, &fileSystem) == nil && uint32(fileSystem.Type) == unix.BTRFS_SUPER_MAGIC:
		byteOrder.PutUint64(identity, status.Ino)
	case status.Mask&unix.STATX_BTIME != 0:
		byteOrder.PutUint64(identity, uint64(status.Btime.Sec))
		byteOrder.PutUint32(identity[8:], status.Btime.Nsec)
	}
	return identity
}

// IsCopiedDirectory reports whether directory is a copy, was overwritten with a backup from before the last
// MarkOriginalDirectory, or has lost its marker.
func IsCopiedDirectory(directory string) bool {
	fs := OSFS{IsReadOnly: true}
	marker, isIntact := readBirthMarker(fs, directory)
	if !isIntact {
		source, err := ReadConversionSource(fs, directory)
		return err == nil && isUnmarkedCopy(source)
	}
	return !bytes.Equal(marker.inodeIdentity, ReadInodeIdentity(filepath.Join(directory, BirthMarkerName))) ||
		marker.isAheadOfVoteLog(fs, directory)
}

// isUnmarkedCopy is IsCopiedDirectory for a directory without an intact marker.
func isUnmarkedCopy(source *ConversionSource) bool {
	requiresMarker := source.Version > firstMarkedVersion || source.Version == firstMarkedVersion && source.HasVoteLog
	return requiresMarker || hasCopiedVoteFile(source.directory.path)
}

// hasCopiedVoteFile recognizes a copy that has preserved the modification times: a vote file was then modified before
// it was created.
func hasCopiedVoteFile(directory string) bool {
	for _, name := range append(voteFileNames[:], emptyLogFileName) {
		// A write after a backward clock step also puts the change time before the birth time.
		times, hasTimes := readFileTimes(filepath.Join(directory, name))
		if hasTimes && times.modifiedAt.Before(times.createdAt) && !times.changedAt.Before(times.createdAt) {
			return true
		}
	}
	return false
}

// createBirthMarker precedes the replacement of path. Before the identity file of a new or migrated directory, it writes
// a marker that keeps the result of IsCopiedDirectory, because the current format requires one.
func createBirthMarker(path string) error {
	if filepath.Base(path) != identityFileName {
		return nil
	}
	fs, directory := OSFS{IsReadOnly: true}, filepath.Dir(path)
	if _, isIntact := readBirthMarker(fs, directory); isIntact {
		return nil
	}
	source, err := ReadConversionSource(fs, directory)
	switch {
	case err != nil || source.Version == FormatVersion:
		return nil
	case isUnmarkedCopy(source):
		mismatch := birthMarker{inodeIdentity: bytes.Repeat([]byte{0xff}, inodeIdentitySizeBytes)}
		return ReplaceFile(OSFS{}, filepath.Join(directory, BirthMarkerName), mismatch.encodeFile())
	default:
		return MarkOriginalDirectory(OSFS{}, directory, 0)
	}
}

// MarkOriginalDirectory durably makes IsCopiedDirectory false for directory, and true for its copies and after the
// restore of an earlier backup. The vote log must have synced syncedHorizon.
func MarkOriginalDirectory(fs FS, directory string, syncedHorizon model.Slot) error {
	return replaceFileFunc(fs, filepath.Join(directory, BirthMarkerName), func(temporaryPath string) []byte {
		return birthMarker{ReadInodeIdentity(temporaryPath), syncedHorizon}.encodeFile()
	})
}

// rewindBirthMarker clears the marker's horizon before rewindVotes lowers that of the log. It preserves both kinds of
// evidence: it keeps the inode, and skips a marker that is ahead already.
func (d *dataDirectory) rewindBirthMarker(*RewindReport) error {
	marker, isIntact := readBirthMarker(d.fs, d.path)
	if !isIntact || marker.isAheadOfVoteLog(d.fs, d.path) {
		return nil
	}
	marker.horizon = 0
	contents := marker.encodeFile()
	return overwriteCopies(d.fs, filepath.Join(d.path, BirthMarkerName), contents, len(contents)/2)
}
