package hostio

import (
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/storage"
)

// FS is storage.OSFS with raw system calls for reads and writes, which the page
// cache serves in microseconds. If one does block, it keeps its P and delays
// garbage collection; the event loop would wait for such a disk in any case.
// Syncs stay ordinary system calls.
type FS struct{ storage.OSFS }

type rawFile struct {
	storage.File
	path       string
	connection syscall.RawConn
}

// OpenFile implements storage.FS.
func (fs FS) OpenFile(path string, create bool) (storage.File, error) {
	file, err := fs.OSFS.OpenFile(path, create)
	if err != nil {
		return nil, err
	}
	connection, err := file.(syscall.Conn).SyscallConn()
	return &rawFile{file, path, connection}, err
}

func (f *rawFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.transferBytes(unix.SYS_PREAD64, "read", buffer, offset, io.EOF)
}

func (f *rawFile) WriteAt(buffer []byte, offset int64) (int, error) {
	return f.transferBytes(unix.SYS_PWRITE64, "write", buffer, offset, io.ErrShortWrite)
}

// transferBytes repeats a pread64 or pwrite64 until buffer is done. It returns noProgress if a call moves no bytes.
func (f *rawFile) transferBytes(trap uintptr, operation string, buffer []byte, offset int64, noProgress error) (total int, err error) {
	if closedError := f.connection.Control(func(descriptor uintptr) {
		for total < len(buffer) && err == nil {
			count, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&buffer[total])), uintptr(len(buffer)-total), uintptr(offset)+uintptr(total), 0, 0)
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
