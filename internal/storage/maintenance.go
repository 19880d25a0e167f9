package storage

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
)

// maintenanceFileName exists while the controller is in maintenance. Its contents are not read, so no corruption ends the maintenance.
const maintenanceFileName = "maintenance"

// WasInMaintenance returns the argument of the last SaveMaintenance before Open.
func (s *Store) WasInMaintenance() bool {
	return slices.Contains(s.directory.names, maintenanceFileName)
}

// SaveMaintenance durably records whether the controller is in maintenance.
func (s *Store) SaveMaintenance(isOn bool) error {
	if isOn {
		return s.replaceCheckedFile(maintenanceFileName, nil)
	}
	if err := s.directory.fs.RemoveFile(filepath.Join(s.directory.path, maintenanceFileName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return s.directory.fs.SyncDirectory(s.directory.path)
}
