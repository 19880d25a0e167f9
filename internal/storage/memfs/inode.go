package memfs

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
)

// SectorSizeBytes is the unit that a disk writes atomically.
const SectorSizeBytes = 512

type sector [SectorSizeBytes]byte

// zeroSector stands for every allocated sector of zeros. It is never modified.
var zeroSector = new(sector)

// inode is a sparse file. Synced sectors are immutable, so clones share them.
type inode struct {
	// number is 0 until GetFileID assigns it.
	number           uint64
	synced, unsynced map[int64]*sector
	size, syncedSize int64
}

func newInode() *inode {
	return &inode{synced: map[int64]*sector{}, unsynced: map[int64]*sector{}}
}

// getSector returns zeroSector and false for a hole.
func (n *inode) getSector(index int64) (*sector, bool) {
	if data := n.unsynced[index]; data != nil {
		return data, true
	}
	return n.getSyncedSector(index)
}

func (n *inode) getSyncedSector(index int64) (*sector, bool) {
	if data := n.synced[index]; data != nil {
		return data, true
	}
	return zeroSector, false
}

func (n *inode) readBytes(buffer []byte, offset int64) int {
	buffer = buffer[:min(int64(len(buffer)), max(n.size-offset, 0))]
	for byteCount := 0; byteCount < len(buffer); {
		position := offset + int64(byteCount)
		data, _ := n.getSector(position / SectorSizeBytes)
		byteCount += copy(buffer[byteCount:], data[position%SectorSizeBytes:])
	}
	return len(buffer)
}

// writeBytes stops at the first hole unless canAllocate, and returns the bytes written.
func (n *inode) writeBytes(contents []byte, offset int64, canAllocate bool) int {
	byteCount := 0
	for byteCount < len(contents) {
		position := offset + int64(byteCount)
		index, start := position/SectorSizeBytes, int(position%SectorSizeBytes)
		part := contents[byteCount:min(len(contents), byteCount+SectorSizeBytes-start)]
		data := n.unsynced[index]
		if data == nil || data == zeroSector {
			previous, allocated := n.getSector(index)
			if !allocated && !canAllocate {
				break
			}
			if data = zeroSector; previous != zeroSector || !bytes.Equal(part, zeroSector[:len(part)]) {
				data = new(*previous)
			}
			n.unsynced[index] = data
		}
		if data != zeroSector {
			copy(data[start:], part)
		}
		byteCount += len(part)
		n.size = max(n.size, offset+int64(byteCount))
	}
	return byteCount
}

func (n *inode) commitWrites() {
	maps.Copy(n.synced, n.unsynced)
	clear(n.unsynced)
	n.syncedSize = n.size
}

func (n *inode) discardWrites() {
	clear(n.unsynced)
	n.size = n.syncedSize
}

// tearWrites keeps a random subset of the unsynced units, and commits the result.
func (n *inode) tearWrites(random *rand.Rand, unitBytes int) {
	keepProbability := random.Float64()
	for _, index := range slices.Sorted(maps.Keys(n.unsynced)) {
		previous, _ := n.getSyncedSector(index)
		torn := *previous
		for start := 0; start < SectorSizeBytes; start += unitBytes {
			if random.Float64() < keepProbability {
				copy(torn[start:], n.unsynced[index][start:min(start+unitBytes, SectorSizeBytes)])
			}
		}
		if torn != *n.unsynced[index] {
			n.unsynced[index] = new(torn)
		}
	}
	n.commitWrites()
}

func (n *inode) cloneSynced() *inode {
	return &inode{synced: maps.Clone(n.synced), unsynced: map[int64]*sector{}, size: n.syncedSize, syncedSize: n.syncedSize}
}

// flipBit inverts one bit of an allocated, synced sector, and of its unsynced version.
func (n *inode) flipBit(offset int64, bit int) {
	for _, sectors := range []map[int64]*sector{n.synced, n.unsynced} {
		if data := sectors[offset/SectorSizeBytes]; data != nil {
			flipped := *data
			flipped[offset%SectorSizeBytes] ^= 1 << bit
			sectors[offset/SectorSizeBytes] = &flipped
		}
	}
}
