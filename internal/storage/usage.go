package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const usageFileName = "usage"

// SaveUsage durably and atomically replaces what LoadUsage returns.
func (s *Store) SaveUsage(usage []byte) error { return s.replaceCheckedFile(usageFileName, usage) }

// LoadUsage returns nil if no usage was saved. Nothing else in the directory depends on it, so its damage does not fail Open.
func (s *Store) LoadUsage() ([]byte, error) {
	contents, err := ReadFile(s.directory.fs, filepath.Join(s.directory.path, usageFileName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	usage, isIntact := decodeCheckedFile(usageFileName, contents)
	if !isIntact {
		return nil, fmt.Errorf("file %q has no intact copy", usageFileName)
	}
	return usage, nil
}
