package config

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/mistral-grid/gridpact/internal/inputfile"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// ReadPrivateFile reads a file of secrets. It refuses one to which other users have access.
func ReadPrivateFile(path string) ([]byte, error) {
	const maxPrivateFileBytes = 64 << 10
	file, err := inputfile.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := inputfile.ReadOpened(file, maxPrivateFileBytes)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("%s: mode=%04o gives other users access, expected 0600: run chmod 600 on it", path, mode)
	}
	return content, nil
}

// createFile fails if path exists, and leaves no partial file.
func createFile(path string, content []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// replacePrivateFile replaces path atomically and keeps its owner, so that a
// service account can still read a file that root has changed. If path is a symbolic link, it replaces the target.
func replacePrivateFile(path string, content []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	var status syscall.Stat_t
	if err := syscall.Stat(path, &status); err != nil {
		return fmt.Errorf("stat %s: %w", path, err)
	}
	// The name is unique, so that the file of an interrupted command blocks no later one.
	temporaryPath := path + ".new-" + rand.Text()
	if err := createFile(temporaryPath, content, 0o600); err != nil {
		return err
	}
	err = os.Chown(temporaryPath, int(status.Uid), -1)
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return storage.OSFS{}.SyncDirectory(filepath.Dir(path))
}
