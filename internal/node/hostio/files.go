package hostio

import (
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/storage"
)

// FS wraps a file system, so that reads and writes can be raw system calls.
type FS struct {
	storage.FS
	isRaw atomic.Bool
}

type rawFile struct {
	storage.File
	fs         *FS
	path       string
	connection syscall.RawConn
}

// RunRaw makes all reads and writes raw system calls while operation runs. One
// that blocks keeps its P and delays garbage collection, so only the event loop,
// which waits for operation anyway, may call it. Calls must not overlap.
func (fs *FS) RunRaw(operation func() error) error {
	fs.isRaw.Store(true)
	defer fs.isRaw.Store(false)
	return operation()
}

// OpenFile implements storage.FS.
func (fs *FS) OpenFile(path string, create bool) (storage.File, error) {
	file, err := fs.FS.OpenFile(path, create)
	osFile, hasDescriptor := file.(syscall.Conn)
	if err != nil || !hasDescriptor {
		return file, err
	}
	connection, err := osFile.SyscallConn()
	return &rawFile{file, fs, path, connection}, err
}

func (f *rawFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !f.fs.isRaw.Load() {
		return f.File.ReadAt(buffer, offset)
	}
	return f.transferBytes(unix.SYS_PREADV, "read", buffer, offset, io.EOF)
}

func (f *rawFile) WriteAt(buffer []byte, offset int64) (int, error) {
	if !f.fs.isRaw.Load() {
		return f.File.WriteAt(buffer, offset)
	}
	return f.transferBytes(unix.SYS_PWRITEV, "write", buffer, offset, io.ErrShortWrite)
}

// transferBytes repeats a preadv or pwritev until buffer is done. It returns noProgress if a call moves no bytes.
// Unlike pread64 and pwrite64, these take the offset in the same two arguments on every architecture:
// its low and high word. A 64-bit kernel ignores the second.
func (f *rawFile) transferBytes(trap uintptr, operation string, buffer []byte, offset int64, noProgress error) (total int, err error) {
	if closedError := f.connection.Control(func(descriptor uintptr) {
		for total < len(buffer) && err == nil {
			vector, position := unix.Iovec{Base: &buffer[total]}, offset+int64(total)
			vector.SetLen(len(buffer) - total)
			count, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(position), uintptr(position>>32), 0)
			switch {
			case errno == unix.EINTR:
			case errno != 0:
				err = &os.PathError{Op: operation, Path: f.path, Err: errno}
			case count == 0:
				err = noProgress
			default:
				total += int(count)
			}
		}
	}); closedError != nil {
		return 0, closedError
	}
	return total, err
}
