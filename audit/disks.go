package main

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// corruptDirectory damages the files of a killed controller in the ways that docs/storage.md lists as recoverable.
// It inverts a bit in one copy of the identity and the committee, in each output journal and in 8 of the 40 history cells
// up to newest, and damages each vote file.
func corruptDirectory(directory string, newest Slot, random *rand.Rand) error {
	const cellBytes = 64
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		segment, isHistory := strings.CutPrefix(entry.Name(), "history-")
		switch {
		case entry.Name() == "identity":
			err = errors.Join(err, invertBit(path, random.Int64N(1024), random))
		case entry.Name() == "committee", strings.HasPrefix(entry.Name(), "outputs-"):
			err = errors.Join(err, invertBit(path, random.Int64N(64), random))
		case isHistory:
			first, parseErr := strconv.ParseInt(segment, 10, 64)
			err = errors.Join(err, parseErr)
			for range 8 {
				cell := int64(newest) - first - random.Int64N(40)
				err = errors.Join(err, invertBit(path, cell*cellBytes+random.Int64N(cellBytes/2), random))
			}
		case !strings.HasPrefix(entry.Name(), "votes-"):
		case random.IntN(4) == 0:
			err = errors.Join(err, os.Truncate(path, random.Int64N(4096)))
		case random.IntN(4) == 0:
			err = errors.Join(err, os.Remove(path))
		default:
			for range 8 {
				err = errors.Join(err, invertBit(path, random.Int64N(4096), random))
			}
		}
	}
	return err
}

// invertBit inverts a random bit of the byte at offset, if the file has that byte.
func invertBit(path string, offset int64, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || offset < 0 || offset >= info.Size() {
		return err
	}
	content := make([]byte, 1)
	if _, err := file.ReadAt(content, offset); err != nil {
		return err
	}
	content[0] ^= 1 << random.IntN(8)
	_, err = file.WriteAt(content, offset)
	return err
}

func getBackupDirectory(directory string) string { return directory + ".old" }

// backUpDirectory keeps the inode by which a controller recognizes a copy, so the backup passes for a kept disk.
func backUpDirectory(directory string) error {
	backup := getBackupDirectory(directory)
	if err := os.CopyFS(backup, os.DirFS(directory)); err != nil {
		return err
	}
	marker := filepath.Join(backup, "birth")
	return errors.Join(os.Remove(marker), os.Link(filepath.Join(directory, "birth"), marker))
}

func restoreDirectory(directory string) error {
	return errors.Join(os.RemoveAll(directory), os.Rename(getBackupDirectory(directory), directory))
}
