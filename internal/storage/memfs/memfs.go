// Package memfs is a deterministic in-memory storage.FS with fault injection.
// It starts no goroutines. Holes and sectors of zeros take no memory.
package memfs

import (
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/mistral-grid/gridpact/internal/storage"
)

// FS is one disk. Directories are implicit and always durable; their entries
// are durable after SyncDirectory, and file contents after Sync.
type FS struct {
	mutex        sync.Mutex
	files        map[string]*inode
	durableFiles map[string]*inode
	locks        map[string]bool
	directories  map[string]bool
	inodeCount   uint64
	// epoch invalidates the handles and locks of a process that ended.
	epoch       int
	full        bool
	syncFailure bool
	hook        Hook
}

var _ storage.FS = (*FS)(nil)

// New returns an empty disk.
func New() *FS {
	return &FS{
		files: map[string]*inode{}, durableFiles: map[string]*inode{},
		locks: map[string]bool{}, directories: map[string]bool{},
	}
}

// runOperation calls the hook, and then action with the mutex held.
func (f *FS) runOperation(operation Operation, path string, action func() error) error {
	f.mutex.Lock()
	var err error
	if hook := f.hook; hook != nil {
		f.mutex.Unlock()
		err = hook(operation, path)
		f.mutex.Lock()
	}
	defer f.mutex.Unlock()
	if err == nil {
		err = action()
	}
	if err != nil {
		return &os.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

// MakeDirectory implements storage.FS.
func (f *FS) MakeDirectory(string) error { return nil }

// IsCopyOnWrite implements storage.FS.
func (f *FS) IsCopyOnWrite(string) bool { return false }

// GetFreeBytes implements storage.FS. It ignores SetFull.
func (f *FS) GetFreeBytes(string) (uint64, error) { return math.MaxUint64, nil }

// GetFileID implements storage.FS. A path names a directory if it is locked, or was before.
func (f *FS) GetFileID(path string) (storage.FileID, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if node := f.files[path]; node != nil {
		if node.number == 0 {
			f.inodeCount++
			node.number = f.inodeCount
		}
		return storage.FileID{Inode: node.number}, nil
	}
	if !f.directories[filepath.Clean(path)] {
		return storage.FileID{}, os.ErrNotExist
	}
	return storage.FileID{Device: 1}, nil
}

// LockDirectory implements storage.FS.
func (f *FS) LockDirectory(path string) (io.Closer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	path = filepath.Clean(path)
	if f.locks[path] {
		return nil, storage.ErrLocked
	}
	f.locks[path], f.directories[path] = true, true
	return &directoryLock{fs: f, path: path, epoch: f.epoch}, nil
}

type directoryLock struct {
	fs    *FS
	path  string
	epoch int
}

func (l *directoryLock) Close() error {
	l.fs.mutex.Lock()
	defer l.fs.mutex.Unlock()
	if l.epoch == l.fs.epoch {
		delete(l.fs.locks, l.path)
	}
	return nil
}

// ListDirectory implements storage.FS.
func (f *FS) ListDirectory(path string) ([]string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var names []string
	for _, filePath := range slices.Sorted(maps.Keys(f.files)) {
		if isInDirectory(filePath, path) {
			names = append(names, filepath.Base(filePath))
		}
	}
	return names, nil
}

func isInDirectory(path, directory string) bool {
	return filepath.Dir(path) == filepath.Clean(directory)
}

// SyncDirectory implements storage.FS.
func (f *FS) SyncDirectory(path string) error {
	return f.runOperation(OperationSyncDirectory, path, func() error {
		if f.syncFailure {
			return syscall.EIO
		}
		maps.DeleteFunc(f.durableFiles, func(filePath string, _ *inode) bool { return isInDirectory(filePath, path) })
		for filePath, node := range f.files {
			if isInDirectory(filePath, path) {
				f.durableFiles[filePath] = node
			}
		}
		return nil
	})
}

// OpenFile implements storage.FS.
func (f *FS) OpenFile(path string, create bool) (storage.File, error) {
	var handle storage.File
	err := f.runOperation(OperationOpen, path, func() error {
		if f.files[path] == nil {
			if !create {
				return os.ErrNotExist
			}
			if f.full {
				return syscall.ENOSPC
			}
			f.files[path] = newInode()
		}
		handle = &file{fs: f, path: path, node: f.files[path], epoch: f.epoch}
		return nil
	})
	return handle, err
}

// RenameFile implements storage.FS.
func (f *FS) RenameFile(oldPath, newPath string) error {
	return f.runOperation(OperationRename, oldPath, func() error {
		node := f.files[oldPath]
		if node == nil {
			return os.ErrNotExist
		}
		delete(f.files, oldPath)
		f.files[newPath] = node
		return nil
	})
}

// RemoveFile implements storage.FS.
func (f *FS) RemoveFile(path string) error {
	return f.runOperation(OperationRemove, path, func() error {
		if f.files[path] == nil {
			return os.ErrNotExist
		}
		delete(f.files, path)
		return nil
	})
}
