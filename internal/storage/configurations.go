package storage

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
)

const configurationPrefix = "configuration-"

func formatConfigurationName(epoch uint32) string { return fmt.Sprint(configurationPrefix, epoch) }

func parseConfigurationName(name string) (epoch uint32, isConfiguration bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(name, configurationPrefix), 10, 32)
	return uint32(number), err == nil && name == formatConfigurationName(uint32(number))
}

// IsConfigurationFile reports whether path names a file that SaveConfiguration writes.
func IsConfigurationFile(path string) bool {
	_, isConfiguration := parseConfigurationName(filepath.Base(path))
	return isConfiguration
}

// SaveConfiguration durably and atomically stores record, in place of any other of its epoch.
func (s *Store) SaveConfiguration(record model.ConfigurationRecord) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if err := s.prepareWrites(); err != nil {
		return err
	}
	name := formatConfigurationName(record.Epoch)
	path, contents := filepath.Join(s.directory.path, name), repeatForOverwrites(encodeCheckedFile(name, record.Encoded))
	// A committed record has the size of the pending one, which was stored before the change was decided.
	return replaceOrOverwrite(s.files, path, contents, len(contents)/2)
}

// EpochSelection says which of the stored configurations to read.
type EpochSelection int

const (
	// AllEpochs selects every configuration that the directory has ever stored.
	AllEpochs EpochSelection = iota
	// RecentEpochs selects those that a controller needs; see recentEpochFilter. An epoch of 1,000 controllers takes 4 ms and 0.5 MB to load.
	RecentEpochs
	// NewestEpoch selects the newest committed configuration, and any later one.
	NewestEpoch
)

// recentEpochFilter takes records in descending order of epoch. It selects the newest model.MinRecentEpochs, those that were in force
// within the retention before the newest one began, and the last epoch of the committee from which each of those has taken over.
type recentEpochFilter struct {
	committedCount int
	retentionStart model.Slot
	isComplete     bool
	handoverEpochs []uint32
}

func (f *recentEpochFilter) selectsEpoch(epoch uint32) bool {
	return !f.isComplete || slices.Contains(f.handoverEpochs, epoch)
}

func (f *recentEpochFilter) observeRecord(encoded []byte) {
	configuration, err := catalog.ParseRecord(encoded)
	if f.isComplete || err != nil || !configuration.IsCommitted {
		return
	}
	// The newest epoch can be scheduled, so the retention of its predecessor also counts.
	if f.committedCount++; f.committedCount <= 2 {
		start := configuration.StartSlot - model.Slot(configuration.Cluster.RetentionSlots)
		f.retentionStart = min(start, cmp.Or(f.retentionStart, start))
	}
	f.isComplete = f.committedCount >= model.MinRecentEpochs && configuration.StartSlot <= f.retentionStart
	f.handoverEpochs = append(f.handoverEpochs, uint32(configuration.Term))
}

// readConfigurations reports a file without an intact copy as corruption, and omits it, because peers supply it again.
func (d *dataDirectory) readConfigurations(selection EpochSelection) (records []model.ConfigurationRecord, err error) {
	var epochs []uint32
	for _, name := range d.names {
		if epoch, isConfiguration := parseConfigurationName(name); isConfiguration {
			epochs = append(epochs, epoch)
		}
	}
	slices.Sort(epochs)
	var filter recentEpochFilter
	for _, epoch := range slices.Backward(epochs) {
		if !filter.selectsEpoch(epoch) || selection == NewestEpoch && filter.committedCount > 0 {
			continue
		}
		name := formatConfigurationName(epoch)
		switch encoded, err := d.readCheckedFile(name); {
		case errors.Is(err, ErrUnknownOwner):
			d.corruption = errors.Join(d.corruption, fmt.Errorf("data directory %s: file %q has no intact copy", d.path, name))
		case err != nil:
			return nil, err
		default:
			// The clone releases the file's second copy.
			if records = append(records, model.ConfigurationRecord{Epoch: epoch, Encoded: slices.Clone(encoded)}); selection != AllEpochs {
				filter.observeRecord(encoded)
			}
		}
	}
	slices.Reverse(records)
	return records, nil
}

// ReadConfigurations returns records in ascending order of epoch, without locking or changing directory, which need not exist.
func ReadConfigurations(fs FS, directory string, selection EpochSelection) (records []model.ConfigurationRecord, err error) {
	d, err := readDirectory(fs, directory)
	if err == nil {
		records, err = d.readConfigurations(selection)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("data directory %s: %w", directory, err)
	}
	return records, nil
}

// FindNewestCommitted returns nil if none of the ascending records is committed.
func FindNewestCommitted(records []model.ConfigurationRecord) *model.Configuration {
	for _, record := range slices.Backward(records) {
		if configuration, err := catalog.ParseRecord(record.Encoded); err == nil && configuration.IsCommitted {
			return configuration
		}
	}
	return nil
}

// listRewoundConfigurations returns the records of the epochs that begin after first, with first as their start. It refuses
// a rewind across a change of the committee, because the previous committee is sealed and could not decide its slots again.
func (d *dataDirectory) listRewoundConfigurations(identity Identity, first model.Slot) (rewound []model.ConfigurationRecord, err error) {
	records, err := d.readConfigurations(AllEpochs)
	if err != nil || FindNewestCommitted(records) == nil {
		return nil, cmp.Or(err, d.bindCommittee(identity))
	}
	for _, record := range records {
		configuration, err := catalog.ParseRecord(record.Encoded)
		if err != nil || !configuration.IsCommitted {
			continue
		}
		if termStart := configuration.GetTermFirstSlot(); termStart > first {
			return nil, fmt.Errorf("the rewind starts at slot %d, expected at least %d, where the committee changed; "+
				"delete the last rewind line of the key file on every controller, start them and wait until the votes resume, or start a new cluster with `gridpact init`", first, termStart)
		}
		if item := (catalog.Item{Configuration: configuration, Record: record.Encoded}); item.StartSlot > first {
			rewound = append(rewound, model.ConfigurationRecord{Epoch: record.Epoch, Encoded: item.BuildCommitted(first).Record})
		}
	}
	return rewound, nil
}
