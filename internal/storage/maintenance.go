package storage

import (
	"encoding/json"
	"path/filepath"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maintenanceFileName exists while the controller is in maintenance. It names the client of a request that
// no roster has admitted yet. Unreadable contents count as admitted, so no corruption ends the maintenance.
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

// SaveMaintenanceRequest is SaveMaintenance(true) for a request of requester that no roster has admitted yet.
func (s *Store) SaveMaintenanceRequest(requester model.Source) error {
	payload, err := json.Marshal(requester)
	if err != nil {
		return err
	}
	return s.replaceCheckedFile(maintenanceFileName, payload)
}

// LoadMaintenanceRequester returns the argument of SaveMaintenanceRequest, or nil if SaveMaintenance has followed that.
func (s *Store) LoadMaintenanceRequester() *model.Source {
	var requester model.Source
	if payload, err := s.loadOpaqueFile(maintenanceFileName); err != nil || json.Unmarshal(payload, &requester) != nil {
		return nil
	}
	return &requester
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
