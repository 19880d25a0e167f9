package storage

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// OSFS is the operating system's file system. It creates files private to their owner.
type OSFS struct {
	// IsReadOnly opens files without write access, for OpenReader on a read-only mount or copy.
	IsReadOnly bool
}

// MakeDirectory implements FS. On Btrfs, files that are created in path afterwards can be overwritten while the disk is full.
func (fs OSFS) MakeDirectory(path string) error {
	if err := fs.createDirectory(path); err != nil {
		return err
	}
	_ = disableCopyOnWrite(path) // Other file systems and read-only mounts refuse the flag.
	return nil
}

const noCopyOnWriteFlag = 0x00800000 // FS_NOCOW_FL of linux/fs.h

func hasNoCopyOnWriteFlag(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS)
	return err == nil && flags&noCopyOnWriteFlag != 0
}

// IsCopyOnWrite implements FS. It does not detect the blocks that a Btrfs snapshot shares.
func (OSFS) IsCopyOnWrite(path string) bool {
	const zfsMagic = 0x2fc12fc1
	var info unix.Statfs_t
	if unix.Statfs(path, &info) != nil {
		return false
	}
	return uint32(info.Type) == zfsMagic || uint32(info.Type) == unix.BTRFS_SUPER_MAGIC && !hasNoCopyOnWriteFlag(path)
}

// GetFileID implements FS.
func (OSFS) GetFileID(path string) (FileID, error) {
	info, err := os.Stat(path)
	if err != nil {
		return FileID{}, err
	}
	status := info.Sys().(*syscall.Stat_t)
	return FileID{Device: status.Dev, Inode: status.Ino}, nil
}

// GetFreeBytes implements FS.
func (OSFS) GetFreeBytes(path string) (uint64, error) {
	var info unix.Statfs_t
	err := unix.Statfs(path, &info)
	return info.Bavail * uint64(info.Bsize), err
}

func disableCopyOnWrite(path string) error {
	directory, err := openDirectory(path)
	if err != nil {
		return err
	}
	flags, err := unix.IoctlGetUint32(int(directory.Fd()), unix.FS_IOC_GETFLAGS)
	if err == nil {
		err = unix.IoctlSetPointerInt(int(directory.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWriteFlag))
	}
	return errors.Join(err, directory.Close())
}

func (fs OSFS) createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := fs.createDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return fs.SyncDirectory(parent)
}

// LockDirectory implements FS with flock, which the kernel releases when the process ends.
func (OSFS) LockDirectory(path string) (io.Closer, error) {
	directory, err := openDirectory(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(err, directory.Close())
	}
	return directoryLock{directory}, nil
}

type directoryLock struct{ directory *os.File }

// Close unlocks explicitly: a child process between fork and exec holds a duplicate of the descriptor, which would keep the lock.
func (l directoryLock) Close() error {
	return errors.Join(unix.Flock(int(l.directory.Fd()), unix.LOCK_UN), l.directory.Close())
}

// ListDirectory implements FS.
func (OSFS) ListDirectory(path string) ([]string, error) {
	directory, err := openDirectory(path)
	if err != nil {
		return nil, err
	}
	names, err := directory.Readdirnames(0)
	return names, errors.Join(err, directory.Close())
}

// SyncDirectory implements FS.
func (OSFS) SyncDirectory(path string) error {
	directory, err := openDirectory(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// SyncFileSystem makes everything durable that any program has written to the file system of the directory at path.
func SyncFileSystem(path string) error {
	directory, err := openDirectory(path)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(directory.Fd())), directory.Close())
}

// OpenFile implements FS.
func (fs OSFS) OpenFile(path string, create bool) (File, error) {
	flags := os.O_RDWR
	if fs.IsReadOnly {
		flags = os.O_RDONLY
	} else if create {
		if err := createFile(path); err != nil {
			return nil, err
		}
	}
	// Updating the access time would make a cached read wait for the file system's journal.
	file, err := os.OpenFile(path, flags|unix.O_NOATIME, 0o600)
	if errors.Is(err, unix.EPERM) {
		// Only the file's owner may set the flag.
		file, err = os.OpenFile(path, flags, 0o600)
	}
	// A failing disk is often remounted read-only, and must not keep its controller from shedding load.
	if errors.Is(err, unix.EROFS) && !create {
		if readable, openErr := os.Open(path); openErr == nil {
			return readOnlyFile{osFile{readable}, err}, nil
		}
	}
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

type readOnlyFile struct {
	File
	writeErr error
}

func (f readOnlyFile) WriteAt([]byte, int64) (int, error) { return 0, f.writeErr }

// RenameFile implements FS.
func (OSFS) RenameFile(oldPath, newPath string) error {
	if err := createBirthMarker(newPath); err != nil {
		return err
	}
	return os.Rename(oldPath, newPath)
}

// RemoveFile implements FS.
func (OSFS) RemoveFile(path string) error { return os.Remove(path) }

func openDirectory(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
}

type osFile struct{ *os.File }

func (f osFile) Sync() error {
	descriptor := int(f.Fd())
	err := unix.Fdatasync(descriptor)
	for errors.Is(err, unix.EINTR) {
		err = unix.Fdatasync(descriptor)
	}
	if err == nil {
		return nil
	}
	// Linux marks pages clean after a failed writeback. Evict them, or a
	// restarted process would read data that is not on the disk.
	return errors.Join(&os.PathError{Op: "fdatasync", Path: f.Name(), Err: err},
		unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED))
}

func (f osFile) GetSize() (int64, error) { return f.Seek(0, io.SeekEnd) }
