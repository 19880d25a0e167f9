package memfs

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// Operation names a file system call.
type Operation string

// Operations that a Hook observes.
const (
	OperationOpen          Operation = "open"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationGetSize       Operation = "seek"
	OperationSync          Operation = "fdatasync"
	OperationSyncDirectory Operation = "fsync"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
)

// Hook runs before an operation, without any lock held. An error fails the
// operation, which then has no effect.
type Hook func(operation Operation, path string) error

// SetHook replaces the hook. Nil removes it.
func (f *FS) SetHook(hook Hook) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hook = hook
}

// SetFull makes file creation and writes to unallocated sectors fail with ENOSPC.
func (f *FS) SetFull(full bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.full = full
}

// SetSyncFailure makes syncs fail with EIO. A failed sync discards the file's unsynced writes.
func (f *FS) SetSyncFailure(failing bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.syncFailure = failing
}

// KillProcess invalidates all handles and locks. Unsynced writes stay readable and unsynced.
func (f *FS) KillProcess() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.invalidateHandles()
}

func (f *FS) invalidateHandles() {
	f.epoch++
	clear(f.locks)
}

// LosePower is KillProcess, and discards every unsynced write and directory change.
func (f *FS) LosePower() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.invalidateHandles()
	f.files = maps.Clone(f.durableFiles)
	for _, node := range f.files {
		node.discardWrites()
	}
}

// TearWrites is a power loss that a random subset of the unsynced writes and
// directory changes survives, in any order. Writes tear in aligned units of
// unitBytes: SectorSizeBytes for an ordinary disk, down to 1 for one without atomic sectors.
func (f *FS) TearWrites(random *rand.Rand, unitBytes int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.invalidateHandles()
	candidates := maps.Clone(f.durableFiles)
	maps.Copy(candidates, f.files)
	survivors := map[string]*inode{}
	for _, path := range slices.Sorted(maps.Keys(candidates)) {
		node := f.files[path]
		if random.IntN(2) == 0 {
			node = f.durableFiles[path]
		}
		if node != nil {
			node.tearWrites(random, unitBytes)
			survivors[path] = node
		}
	}
	f.files, f.durableFiles = survivors, maps.Clone(survivors)
}

// FlipBit inverts one random bit in a random synced sector that is not all
// zeros. It returns the location, or false if there is no such sector.
func (f *FS) FlipBit(random *rand.Rand) (path string, offset int64, flipped bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	candidateCount := 0
	for _, candidatePath := range slices.Sorted(maps.Keys(f.files)) {
		node := f.files[candidatePath]
		for _, index := range slices.Sorted(maps.Keys(node.synced)) {
			start := index * SectorSizeBytes
			if *node.synced[index] == *zeroSector || start >= node.syncedSize {
				continue
			}
			if candidateCount++; random.IntN(candidateCount) == 0 {
				path, offset = candidatePath, start+random.Int64N(min(SectorSizeBytes, node.syncedSize-start))
			}
		}
	}
	if candidateCount > 0 {
		f.files[path].flipBit(offset, random.IntN(8))
	}
	return path, offset, candidateCount > 0
}

// Clone returns an independent disk with the synced state of f, and no locks or faults.
func (f *FS) Clone() *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clone := New()
	for path, node := range f.durableFiles {
		clone.files[path] = node.cloneSynced()
	}
	clone.durableFiles = maps.Clone(clone.files)
	return clone
}

// GetUsedBytes returns the size of the allocated sectors of all files.
func (f *FS) GetUsedBytes() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	sectorCount := 0
	for _, node := range f.files {
		sectorCount += len(node.synced)
		for index := range node.unsynced {
			if node.synced[index] == nil {
				sectorCount++
			}
		}
	}
	return int64(sectorCount) * SectorSizeBytes
}
