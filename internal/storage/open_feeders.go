package storage

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// openFeedersFileName holds one entry for each model.OpenFeeder. Entries of unusedPoint give it a constant size,
// so that a full disk can overwrite it. Format 6 has none of those.
//
//	0 point (1) | 1 flags (1) | 2 kW (4)
const (
	openFeedersFileName = "open-feeders"
	openFeederSizeBytes = 6
	unusedPoint         = 0xff
)

// listOpenFeederFlags returns the flags from bit 0 on.
func listOpenFeederFlags(feeder *model.OpenFeeder) []*bool {
	return []*bool{&feeder.IsMetered, &feeder.IsConfirmed, &feeder.IsLeftOpen, &feeder.HasLostCommand, &feeder.IsIdle, &feeder.FollowsRelease}
}

// BufferOpenFeeders makes the next SyncOutputs replace the stored feeders, unless feeders is nil.
func (s *Store) BufferOpenFeeders(feeders *[]model.OpenFeeder) {
	if feeders != nil {
		s.bufferedOpenFeeders.Store(feeders)
	}
}

// saveOpenFeeders requires syncMutex.
func (s *Store) saveOpenFeeders() error {
	feeders := s.bufferedOpenFeeders.Load()
	if feeders == nil {
		return nil
	}
	payload := bytes.Repeat([]byte{unusedPoint}, model.MaxFeedersPerSite*openFeederSizeBytes)
	for index, feeder := range *feeders {
		entry := payload[index*openFeederSizeBytes:]
		entry[0], entry[1] = feeder.Point, 0
		for bit, isSet := range listOpenFeederFlags(&feeder) {
			entry[1] |= encodeBool(*isSet) << bit
		}
		byteOrder.PutUint32(entry[2:], feeder.Kilowatts)
	}
	path, contents := filepath.Join(s.directory.path, openFeedersFileName), repeatForOverwrites(encodeCheckedFile(openFeedersFileName, payload))
	if err := replaceOrOverwrite(s.directory.fs, path, contents, len(contents)/2); err != nil {
		return fmt.Errorf("write %s: %w", openFeedersFileName, err)
	}
	s.bufferedOpenFeeders.CompareAndSwap(feeders, nil)
	return nil
}

// readOpenFeeders gives each point HasLostCommand if the file is unreadable.
func (d *dataDirectory) readOpenFeeders() (feeders []model.OpenFeeder) {
	payload, err := d.readCheckedFile(openFeedersFileName)
	if err != nil {
		d.reportUnreadableFile(openFeedersFileName)
		for point := range uint8(model.MaxFeedersPerSite) {
			feeders = append(feeders, model.OpenFeeder{Point: point, HasLostCommand: true})
		}
	}
	for entry := range slices.Chunk(payload[:len(payload)-len(payload)%openFeederSizeBytes], openFeederSizeBytes) {
		feeder := model.OpenFeeder{Point: entry[0], Kilowatts: byteOrder.Uint32(entry[2:])}
		for bit, isSet := range listOpenFeederFlags(&feeder) {
			*isSet = entry[1]>>bit&1 != 0
		}
		if feeder.Point != unusedPoint {
			feeders = append(feeders, feeder)
		}
	}
	return feeders
}
