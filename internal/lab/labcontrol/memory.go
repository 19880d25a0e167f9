package labcontrol

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	memoryVersion = 3
	ringSizeBytes = 128 << 10
	// The memory file holds a sharedMemory, then the settings as JSON.
	settingsOffset = int64(unsafe.Sizeof(sharedMemory{}))
)

// ErrOverflow reports that the launcher read too slowly, so that the record stream has ended.
var ErrOverflow = errors.New("the record ring overflowed: later records of this process are lost")

// sharedMemory is mapped by both processes. The ring is a stream of
// records with one writer, the controller, and one reader, the
// launcher. Offsets count bytes since the start.
type sharedMemory struct {
	version       uint64
	writeOffset   atomic.Uint64
	readOffset    atomic.Uint64
	sentDatagrams atomic.Uint64
	firedChainID  atomic.Int64
	overflowed    atomic.Bool
	ring          [ringSizeBytes]byte
}

// createMemory returns a new memory file of the size of Memory, and its mapping.
func createMemory[Memory any](name string) (*os.File, *Memory, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, fmt.Errorf("create lab memory: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), name)
	memory, err := mapMemory[Memory](file)
	if err == nil {
		err = file.Truncate(int64(unsafe.Sizeof(*memory)))
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, memory, nil
}

// mapMemory requires that Memory has no pointers.
func mapMemory[Memory any](file *os.File) (memory *Memory, err error) {
	pointer, err := unix.MmapPtr(int(file.Fd()), 0, nil, unsafe.Sizeof(*memory), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map lab memory: %w", err)
	}
	return (*Memory)(pointer), nil
}

func unmapMemory[Memory any](memory *Memory) error {
	return unix.MunmapPtr(unsafe.Pointer(memory), unsafe.Sizeof(*memory))
}

// Write appends all of batch or nothing. After an overflow it appends nothing, so the stream has no gap.
func (m *sharedMemory) Write(batch []byte) (int, error) {
	offset := m.writeOffset.Load()
	if m.overflowed.Load() || offset+uint64(len(batch))-m.readOffset.Load() > ringSizeBytes {
		m.overflowed.Store(true)
		return 0, ErrOverflow
	}
	copied := copy(m.ring[offset%ringSizeBytes:], batch)
	copy(m.ring[:], batch[copied:])
	m.writeOffset.Store(offset + uint64(len(batch)))
	return len(batch), nil
}

// Read returns io.EOF while the ring is empty, which is only between batches.
func (m *sharedMemory) Read(buffer []byte) (int, error) {
	offset := m.readOffset.Load()
	available := min(m.writeOffset.Load()-offset, uint64(len(buffer)))
	if available == 0 {
		return 0, io.EOF
	}
	copied := copy(buffer[:available], m.ring[offset%ringSizeBytes:])
	m.readOffset.Store(offset + uint64(copied))
	return copied, nil
}
