package storage

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// On a copy-on-write file system, preallocation does not let a full disk store votes. An acceptor there keeps a file
// without meaning, which Recover deletes. That fails if a snapshot shares the file, or another process takes its space.
const (
	reserveFileName      = "reserve"
	reserveFileSizeBytes = 8 << 20
	// minFreeBytesForReserve keeps a new reserve from taking the space of the deleted one.
	minFreeBytesForReserve = 4 * reserveFileSizeBytes
)

// AllocateReserve creates the reserve file of a copy-on-write directory that holds votes, unless it exists or LacksReserve.
func (s *Store) AllocateReserve() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	fs, path := s.directory.fs, filepath.Join(s.directory.path, reserveFileName)
	if !s.isCopyOnWrite || s.isClosed || !s.isWritable.Load() || len(s.votes.listVotes()) == 0 {
		return nil
	}
	if file, err := fs.OpenFile(path, false); err == nil {
		return file.Close()
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	freeBytes, err := fs.GetFreeBytes(s.directory.path)
	if err != nil {
		return err
	}
	if s.lacksReserve.Store(freeBytes < minFreeBytesForReserve); s.lacksReserve.Load() {
		return nil
	}
	// No compression shrinks random bytes.
	contents := make([]byte, reserveFileSizeBytes)
	_, _ = rand.Read(contents)
	return ReplaceFile(fs, path, contents)
}

// LacksReserve reports whether the last AllocateReserve found too little space for a missing reserve. The votes stop when that space is used.
func (s *Store) LacksReserve() bool { return s.lacksReserve.Load() }

// releaseReserve deletes the reserve file if cause is a full disk. The file system can free its space with a delay.
func (s *Store) releaseReserve(cause error) (isReleased bool) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	fs, directory := s.directory.fs, s.directory.path
	return s.isCopyOnWrite && !s.isClosed && errors.Is(cause, syscall.ENOSPC) &&
		fs.RemoveFile(filepath.Join(directory, reserveFileName)) == nil && fs.SyncDirectory(directory) == nil
}
