package migration

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// sampleEntries has the sites 3 and 4. Site 3 has been rewound, and holds 50 kW in the slots 10 to 17, and 60 kW for ever.
const sampleEntries = "\x03\x00\x13\x80" + "\x80\x80\x80\x80\x80\x80\x01\x05\x02" + "\x01\x01\x32\x0a\x08" + "\x01\x02\x3c\x0a\x00" +
	"\x04\x00\x00\x80"

func encodeRequestFile(entries string) []byte {
	size := requestHeaderSizeBytes + len(entries) + requestChecksumSizeBytes
	table := append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, 1), uint32(size)), entries...)
	return binary.LittleEndian.AppendUint32(table, crc32.Checksum(table, crc32.MakeTable(crc32.Castagnoli)))
}

func TestRequestFileHasTheLastSlotOfEachHold(t *testing.T) {
	_, holds := decodeRequestFile(encodeRequestFile(sampleEntries))
	testutil.RequireEqual(t, "holds", holds,
		[]shedding.Request{{Site: 3, Kilowatts: 50, Last: 17}, {Site: 3, Kilowatts: 60, Last: shedding.Forever}})
	generation, _ := decodeRequestFile(encodeRequestFile(sampleEntries[:20]))
	testutil.RequireEqual(t, "generation of a truncated record", generation, 0)
}

func FuzzDecodeRequestFile(f *testing.F) {
	f.Add(sampleEntries)
	f.Fuzz(func(t *testing.T, entries string) {
		for _, contents := range [][]byte{[]byte(entries), encodeRequestFile(entries)} {
			if generation, holds := decodeRequestFile(contents); generation == 0 && holds != nil {
				t.Fatalf("holds=%v of a corrupt file, expected none", holds)
			}
		}
	})
}
