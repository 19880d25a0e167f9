package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// maxFileSizeBytes bounds a file that is read whole. It fits a 32-bit int.
const maxFileSizeBytes = 1 << 30

// minOverwrittenFileSizeBytes exceeds the size up to which Btrfs keeps a file in its metadata, where every overwrite needs free space.
const minOverwrittenFileSizeBytes = 4096

// FS is the file system of a Store. It must be safe for concurrent use.
type FS interface {
	// MakeDirectory durably creates path and its parents, unless it exists.
	MakeDirectory(path string) error
	// LockDirectory takes an exclusive lock, or returns an error that wraps ErrLocked.
	LockDirectory(path string) (io.Closer, error)
	// ListDirectory returns the names of the entries in any order.
	ListDirectory(path string) ([]string, error)
	// SyncDirectory makes earlier creations, renames and removals in path durable.
	SyncDirectory(path string) error
	// OpenFile opens path for reading and writing, without truncation. If path
	// does not exist and create is false, the error wraps fs.ErrNotExist.
	// On a read-only mount it can return a file whose every write fails with EROFS.
	OpenFile(path string, create bool) (File, error)
	// RenameFile atomically replaces newPath.
	RenameFile(oldPath, newPath string) error
	RemoveFile(path string) error
	// IsCopyOnWrite reports whether an overwrite of the file at path needs free space. For a directory, it applies to new files in it.
	IsCopyOnWrite(path string) bool
	// GetFreeBytes returns the space that is left for the files in path.
	GetFreeBytes(path string) (uint64, error)
	// GetFileID identifies the file or directory that path names. If there is none, the error wraps fs.ErrNotExist.
	GetFileID(path string) (FileID, error)
}

// FileID is unique among the files that exist or are open.
type FileID struct{ Device, Inode uint64 }

// File is an open file. Unwritten ranges below its size read as zeros.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the file's contents durable, whichever handle wrote them.
	Sync() error
	GetSize() (int64, error)
}

// readPadded fills buffer from offset, with zeros past the end of the file.
func readPadded(file File, buffer []byte, offset int64) error {
	byteCount, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		clear(buffer[byteCount:])
		return nil
	}
	return err
}

// ReadFile returns the contents of path.
func ReadFile(fs FS, path string) ([]byte, error) {
	file, err := fs.OpenFile(path, false)
	if err != nil {
		return nil, err
	}
	contents, err := readContents(file)
	return contents, errors.Join(err, file.Close())
}

func readContents(file File) ([]byte, error) {
	contents, err := allocateContents(file)
	if err != nil {
		return nil, err
	}
	return contents, readPadded(file, contents, 0)
}

// allocateContents returns a buffer of the size of file.
func allocateContents(file File) ([]byte, error) {
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	if size > maxFileSizeBytes {
		return nil, fmt.Errorf("file size=%d bytes, expected at most %d", size, maxFileSizeBytes)
	}
	return make([]byte, size), nil
}

// syncFile uses its own handle, so that no other handle is busy while it stalls.
func syncFile(fs FS, path string) error {
	file, err := fs.OpenFile(path, false)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReplaceFile durably and atomically sets the contents of path.
func ReplaceFile(fs FS, path string, contents []byte) error {
	return replaceFileFunc(fs, path, func(string) []byte { return contents })
}

// replaceFileFunc is ReplaceFile for contents that depend on the new inode, which exists at temporaryPath.
func replaceFileFunc(fs FS, path string, buildContents func(temporaryPath string) []byte) error {
	temporaryPath := path + ".tmp"
	if err := removeIfPresent(fs, temporaryPath); err != nil {
		return err
	}
	file, err := fs.OpenFile(temporaryPath, true)
	if err != nil {
		return err
	}
	if err := errors.Join(writeAndSync(file, buildContents(temporaryPath), 0), file.Close()); err != nil {
		// On a full disk, the partial file would keep the last free space.
		return errors.Join(err, removeIfPresent(fs, temporaryPath))
	}
	if err := fs.RenameFile(temporaryPath, path); err != nil {
		return err
	}
	return fs.SyncDirectory(filepath.Dir(path))
}

// padForOverwrites appends zeros to the contents of a file that a full disk must be able to overwrite.
func padForOverwrites(contents []byte) []byte {
	return append(contents, make([]byte, max(minOverwrittenFileSizeBytes-len(contents), 0))...)
}

// overwriteCopies replaces a file of the same size as contents, which begins with two copies of copySize bytes, without free space.
// It syncs one copy at a time, so a crash leaves one intact. The file may lack the padding that follows the copies.
func overwriteCopies(fs FS, path string, contents []byte, copySize int) error {
	file, err := fs.OpenFile(path, false)
	if err != nil {
		return err
	}
	size, err := file.GetSize()
	if err == nil && (size < int64(2*copySize) || size > int64(len(contents))) {
		err = fmt.Errorf("overwrite %s: size=%d bytes, expected %d", path, size, len(contents))
	}
	for index := 0; index < 2 && err == nil; index++ {
		err = writeAndSync(file, contents[:copySize], int64(index*copySize))
	}
	return errors.Join(err, file.Close())
}

// replaceOrOverwrite is ReplaceFile, or on a full disk overwriteCopies.
func replaceOrOverwrite(fs FS, path string, contents []byte, copySize int) error {
	err := ReplaceFile(fs, path, contents)
	if errors.Is(err, syscall.ENOSPC) && overwriteCopies(fs, path, contents, copySize) == nil {
		return nil
	}
	return err
}

func removeIfPresent(fs FS, path string) error {
	if err := fs.RemoveFile(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func writeAndSync(file File, contents []byte, offset int64) error {
	if _, err := file.WriteAt(contents, offset); err != nil {
		return err
	}
	return file.Sync()
}
