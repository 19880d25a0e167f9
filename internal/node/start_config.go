package node

import (
	"fmt"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// StartConfig is the configuration on which a controller starts: the newest one in its data directory, or else the
// cluster file.
type StartConfig struct {
	Content *config.Config
	// record is the stored form of Content, or nil for the cluster file.
	record *model.Configuration
}

// StoredConfig is what a start reads of the data directory before the cluster file.
type StoredConfig struct {
	// StartConfig is zero without a readable configuration.
	StartConfig
	records []model.ConfigurationRecord
	err     error
}

// ReadStoredConfig does not lock or change dataDirectory. SelectStartConfig reports its errors.
func ReadStoredConfig(dataDirectory string) (stored StoredConfig) {
	files := migration.NewReadOnlyFS(storage.OSFS{IsReadOnly: true})
	stored.records, stored.err = storage.ReadConfigurations(files, dataDirectory, storage.NewestEpoch)
	if newest := storage.FindNewestCommitted(stored.records); newest != nil {
		if content, err := config.Decode(newest); err == nil {
			stored.StartConfig = StartConfig{content, newest}
		}
	}
	return stored
}

// SelectStartConfig returns the stored configuration, or else file.
func (s StoredConfig) SelectStartConfig(file *config.Config, id model.NodeID) (StartConfig, error) {
	if s.err != nil {
		return StartConfig{}, s.err
	}
	return selectStartConfig(file, id, s.records, s.StartConfig)
}

// selectStartConfig reuses the content of earlier, if the newest of records is still the same.
func selectStartConfig(
	file *config.Config, id model.NodeID, records []model.ConfigurationRecord, earlier StartConfig,
) (StartConfig, error) {
	if newest := storage.FindNewestCommitted(records); newest != nil && int(id) < newest.Cluster.GetSize() {
		if stored, err := earlier.decodeRecord(newest); err != nil || stored.ClusterID == file.ClusterID {
			return StartConfig{stored, newest}, err
		}
	}
	if int(id) >= len(file.Controllers) {
		return StartConfig{}, fmt.Errorf("--id=%d, expected 0 to %d", id, len(file.Controllers)-1)
	}
	if !file.Cluster.IsMember(id) {
		return StartConfig{}, fmt.Errorf("--id=%d was removed from the cluster, expected the id of a member", id)
	}
	return StartConfig{Content: file}, nil
}

// decodeRecord is config.Decode, but returns a shallow copy of s.Content if that stems from the same record.
func (s StartConfig) decodeRecord(record *model.Configuration) (*config.Config, error) {
	if s.record != nil && s.record.Hash == record.Hash {
		return new(*s.Content), nil
	}
	if s.record == nil {
		return config.Decode(record)
	}
	return config.DecodeWithBase(record, s.record, s.Content)
}

func (s StartConfig) getAttachment() []byte {
	if s.record != nil {
		return s.record.Attachment
	}
	return config.Encode(s.Content).Attachment
}
