package migration

import (
	"encoding/binary"
	"errors"
	"math"
	"os"
	"path/filepath"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// Formats 3 to 5 stored the requests of a site and of those that it replicated. Each write replaced the older of two
// files. Numbers of a fixed size in bytes are little-endian, and the others are the fields of fields.go:
//
//	file     generation (8), size of the table (4), entry..., checksum (4), padding
//	entry    site (2), length of the record and two flags above it (2), record
//	record   empty, or version and flags, [rewound slots], [rewind slot], [count, request..., [tag extension...]]
//	request  tag (2), kW, first slot, lifetime from the first slot
var requestFileNames = []string{"requests-0", "requests-1"}

const (
	requestHeaderSizeBytes, requestChecksumSizeBytes = 12, 4
	recordLengthMask                                 = 1<<14 - 1
	recordIsRewound, recordHasRewindSlot             = 1 << 42, 1 << 43
)

// readStoredHolds returns the holds in the newer request file of directory.
func readStoredHolds(fs storage.FS, directory string) shedding.StoredHolds {
	stored, newestGeneration, hasUnwrittenFile := shedding.StoredHolds{IsComplete: true}, uint64(0), false
	for _, name := range requestFileNames {
		contents, err := storage.ReadFile(fs, filepath.Join(directory, name))
		switch generation, holds := decodeRequestFile(contents); {
		case errors.Is(err, os.ErrNotExist), err == nil && len(contents) == 0:
			hasUnwrittenFile = true
		case err != nil, generation == 0:
			stored.IsComplete = false
		case generation > newestGeneration:
			newestGeneration, stored.Requests = generation, holds
		}
	}
	// Both files exist from generation 2 on.
	stored.IsComplete = stored.IsComplete && (!hasUnwrittenFile || newestGeneration <= 1)
	return stored
}

// decodeRequestFile returns generation 0 if contents is torn or corrupt.
func decodeRequestFile(contents []byte) (generation uint64, holds []shedding.Request) {
	if len(contents) < requestHeaderSizeBytes {
		return 0, nil
	}
	size := int64(binary.LittleEndian.Uint32(contents[8:]))
	end := size - requestChecksumSizeBytes
	if end < requestHeaderSizeBytes || size > int64(len(contents)) || !storage.HasValidChecksum(contents[:size]) {
		return 0, nil
	}
	for entries := (fieldReader{buffer: contents[requestHeaderSizeBytes:end]}); len(entries.buffer) > 0; {
		site := model.NodeID(binary.LittleEndian.Uint16(entries.readBytes(2)))
		length := int(binary.LittleEndian.Uint16(entries.readBytes(2)) & recordLengthMask)
		record := fieldReader{buffer: entries.readBytes(length)}
		if holds = append(holds, record.readRequestRecord(site)...); entries.hasFailed || record.hasFailed {
			return 0, nil
		}
	}
	return binary.LittleEndian.Uint64(contents), holds
}

// readRequestRecord ignores a pending rewind, which would only make the holds expire earlier.
func (r *fieldReader) readRequestRecord(site model.NodeID) (holds []shedding.Request) {
	if len(r.buffer) == 0 {
		return nil
	}
	r.flags = r.readVarint(math.MaxUint64)
	r.skipSection(recordIsRewound, 1)
	if r.skipSection(recordHasRewindSlot, 1); len(r.buffer) == 0 {
		return nil
	}
	for range r.readCount() {
		r.readBytes(2)
		kilowatts := r.readKilowatts()
		r.slot = model.Slot(r.readVarint(recordIsRewound - 1))
		holds = append(holds, shedding.Request{Site: site, Kilowatts: kilowatts, Last: r.readLifetime()})
	}
	return holds
}
