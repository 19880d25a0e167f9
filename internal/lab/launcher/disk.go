package launcher

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/storage"
)

func (c *controller) getOldDiskDirectory() string {
	return c.cluster.workspace.getDataDirectory(c.id) + ".old"
}

// copyDisk saves the data directory for a later restart with disk: old.
// A controller that is down keeps the copy that it has.
func (c *controller) copyDisk() error {
	c.diskMutex.Lock()
	defer c.diskMutex.Unlock()
	source, destination := c.cluster.workspace.getDataDirectory(c.id), c.getOldDiskDirectory()
	if _, err := os.Stat(destination); err == nil && !c.isRunning.Load() {
		return nil
	}
	// A controller that a change adds has no directory before its first start.
	if _, err := os.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// The running controller can rename or remove a file during the copy.
	const maxAttempts = 3
	for range maxAttempts {
		if err := os.RemoveAll(destination); err != nil {
			return err
		}
		if err := os.CopyFS(destination, os.DirFS(source)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fmt.Errorf("copy %s: files were missing in %d attempts", source, maxAttempts)
}

// replaceDisk requires that no process runs. An old disk without a copy, which
// only an added controller or a launcher that rejoined can lack, is the oldest possible: an empty one.
func (c *controller) replaceDisk(disk scenario.Disk) error {
	if disk != scenario.DiskEmpty && disk != scenario.DiskOld {
		return nil
	}
	c.diskMutex.Lock()
	defer c.diskMutex.Unlock()
	directory := c.cluster.workspace.getDataDirectory(c.id)
	if err := os.RemoveAll(directory); err != nil || disk == scenario.DiskEmpty {
		return err
	}
	if err := os.Rename(c.getOldDiskDirectory(), directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// With a valid marker, the copy cannot be recognized, like a snapshot of the file system.
	return storage.MarkOriginalDirectory(storage.OSFS{}, directory, 0)
}
