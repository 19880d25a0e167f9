package sim

import (
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// configurationFiles holds the synced record of each epoch on one disk.
type configurationFiles map[uint32]model.ConfigurationRecord

func (f configurationFiles) listRecords() (records []model.ConfigurationRecord) {
	for _, epoch := range slices.Sorted(maps.Keys(f)) {
		records = append(records, f[epoch])
	}
	return records
}

// storeConfigurations syncs the records of the last engine call at once.
func (s *shard) storeConfigurations(host *controller) {
	if s.output.ConfigurationSequence == 0 {
		return
	}
	// An old disk shares the previous map.
	files := configurationFiles{}
	maps.Copy(files, host.disk.configurations)
	for _, record := range s.output.Configurations {
		files[record.Epoch] = record
	}
	host.disk.configurations = files
	host.process.engine.HandleConfigurationSync(host.clock.getInstant(s.now), s.output.ConfigurationSequence, &s.output)
}
