package storage

import (
	"errors"
	"syscall"
)

// A drive reports a bad block as EIO until it is written again, and the kernel writes a part of a block only if it can read the rest.
// So an unreadable block reads as zeros, and is zeroed before a write. Its decisions are then fetched like any that were lost.

const blockSizeBytes = 4096

// readBlocks is readPadded, except that it zeroes the unreadable blocks in buffer, and returns their offsets.
func readBlocks(file File, buffer []byte, offset int64) (unreadable []int64, err error) {
	if err := readPadded(file, buffer, offset); !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	for len(buffer) > 0 {
		part := buffer[:min(len(buffer), int(blockSizeBytes-offset%blockSizeBytes))]
		if err := readPadded(file, part, offset); errors.Is(err, syscall.EIO) {
			clear(part)
			unreadable = append(unreadable, offset-offset%blockSizeBytes)
		} else if err != nil {
			return nil, err
		}
		buffer, offset = buffer[len(part):], offset+int64(len(part))
	}
	return unreadable, nil
}

// readAndRepair is readBlocks for a caller that is about to write the range.
func (s *segment) readAndRepair(buffer []byte, offset int64) error {
	unreadable, err := readBlocks(s.file, buffer, offset)
	for index := 0; index < len(unreadable) && err == nil; index++ {
		s.hasZeroedBlock = true
		_, err = s.file.WriteAt(make([]byte, blockSizeBytes), unreadable[index])
	}
	return err
}
