package storage

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOpenFeedersOfFormat7KeepTheirMeaning(t *testing.T) {
	payload := bytes.Repeat([]byte{unusedPoint}, model.MaxFeedersPerSite*format7OpenFeederSizeBytes)
	var expected []model.OpenFeeder
	for point, test := range []struct {
		flags  byte
		feeder model.OpenFeeder
	}{
		{0x00, model.OpenFeeder{Kind: model.StoredCommanded, Kilowatts: 8000}},
		{0x03, model.OpenFeeder{Kind: model.StoredOff, Kilowatts: 7400, IsMetered: true}},
		{0x25, model.OpenFeeder{Kind: model.StoredLeftOpen, Kilowatts: 7400, IsMetered: true}},
		{0x22, model.OpenFeeder{Kind: model.StoredLeftOpen, Kilowatts: 8000}},
		{0x08, model.OpenFeeder{Kind: model.StoredUnknown}},
		{0x10, model.OpenFeeder{Kind: model.StoredIdle}},
		{0x18, model.OpenFeeder{Kind: model.StoredUnknown}},
	} {
		entry := payload[point*format7OpenFeederSizeBytes:]
		entry[0], entry[1], test.feeder.Point = byte(point), test.flags, uint8(point)
		byteOrder.PutUint32(entry[2:], test.feeder.Kilowatts)
		expected = append(expected, test.feeder)
	}
	directory := dataDirectory{fs: OSFS{}, path: t.TempDir()}
	contents := repeatForOverwrites(encodeCheckedFile(openFeedersFileName, payload))
	testutil.RequireNoError(t, ReplaceFile(directory.fs, filepath.Join(directory.path, openFeedersFileName), contents))
	testutil.RequireEqual(t, "open feeders", directory.readOpenFeeders(), expected)
}
