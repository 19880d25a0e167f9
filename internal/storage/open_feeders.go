package storage

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// openFeedersFileName holds one entry for each model.OpenFeeder. Entries of unusedPoint give it a constant size,
// so that a full disk can overwrite it.
//
//	0 point (1) | 1 kind (1) | 2 is metered (1) | 3 kW (4) | 7 order's start slot (8)
//
// Formats 6 and 7 have up to model.MaxFeedersPerSite shorter entries, so the file's size identifies them.
//
//	0 point (1) | 1 flags (1) | 2 kW (4)
const (
	openFeedersFileName        = "open-feeders"
	openFeederSizeBytes        = 15
	openFeedersSizeBytes       = model.MaxFeedersPerSite * openFeederSizeBytes
	format7OpenFeederSizeBytes = 6
	unusedPoint                = 0xff
)

// The flags of formats 6 and 7.
const (
	format7IsMetered = 1 << iota
	format7IsConfirmed
	format7IsLeftOpen
	format7HasLostCommand
	format7IsIdle
	format7FollowsRelease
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
	payload := bytes.Repeat([]byte{unusedPoint}, openFeedersSizeBytes)
	for index, feeder := range *feeders {
		entry := payload[index*openFeederSizeBytes:]
		entry[0], entry[1], entry[2] = feeder.Point, byte(feeder.Kind), encodeBool(feeder.IsMetered)
		byteOrder.PutUint32(entry[3:], feeder.Kilowatts)
		byteOrder.PutUint64(entry[7:], uint64(feeder.OrderSlot))
	}
	path, contents := filepath.Join(s.directory.path, openFeedersFileName), repeatForOverwrites(encodeCheckedFile(openFeedersFileName, payload))
	if err := replaceOrOverwrite(s.directory.fs, path, contents, len(contents)/2); err != nil {
		return fmt.Errorf("write %s: %w", openFeedersFileName, err)
	}
	s.bufferedOpenFeeders.CompareAndSwap(feeders, nil)
	return nil
}

// readOpenFeeders gives each point model.StoredUnknown if the file is unreadable.
func (d *dataDirectory) readOpenFeeders() (feeders []model.OpenFeeder) {
	payload, err := d.readCheckedFile(openFeedersFileName)
	if err != nil {
		d.reportUnreadableFile(openFeedersFileName)
		for point := range uint8(model.MaxFeedersPerSite) {
			feeders = append(feeders, model.OpenFeeder{Point: point, Kind: model.StoredUnknown})
		}
	}
	entrySize, decodeEntry := openFeederSizeBytes, decodeOpenFeeder
	if len(payload) != openFeedersSizeBytes {
		entrySize, decodeEntry = format7OpenFeederSizeBytes, decodeFormat7OpenFeeder
	}
	for entry := range slices.Chunk(payload[:len(payload)-len(payload)%entrySize], entrySize) {
		if entry[0] != unusedPoint {
			feeders = append(feeders, decodeEntry(entry))
		}
	}
	return feeders
}

func decodeOpenFeeder(entry []byte) model.OpenFeeder {
	return model.OpenFeeder{
		Point: entry[0], Kind: model.StoredKind(entry[1]), IsMetered: entry[2] != 0,
		Kilowatts: byteOrder.Uint32(entry[3:]), OrderSlot: model.Slot(byteOrder.Uint64(entry[7:])),
	}
}

// decodeFormat7OpenFeeder leaves OrderSlot 0, which is also the start slot of an order that those releases have decided.
func decodeFormat7OpenFeeder(entry []byte) model.OpenFeeder {
	flags := entry[1]
	feeder := model.OpenFeeder{Point: entry[0], Kilowatts: byteOrder.Uint32(entry[2:]), IsMetered: flags&format7IsMetered != 0}
	switch {
	case flags&format7HasLostCommand != 0:
		feeder.Kind = model.StoredUnknown
	case flags&format7IsIdle != 0:
		feeder.Kind = model.StoredIdle
	case flags&(format7IsLeftOpen|format7FollowsRelease) != 0:
		feeder.Kind = model.StoredLeftOpen
	case flags&format7IsConfirmed != 0:
		feeder.Kind = model.StoredOff
	}
	return feeder
}
