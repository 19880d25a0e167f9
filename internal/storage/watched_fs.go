package storage

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// ErrFileLost means that another program has deleted or replaced a file of an open Store, or its directory.
var ErrFileLost = errors.New("deleted or replaced by another program")

// CheckFileID returns an error that wraps ErrFileLost unless path still names the file with the ID expected.
func CheckFileID(fs FS, path string, expected FileID) error {
	actual, err := fs.GetFileID(path)
	if errors.Is(err, os.ErrNotExist) || err == nil && actual != expected {
		return fmt.Errorf("%s was %w", path, ErrFileLost)
	}
	return err
}

// watchedFS is the FS of an open Store. A write to an unlinked file succeeds, so it records which file each path
// names, and finds the changes that the Store has not made. It refuses all access to a replaced directory,
// which the Store has neither locked nor read.
type watchedFS struct {
	FS
	directory   string
	directoryID FileID

	// changeMutex is held shared across each change of a directory entry, and exclusively across the check of one.
	changeMutex sync.RWMutex
	// mutex guards the fields below. It is never held across I/O.
	mutex sync.Mutex
	files map[string]*watchedFile
	// isActive is set by the first check. Until then no file is identified, so a start reads no inode of the history.
	isActive bool
}

type watchedFile struct {
	// id is zero until the file is identified.
	id FileID
	// handle keeps the contents readable after a deletion. It is nil unless the file isRestorable.
	handle File
}

// isRestorable reports whether a lost file is copied back. The vote log is rewritten from memory instead. History and
// journal files have no handle, so that deleting them frees their space.
func isRestorable(name string) bool {
	switch name {
	case identityFileName, committeeFileName, checkpointFileName, transitionsFileName, emptyLogFileName,
		maintenanceFileName, inhibitsFileName, registerFileName, openFeedersFileName, overflowFileName,
		syncedSlotsFileName:
		return true
	}
	_, isConfiguration := parseConfigurationName(name)
	return isConfiguration
}

func newWatchedFS(fs FS, directory string) (*watchedFS, error) {
	id, err := fs.GetFileID(directory)
	return &watchedFS{FS: fs, directory: directory, directoryID: id, files: map[string]*watchedFile{}}, err
}

func (w *watchedFS) checkDirectory() error { return CheckFileID(w.FS, w.directory, w.directoryID) }

// changeEntries runs change, which creates, renames or removes a file.
func (w *watchedFS) changeEntries(change func() error) error {
	if err := w.checkDirectory(); err != nil {
		return err
	}
	w.changeMutex.RLock()
	defer w.changeMutex.RUnlock()
	return change()
}

// OpenFile implements FS.
func (w *watchedFS) OpenFile(path string, create bool) (file File, err error) {
	if !create {
		if err := w.checkDirectory(); err != nil {
			return nil, err
		}
		return w.FS.OpenFile(path, false)
	}
	err = w.changeEntries(func() error {
		if file, err = w.FS.OpenFile(path, true); err == nil && w.findFile(path) == nil {
			w.watchFile(path)
		}
		return err
	})
	return file, err
}

// RenameFile implements FS. oldPath must be a temporary file.
func (w *watchedFS) RenameFile(oldPath, newPath string) error {
	return w.changeEntries(func() error {
		err := w.FS.RenameFile(oldPath, newPath)
		if err == nil {
			w.watchFile(newPath)
		}
		return err
	})
}

// RemoveFile implements FS.
func (w *watchedFS) RemoveFile(path string) error {
	return w.changeEntries(func() error {
		w.setFile(path, nil)
		return w.FS.RemoveFile(path)
	})
}

func (w *watchedFS) findFile(path string) *watchedFile {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.files[path]
}

// setFile replaces the entry of path, or deletes it if file is nil. It returns isActive.
func (w *watchedFS) setFile(path string, file *watchedFile) bool {
	w.mutex.Lock()
	previous, isActive := w.files[path], w.isActive
	if delete(w.files, path); file != nil {
		w.files[path] = file
	}
	w.mutex.Unlock()
	if previous != nil && previous.handle != nil {
		_ = previous.handle.Close() // Nothing was written through it.
	}
	return isActive
}

// watchFile takes the file that path now names as the expected one, if it holds data of the Store.
func (w *watchedFS) watchFile(path string) {
	if name := filepath.Base(path); isDataFile(name) || isRestorable(name) {
		if file := new(watchedFile); w.setFile(path, file) {
			_ = w.identifyFile(path, file) // The next check tries again.
		}
	}
}

func (w *watchedFS) identifyFile(path string, file *watchedFile) (err error) {
	if file.handle == nil && isRestorable(filepath.Base(path)) {
		if file.handle, err = w.FS.OpenFile(path, false); err != nil {
			return err
		}
	}
	file.id, err = w.GetFileID(path)
	return err
}

// listPaths returns the watched paths in ascending order, and sets isActive.
func (w *watchedFS) listPaths(isActive bool) []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isActive = isActive
	return slices.Sorted(maps.Keys(w.files))
}

// listLostFiles returns the paths that no longer name their files. A file whose inode is unreadable is not lost.
func (w *watchedFS) listLostFiles() []string {
	return slices.DeleteFunc(w.listPaths(true), func(path string) bool {
		w.changeMutex.Lock()
		defer w.changeMutex.Unlock()
		switch file := w.findFile(path); {
		case file == nil:
			return true
		case file.id == FileID{}:
			return !errors.Is(w.identifyFile(path, file), os.ErrNotExist)
		default:
			return !errors.Is(CheckFileID(w.FS, path, file.id), ErrFileLost)
		}
	})
}

// restoreFile copies a lost file back. Without a handle it accepts the loss, and watches any replacement.
func (w *watchedFS) restoreFile(path string) error {
	file := w.findFile(path)
	if file != nil && file.handle != nil {
		contents, err := readContents(file.handle)
		if err != nil {
			return err
		}
		return ReplaceFile(w, path, contents)
	}
	return w.changeEntries(func() error {
		if _, err := w.GetFileID(path); err == nil {
			w.watchFile(path)
		} else {
			w.setFile(path, nil)
		}
		return nil
	})
}

func (w *watchedFS) closeHandles() {
	for _, path := range w.listPaths(false) {
		w.setFile(path, nil)
	}
}
