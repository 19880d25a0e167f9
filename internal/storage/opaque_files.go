package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Nothing else in the directory depends on these files, so their damage does not fail Open.
const (
	usageFileName    = "usage"
	inhibitsFileName = "inhibits"
	registerFileName = "inhibit-register"
)

// SaveUsage durably and atomically replaces what LoadUsage returns.
func (s *Store) SaveUsage(usage []byte) error { return s.replaceCheckedFile(usageFileName, usage) }

// LoadUsage returns nil if no usage was saved.
func (s *Store) LoadUsage() ([]byte, error) { return s.loadOpaqueFile(usageFileName) }

var engineFileNames = [model.FileCount]string{
	model.FileInhibits: inhibitsFileName, model.FileRegister: registerFileName,
}

// SaveFile durably and atomically replaces what LoadFile returns.
func (s *Store) SaveFile(file model.File, contents []byte) error {
	return s.replaceCheckedFile(engineFileNames[file], contents)
}

// LoadFile returns nil if file was never saved.
func (s *Store) LoadFile(file model.File) ([]byte, error) {
	return s.loadOpaqueFile(engineFileNames[file])
}

func (s *Store) loadOpaqueFile(name string) ([]byte, error) {
	contents, err := ReadFile(s.directory.fs, filepath.Join(s.directory.path, name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	payload, isIntact := decodeCheckedFile(name, contents)
	if !isIntact {
		return nil, fmt.Errorf("file %q has no intact copy", name)
	}
	return payload, nil
}
