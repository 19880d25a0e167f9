package migration

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// releasedInhibits is the part of the file `inhibits` of formats 6 and 7 that the conversion needs. A site that has
// never had an inhibit can lack the file.
type releasedInhibits struct {
	IsSiteInhibited bool `json:"site"`
	// Feeders has all feeders of the site, from the first inhibit of one on.
	Feeders []releasedFeeder `json:"feeders"`
	// Each of these, unless it is zero, means that the site can have lost inhibits.
	LostDigest           uint32 `json:"lost_digest"`
	GapEndEpoch          uint32 `json:"gap_end_epoch"`
	IsUnverified         bool   `json:"unverified"`
	IsInheritancePending bool   `json:"inheritance_pending"`
}

type releasedFeeder struct {
	Name        string `json:"name"`
	Point       uint8  `json:"point"`
	IsInhibited bool   `json:"inhibited"`
}

// lastStampedVersion is the last format whose file `inhibits` has JSON.
const lastStampedVersion = 7

// GetInhibits returns the contents for model.FileInhibits,
// if the last directory that f has listed has those of a release.
// Otherwise it returns nil. The engine stores them, so a conversion needs no free space.
func (f *FS) GetInhibits() []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.inhibits
}

// convertInhibits returns nil for a site without stored feeders, whose released file counts as unreadable.
func convertInhibits(source *storage.ConversionSource) []byte {
	payload := source.ReadCheckedFile(storage.InhibitsFileName)
	if source.Version > lastStampedVersion && !json.Valid(payload) {
		return nil
	}
	configuration := findNewestConfiguration(source)
	if configuration == nil {
		return nil
	}
	table := configuration.Cluster.Policy.Feeders
	start, end := table.FindSite(source.ControllerID)
	var attachment struct{ FeederNames []string }
	err := json.Unmarshal(configuration.Attachment, &attachment)
	if start == end || err != nil || len(attachment.FeederNames) != len(table) {
		return nil
	}
	var released releasedInhibits
	if source.HasFile(storage.InhibitsFileName) && json.Unmarshal(payload, &released) != nil {
		released = releasedInhibits{IsUnverified: true}
	}
	file := released.convertToFile(table[start:end], attachment.FeederNames[start:end])
	// A released table has no IDs, so the next one can have given a point, and its default ID, to another feeder.
	// register.Site trusts the Clear states in file.Epoch and the one after it, which must be the site's own.
	file.Epoch = configuration.Epoch - 1
	return file.Encode()
}

// findNewestConfiguration returns the newest readable committed one, or nil.
func findNewestConfiguration(source *storage.ConversionSource) *model.Configuration {
	// Without a configuration, the site's inhibits count as lost.
	records, _ := source.ReadConfigurations()
	for _, record := range slices.Backward(records) {
		if configuration, err := catalog.ParseRecord(record.Encoded); err == nil && configuration.IsCommitted {
			return configuration
		}
	}
	return nil
}

// convertToFile takes the site's rows, and their names.
func (r *releasedInhibits) convertToFile(rows model.FeederTable, names []string) register.File {
	// A crash can separate the write of a table from that of the inhibits.
	isOfOtherTable := len(r.Feeders) != len(rows)
	for index := 0; !isOfOtherTable && index < len(rows); index++ {
		isOfOtherTable = r.Feeders[index].Point != rows[index].Point || !strings.EqualFold(r.Feeders[index].Name, names[index])
	}
	isOfOtherTable = isOfOtherTable && slices.ContainsFunc(r.Feeders, func(f releasedFeeder) bool { return f.IsInhibited })
	isComplete := r.LostDigest == 0 && r.GapEndEpoch == 0 && !r.IsUnverified && !r.IsInheritancePending &&
		!isOfOtherTable
	// Every write to the register follows slot 1.
	inhibited := register.Entry{State: register.Inhibited, Slot: 1}
	file := register.File{Feeders: map[model.FeederID]register.Entry{}}
	if r.IsSiteInhibited {
		file.Site = inhibited
	} else if !isComplete {
		file.Site.State = register.Unknown
	}
	for _, row := range rows {
		if slices.ContainsFunc(r.Feeders, func(f releasedFeeder) bool { return f.IsInhibited && f.Point == row.Point }) {
			file.Feeders[row.GetID()] = inhibited
		} else if isComplete {
			file.Feeders[row.GetID()] = register.Entry{State: register.Clear}
		}
	}
	return file
}
