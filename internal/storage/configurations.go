package storage

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/catalog"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const configurationPrefix = "configuration-"

func formatConfigurationName(epoch uint32) string { return fmt.Sprint(configurationPrefix, epoch) }

func parseConfigurationName(name string) (epoch uint32, isConfiguration bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(name, configurationPrefix), 10, 32)
	return uint32(number), err == nil && name == formatConfigurationName(uint32(number))
}

// SaveConfiguration durably and atomically stores record, in place of any other of its epoch.
func (s *Store) SaveConfiguration(record model.ConfigurationRecord) error {
	return s.replaceCheckedFile(formatConfigurationName(record.Epoch), record.Encoded)
}

// readConfigurations reports a file without an intact copy as corruption, and omits it, because peers supply it again.
func (d *dataDirectory) readConfigurations() (records []model.ConfigurationRecord, err error) {
	for _, name := range d.names {
		epoch, isConfiguration := parseConfigurationName(name)
		if !isConfiguration {
			continue
		}
		switch encoded, err := d.readCheckedFile(name); {
		case errors.Is(err, ErrUnknownOwner):
			d.corruption = errors.Join(d.corruption, fmt.Errorf("data directory %s: file %q has no intact copy", d.path, name))
		case err != nil:
			return nil, err
		default:
			// The clone releases the file's second copy.
			records = append(records, model.ConfigurationRecord{Epoch: epoch, Encoded: slices.Clone(encoded)})
		}
	}
	slices.SortFunc(records, func(a, b model.ConfigurationRecord) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return records, nil
}

// ReadConfigurations returns Recovered.Configurations without locking or changing directory, which need not exist.
func ReadConfigurations(fs FS, directory string) (records []model.ConfigurationRecord, err error) {
	d, err := readDirectory(fs, directory)
	if err == nil {
		records, err = d.readConfigurations()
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
	records, err := d.readConfigurations()
	if err != nil || FindNewestCommitted(records) == nil {
		return nil, cmp.Or(err, d.bindCommittee(identity))
	}
	for _, record := range records {
		configuration, err := catalog.ParseRecord(record.Encoded)
		if err != nil || !configuration.IsCommitted {
			continue
		}
		if termStart := configuration.GetTermFirstSlot(); termStart > first {
			return nil, fmt.Errorf("the rewind starts at slot %d, expected at least %d, where the committee changed; wait until then, or start a new cluster with `gridpact init`", first, termStart)
		}
		if item := (catalog.Item{Configuration: configuration, Record: record.Encoded}); item.StartSlot > first {
			rewound = append(rewound, model.ConfigurationRecord{Epoch: record.Epoch, Encoded: item.BuildCommitted(first).Record})
		}
	}
	return rewound, nil
}
