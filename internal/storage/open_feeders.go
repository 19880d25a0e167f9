package storage

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// openFeedersFileName holds one entry for each model.OpenFeeder.
//
//	0 point (1) | 1 flags (1) | 2 kW (4)
const (
	openFeedersFileName = "open-feeders"
	openFeederSizeBytes = 6

	openFeederIsMetered, openFeederIsConfirmed = 1, 2
)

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
	var payload []byte
	for _, feeder := range *feeders {
		var flags byte
		if feeder.IsMetered {
			flags |= openFeederIsMetered
		}
		if feeder.IsConfirmed {
			flags |= openFeederIsConfirmed
		}
		payload = byteOrder.AppendUint32(append(payload, feeder.Point, flags), feeder.Kilowatts)
	}
	path := filepath.Join(s.directory.path, openFeedersFileName)
	if err := ReplaceFile(s.directory.fs, path, encodeCheckedFile(openFeedersFileName, payload)); err != nil {
		return fmt.Errorf("write %s: %w", openFeedersFileName, err)
	}
	s.bufferedOpenFeeders.CompareAndSwap(feeders, nil)
	return nil
}

func (d *dataDirectory) readOpenFeeders() (feeders []model.OpenFeeder) {
	payload := d.readOptionalFile(openFeedersFileName)
	for entry := range slices.Chunk(payload[:len(payload)-len(payload)%openFeederSizeBytes], openFeederSizeBytes) {
		feeders = append(feeders, model.OpenFeeder{
			Point: entry[0], Kilowatts: byteOrder.Uint32(entry[2:]),
			IsMetered: entry[1]&openFeederIsMetered != 0, IsConfirmed: entry[1]&openFeederIsConfirmed != 0,
		})
	}
	return feeders
}
