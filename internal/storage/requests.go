package storage

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
)

// Generation g is in requestFileNames[g%2].
var requestFileNames = [2]string{"requests-0", "requests-1"}

const (
	requestHeaderSizeBytes       = 12
	requestRecordHeaderSizeBytes = 4
)

// requestTable holds the newest request record of each site. Each save overwrites the older of two
// files with the whole table, so it costs one write and one sync, and a torn write leaves the previous table.
type requestTable struct {
	fs        FS
	directory string

	// mutex is held across syncs, and guards the fields below.
	mutex sync.Mutex
	// generation is that of the newest durable table.
	generation uint64
	encoded    map[model.NodeID]string
	// hasDurableName is set for a file whose directory entry this process has synced.
	hasDurableName [2]bool
	isClosed       bool
}

// encodeRequestTable returns the start of a file. The rest of the file is left from a longer table.
//
//	table: 0 generation (8) | 8 size of the table (4) | 12 records | checksum (4)
//	record: 0 site (2) | 2 length of encoded (2) | 4 encoded
func encodeRequestTable(generation uint64, records []model.RequestRecord) []byte {
	block := make([]byte, requestHeaderSizeBytes)
	for _, record := range records {
		block = append(byteOrder.AppendUint16(byteOrder.AppendUint16(block, uint16(record.Site)), uint16(len(record.Encoded))), record.Encoded...)
	}
	block = append(block, zeroBytes[:checksumSizeBytes]...)
	byteOrder.PutUint64(block, generation)
	byteOrder.PutUint32(block[8:], uint32(len(block)))
	putChecksum(block, 0)
	return block
}

// decodeRequestTable returns generation 0 for a file that is torn or corrupt.
func decodeRequestTable(contents []byte) (generation uint64, encoded map[model.NodeID]string) {
	if len(contents) < requestHeaderSizeBytes {
		return 0, nil
	}
	size := int64(byteOrder.Uint32(contents[8:]))
	if size < requestHeaderSizeBytes+checksumSizeBytes || size > int64(len(contents)) || !verifyChecksum(contents[:size], 0) {
		return 0, nil
	}
	encoded = map[model.NodeID]string{}
	for rest := contents[requestHeaderSizeBytes : size-checksumSizeBytes]; len(rest) >= requestRecordHeaderSizeBytes; {
		end := requestRecordHeaderSizeBytes + int(byteOrder.Uint16(rest[2:]))
		if end > len(rest) {
			return 0, nil
		}
		encoded[model.NodeID(byteOrder.Uint16(rest))] = string(rest[requestRecordHeaderSizeBytes:end])
		rest = rest[end:]
	}
	return byteOrder.Uint64(contents), encoded
}

// readRequestTable passes over a file that cannot be read or synced, because the replica group holds the same records.
func readRequestTable(fs FS, directory string) *requestTable {
	table := &requestTable{fs: fs, directory: directory, encoded: map[model.NodeID]string{}}
	for _, name := range requestFileNames {
		path := filepath.Join(directory, name)
		contents, err := readFile(fs, path)
		// A killed process can have left the file unsynced. The engine takes its records for durable, and the next save overwrites the other file.
		if generation, encoded := decodeRequestTable(contents); err == nil && generation > table.generation && syncFile(fs, path) == nil {
			table.generation, table.encoded = generation, encoded
		}
	}
	return table
}

// listRecords returns the records in ascending order of their sites. It requires mutex, or exclusive access.
func (t *requestTable) listRecords() (records []model.RequestRecord) {
	for _, site := range slices.Sorted(maps.Keys(t.encoded)) {
		records = append(records, model.RequestRecord{Site: site, Encoded: t.encoded[site]})
	}
	return records
}

// writeGeneration requires mutex. After a failure, the next call writes the same file again.
func (t *requestTable) writeGeneration() error {
	if t.isClosed {
		return os.ErrClosed
	}
	parity := (t.generation + 1) % 2
	file, err := t.fs.OpenFile(filepath.Join(t.directory, requestFileNames[parity]), true)
	if err != nil {
		return err
	}
	err = errors.Join(writeAndSync(file, encodeRequestTable(t.generation+1, t.listRecords()), 0), file.Close())
	if err == nil && !t.hasDurableName[parity] {
		err = t.fs.SyncDirectory(t.directory)
	}
	if err == nil {
		t.generation, t.hasDurableName[parity] = t.generation+1, true
	}
	return err
}

func (t *requestTable) closeTable() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
}

// SaveRequests durably and atomically replaces the records of their sites. An empty record deletes that of its
// site. It starts after a running AppendVotes, and delays no later one. The records of a failed call are stored by the next call.
func (s *Store) SaveRequests(records []model.RequestRecord) error {
	s.votes.waitForAppend()
	table := s.requests
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, record := range records {
		if len(record.Encoded) > math.MaxUint16 {
			return fmt.Errorf("request record of site=%d has %d bytes, expected at most %d", record.Site, len(record.Encoded), math.MaxUint16)
		}
		if table.encoded[record.Site] = record.Encoded; record.Encoded == "" {
			delete(table.encoded, record.Site)
		}
	}
	if !s.isWritable.Load() {
		return s.prepareFailure
	}
	if err := table.writeGeneration(); err != nil {
		return fmt.Errorf("write request records in %s: %w", table.directory, err)
	}
	return nil
}

// rewindRequests moves the requests from after the first slot to that slot, because no release would end them before their time.
func (d *dataDirectory) rewindRequests(report *RewindReport) error {
	table := readRequestTable(d.fs, d.path)
	if len(table.encoded) == 0 {
		return nil
	}
	for site, encoded := range table.encoded {
		if record, ok := shedding.ParseRecord(site, encoded); ok {
			table.encoded[site] = record.Rewind(report.FirstSlot).Encode()
		}
	}
	return table.writeGeneration()
}
