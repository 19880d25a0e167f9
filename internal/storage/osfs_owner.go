package storage

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Files are private to their owner. So whatever root creates in another user's data directory must belong to that
// user, or the controller could not start under it again.

// createFile creates path for the owner of its directory, unless path exists. O_EXCL follows no symbolic link, so that
// owner cannot obtain any other file.
func createFile(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(inheritOwner(file), file.Close())
}

// inheritOwner gives file the user and group of its directory, if this process is root and that user is not.
func inheritOwner(file *os.File) error {
	if os.Geteuid() != 0 {
		return nil
	}
	var parent unix.Stat_t
	if err := unix.Stat(filepath.Dir(file.Name()), &parent); err != nil || parent.Uid == 0 {
		return err
	}
	// A container can lack CAP_CHOWN, or a mapping of that user. The file then stays with root, which can still use it.
	if err := file.Chown(int(parent.Uid), int(parent.Gid)); !errors.Is(err, unix.EPERM) && !errors.Is(err, unix.EINVAL) {
		return err
	}
	return nil
}
