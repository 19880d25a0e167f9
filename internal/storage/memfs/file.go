package memfs

import (
	"io"
	"os"
	"syscall"
)

type file struct {
	fs     *FS
	path   string
	node   *inode
	epoch  int
	closed bool
}

func (f *file) runOperation(operation Operation, action func() error) error {
	return f.fs.runOperation(operation, f.path, func() error {
		if f.closed || f.epoch != f.fs.epoch {
			return os.ErrClosed
		}
		return action()
	})
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount := 0
	err := f.runOperation(OperationRead, func() error {
		byteCount = f.node.readBytes(buffer, offset)
		return nil
	})
	if err == nil && byteCount < len(buffer) {
		err = io.EOF
	}
	return byteCount, err
}

func (f *file) WriteAt(contents []byte, offset int64) (int, error) {
	byteCount := 0
	err := f.runOperation(OperationWrite, func() error {
		if byteCount = f.node.writeBytes(contents, offset, !f.fs.full); byteCount < len(contents) {
			return syscall.ENOSPC
		}
		return nil
	})
	return byteCount, err
}

func (f *file) Sync() error {
	return f.runOperation(OperationSync, func() error {
		if f.fs.syncFailure {
			f.node.discardWrites()
			return syscall.EIO
		}
		f.node.commitWrites()
		return nil
	})
}

func (f *file) GetSize() (size int64, err error) {
	err = f.runOperation(OperationGetSize, func() error {
		size = f.node.size
		return nil
	})
	return size, err
}

func (f *file) Close() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.closed = true
	return nil
}
