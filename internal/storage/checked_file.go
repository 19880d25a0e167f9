package storage

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
)

// encodeCheckedFile returns two copies of this block. The checksum is seeded with that of the file's name.
//
//	0 version (1) | 1 payload | checksum (4)
func encodeCheckedFile(name string, payload []byte) []byte {
	block := make([]byte, 1+len(payload)+checksumSizeBytes)
	block[0] = layoutVersion
	copy(block[1:], payload)
	putChecksum(block, crc32.Checksum([]byte(name), checksumTable))
	return bytes.Repeat(block, 2)
}

// repeatForOverwrites doubles the copies in the contents of a checked file until a full disk can overwrite it.
func repeatForOverwrites(contents []byte) []byte {
	for len(contents) < minOverwrittenFileSizeBytes {
		contents = bytes.Repeat(contents, 2)
	}
	return contents
}

// decodeCheckedFile returns the payload of the first intact copy. The number of copies is a power of two.
func decodeCheckedFile(name string, contents []byte) ([]byte, bool) {
	for size := len(contents); size/2 > checksumSizeBytes; size /= 2 {
		for block := range slices.Chunk(contents, size/2) {
			if len(block) == size/2 && block[0] == layoutVersion && verifyChecksum(block, crc32.Checksum([]byte(name), checksumTable)) {
				return block[1 : len(block)-checksumSizeBytes], true
			}
		}
	}
	return nil, false
}

func (d *dataDirectory) writeCheckedFile(name string, payload []byte) error {
	return ReplaceFile(d.fs, filepath.Join(d.path, name), encodeCheckedFile(name, payload))
}

// readCheckedFile returns nil if the file does not exist. It schedules the repair of a corrupt copy.
func (d *dataDirectory) readCheckedFile(name string) ([]byte, error) {
	contents, err := ReadFile(d.fs, filepath.Join(d.path, name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	payload, isIntact := decodeCheckedFile(name, contents)
	if !isIntact {
		return nil, newUnreadableFileError(name)
	}
	expected := encodeCheckedFile(name, payload)
	d.scheduleRepair(name, contents, bytes.Repeat(expected, len(contents)/len(expected)))
	return payload, nil
}

// readOptionalFile is readCheckedFile for a file that the controller can do without. It reports an unreadable one as corruption.
func (d *dataDirectory) readOptionalFile(name string) []byte {
	payload, err := d.readCheckedFile(name)
	if err != nil {
		d.reportUnreadableFile(name)
	}
	return payload
}

func (d *dataDirectory) reportUnreadableFile(name string) {
	d.corruption = errors.Join(d.corruption, fmt.Errorf("data directory %s: file %q is unreadable", d.path, name))
}

func newUnreadableFileError(name string) error {
	return fmt.Errorf("%w: file %q has no intact copy; move the directory away to start with an empty disk", ErrUnknownOwner, name)
}
