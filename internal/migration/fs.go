package migration

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// stagedSuffix marks the durable copy of a converted file that has yet to replace the released one.
const stagedSuffix = ".upgrade"

// compatibleVersion is the earliest one whose files, except the identity file and the inhibits,
// are valid in storage.FormatVersion.
const compatibleVersion = 6

// FS presents each data directory that it lists in the current format. It converts a released one in memory, and
// stores the result just before the first change of that directory. So a directory that package storage refuses stays as
// it was, and a controller also starts on a full or read-only disk.
type FS struct {
	storage.FS
	committee  []model.NodeID
	isReadOnly bool

	// unstored maps the path of each listed directory to its convertedFiles, which are nil once they are stored.
	unstored sync.Map
	// mutex is held across a conversion, and across storing one.
	mutex sync.Mutex
	// storedHolds and inhibits require mutex.
	inhibits    []byte
	storedHolds shedding.StoredHolds
}

// NewFS returns the FS for one user that locks a directory before it lists it. committee is that of the cluster file,
// or nil if there is none to check.
func NewFS(fs storage.FS, committee []model.NodeID) *FS { return &FS{FS: fs, committee: committee} }

// NewReadOnlyFS returns the FS for storage.OpenReader and storage.ReadConfigurations. It never stores a conversion.
func NewReadOnlyFS(fs storage.FS) *FS { return &FS{FS: fs, isReadOnly: true} }

// GetStoredHolds returns the holds in the request files of the last directory that f has converted, or the zero value.
// Storing the conversion deletes those files.
func (f *FS) GetStoredHolds() shedding.StoredHolds {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.storedHolds
}

func (f *FS) getUnstoredFiles(directory string) convertedFiles {
	value, _ := f.unstored.Load(filepath.Clean(directory))
	files, _ := value.(convertedFiles)
	return files
}

// ListDirectory implements storage.FS.
func (f *FS) ListDirectory(path string) ([]string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	names, err := f.FS.ListDirectory(path)
	if _, isListed := f.unstored.Load(filepath.Clean(path)); err == nil && !isListed {
		var files convertedFiles
		if files, err = f.loadFiles(path, names); err == nil {
			f.unstored.Store(filepath.Clean(path), files)
		}
	}
	names = slices.AppendSeq(names, maps.Keys(f.getUnstoredFiles(path)))
	slices.Sort(names)
	return slices.Compact(names), err
}

// loadFiles converts a released directory, or reads the staged files of a conversion that was committed but interrupted.
func (f *FS) loadFiles(path string, names []string) (convertedFiles, error) {
	source, err := storage.ReadConversionSource(f.FS, path)
	if err == nil && source.Version != 0 && !f.isReadOnly {
		f.inhibits = convertInhibits(source)
	}
	switch {
	case err != nil || source.Version == 0:
		return nil, err
	case source.Version < compatibleVersion:
		f.storedHolds = readStoredHolds(f.FS, path)
		return f.convertDirectory(path, source)
	case source.Version == storage.FormatVersion && (f.isReadOnly || !slices.ContainsFunc(names, isLeftover)):
		return nil, nil
	}
	files := convertedFiles{}
	if source.Version < storage.FormatVersion {
		files[storage.IdentityFileName] = source.EncodeIdentity(0)
	}
	for _, stagedName := range names {
		if name, isStaged := strings.CutSuffix(stagedName, stagedSuffix); isStaged && !f.isReadOnly {
			if files[name], err = storage.ReadFile(f.FS, filepath.Join(path, stagedName)); err != nil {
				return nil, err
			}
		}
	}
	return files, nil
}

func isStaged(name string) bool { return strings.HasSuffix(name, stagedSuffix) }

func isLeftover(name string) bool { return isStaged(name) || slices.Contains(requestFileNames, name) }

// storeConversion makes the conversion of directory durable, unless it is already. It can be repeated after a failure.
func (f *FS) storeConversion(directory string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	files := f.getUnstoredFiles(directory)
	if files == nil {
		return nil
	}
	if f.isReadOnly {
		return fmt.Errorf("store the conversion of %s: %w", directory, errors.ErrUnsupported)
	}
	err := f.commitFiles(directory, files)
	if err == nil {
		err = f.installFiles(directory, files)
	}
	if err != nil {
		return fmt.Errorf("convert to format version %d: %w", storage.FormatVersion, err)
	}
	f.unstored.Store(filepath.Clean(directory), convertedFiles(nil))
	return nil
}

// commitFiles stages files, and then replaces the identity file. Until that, the earlier release can still use the
// directory. From then on it refuses the directory, and the staged files complete the conversion.
func (f *FS) commitFiles(directory string, files convertedFiles) error {
	source, err := storage.ReadConversionSource(f.FS, directory)
	if err != nil {
		return err
	}
	if source.Version == storage.FormatVersion {
		// The rename of the identity file can be unsynced.
		return f.FS.SyncDirectory(directory)
	}
	if source.Version >= compatibleVersion {
		// Any staged files are those of a committed conversion.
		return source.StoreIdentity(files[storage.IdentityFileName])
	}
	if err := f.removeFiles(directory, isStaged); err != nil {
		return err
	}
	if err := f.writeFiles(directory, files, stagedSuffix); err != nil {
		return err
	}
	return storage.ReplaceFile(f.FS, filepath.Join(directory, storage.IdentityFileName), files[storage.IdentityFileName])
}

// installFiles is idempotent, because nothing else is written before the removal of the staged files is durable.
func (f *FS) installFiles(directory string, files convertedFiles) error {
	if err := f.writeFiles(directory, files, ""); err != nil {
		return err
	}
	return f.removeFiles(directory, isLeftover)
}

// writeFiles durably writes all of files but the identity file, with suffix after their names.
func (f *FS) writeFiles(directory string, files convertedFiles, suffix string) error {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if name == storage.IdentityFileName {
			continue
		}
		if err := storage.ReplaceFile(f.FS, filepath.Join(directory, name+suffix), files[name]); err != nil {
			return err
		}
	}
	return nil
}

func (f *FS) removeFiles(directory string, isRemoved func(name string) bool) error {
	names, err := f.FS.ListDirectory(directory)
	for _, name := range names {
		if err == nil && isRemoved(name) {
			err = f.RemoveFile(filepath.Join(directory, name))
		}
	}
	return errors.Join(err, f.FS.SyncDirectory(directory))
}

// SyncDirectory implements storage.FS. A Store calls it before its first write, and repeats it after a failure.
func (f *FS) SyncDirectory(path string) error {
	if err := f.storeConversion(path); err != nil {
		return err
	}
	return f.FS.SyncDirectory(path)
}

// OpenFile implements storage.FS.
func (f *FS) OpenFile(path string, create bool) (storage.File, error) {
	if create {
		if err := f.storeConversion(filepath.Dir(path)); err != nil {
			return nil, err
		}
	} else if contents, isUnstored := f.getUnstoredFiles(filepath.Dir(path))[filepath.Base(path)]; isUnstored {
		return unstoredFile{bytes.NewReader(contents)}, nil
	}
	return f.FS.OpenFile(path, create)
}

// unstoredFile is a read-only storage.File in memory.
type unstoredFile struct{ *bytes.Reader }

func (f unstoredFile) GetSize() (int64, error)          { return f.Size(), nil }
func (unstoredFile) WriteAt([]byte, int64) (int, error) { return 0, os.ErrPermission }
func (unstoredFile) Sync() error                        { return os.ErrPermission }
func (unstoredFile) Close() error                       { return nil }
