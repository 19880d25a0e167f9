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

// readKnownBlocks is readBlocks, except that it skips the blocks that have failed before. A drive can retry each read of one for seconds.
func (s *segment) readKnownBlocks(buffer []byte, offset int64) (hasUnreadable bool, err error) {
	end := offset + int64(len(buffer))
	for block := offset - offset%blockSizeBytes; block < end; block += blockSizeBytes {
		if _, hasFailed := s.unreadableBlocks.Load(block); hasFailed && len(buffer) > 0 {
			first, next := max(block, offset)-offset, min(block+blockSizeBytes, end)-offset
			clear(buffer[first:next])
			_, earlierErr := s.readKnownBlocks(buffer[:first], offset)
			_, laterErr := s.readKnownBlocks(buffer[next:], offset+next)
			return true, errors.Join(earlierErr, laterErr)
		}
	}
	unreadable, err := readBlocks(s.file, buffer, offset)
	for _, block := range unreadable {
		s.unreadableBlocks.Store(block, true)
	}
	return len(unreadable) > 0, err
}

// readAndRepair is readBlocks for a caller that is about to write the range.
func (s *segment) readAndRepair(buffer []byte, offset int64) error {
	unreadable, err := readBlocks(s.file, buffer, offset)
	for index := 0; index < len(unreadable) && err == nil; index++ {
		s.hasZeroedBlock = true
		_, err = s.file.WriteAt(make([]byte, blockSizeBytes), unreadable[index])
	}
	for block := offset - offset%blockSizeBytes; block < offset+int64(len(buffer)) && err == nil; block += blockSizeBytes {
		s.unreadableBlocks.Delete(block)
	}
	return err
}
