package storage

import (
	"path/filepath"
	"slices"
)

// maintenanceFileName exists while the controller is in maintenance. Its contents are not read, so no corruption ends the maintenance.
const maintenanceFileName = "maintenance"

// maintenanceEndFileName exists from the end of a maintenance until the roster has followed it.
const maintenanceEndFileName = "left-maintenance"

// WasLeavingMaintenance reports whether SaveMaintenance(false) preceded Open, without a later CompleteMaintenanceEnd.
func (s *Store) WasLeavingMaintenance() bool {
	return slices.Contains(s.directory.names, maintenanceEndFileName)
}

// CompleteMaintenanceEnd records that the roster lists the controller again.
func (s *Store) CompleteMaintenanceEnd() error { return s.removeMarker(maintenanceEndFileName) }

// WasInMaintenance returns the argument of the last SaveMaintenance before Open.
func (s *Store) WasInMaintenance() bool {
	return slices.Contains(s.directory.names, maintenanceFileName)
}

// SaveMaintenance durably records whether the controller is in maintenance.
func (s *Store) SaveMaintenance(isOn bool) error {
	if isOn {
		return s.replaceCheckedFile(maintenanceFileName, nil)
	}
	// A full disk must not prevent the end. Without this file, a restart before the roster follows resumes the maintenance.
	_ = s.replaceCheckedFile(maintenanceEndFileName, nil)
	return s.removeMarker(maintenanceFileName)
}

func (s *Store) removeMarker(name string) error {
	if err := removeIfPresent(s.directory.fs, filepath.Join(s.directory.path, name)); err != nil {
		return err
	}
	return s.directory.fs.SyncDirectory(s.directory.path)
}
