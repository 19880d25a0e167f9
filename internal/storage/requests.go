package storage

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Generation g is in requestFileNames[g%2].
var requestFileNames = [2]string{"requests-0", "requests-1"}

const (
	requestHeaderSizeBytes       = 12
	requestRecordHeaderSizeBytes = 4
	// These bits in the length of a record hold IsIntact and IsMigrated.
	requestIntactBit, requestMigratedBit = 1 << 15, 1 << 14
	// unflaggedRequestsVersion is the format version whose table has no such bits. Earlier ones have no table.
	unflaggedRequestsVersion = 3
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
	records    map[model.NodeID]model.RequestRecord
	// hasDurableName is set for a file whose directory entry this process has synced.
	hasDurableName [2]bool
	isClosed       bool
}

// encodeRequestTable returns the start of a file. The rest of the file is padding, or left from a longer table.
//
//	table: 0 generation (8) | 8 size of the table (4) | 12 records | checksum (4)
//	record: 0 site (2) | 2 length of encoded, requestIntactBit and requestMigratedBit (2) | 4 encoded
func encodeRequestTable(generation uint64, records []model.RequestRecord) []byte {
	block := make([]byte, requestHeaderSizeBytes)
	for _, record := range records {
		length := uint16(len(record.Encoded))
		if record.IsIntact {
			length |= requestIntactBit
		}
		if record.IsMigrated {
			length |= requestMigratedBit
		}
		block = append(byteOrder.AppendUint16(byteOrder.AppendUint16(block, uint16(record.Site)), length), record.Encoded...)
	}
	block = append(block, zeroBytes[:checksumSizeBytes]...)
	byteOrder.PutUint64(block, generation)
	byteOrder.PutUint32(block[8:], uint32(len(block)))
	putChecksum(block, 0)
	return block
}

// decodeRequestTable returns generation 0 for a file that is torn or corrupt.
func decodeRequestTable(contents []byte) (generation uint64, records map[model.NodeID]model.RequestRecord) {
	if len(contents) < requestHeaderSizeBytes {
		return 0, nil
	}
	size := int64(byteOrder.Uint32(contents[8:]))
	if size < requestHeaderSizeBytes+checksumSizeBytes || size > int64(len(contents)) || !verifyChecksum(contents[:size], 0) {
		return 0, nil
	}
	records = map[model.NodeID]model.RequestRecord{}
	for rest := contents[requestHeaderSizeBytes : size-checksumSizeBytes]; len(rest) >= requestRecordHeaderSizeBytes; {
		site, length := model.NodeID(byteOrder.Uint16(rest)), byteOrder.Uint16(rest[2:])
		end := requestRecordHeaderSizeBytes + int(length&^(requestIntactBit|requestMigratedBit))
		if end > len(rest) {
			return 0, nil
		}
		records[site] = model.RequestRecord{Site: site, Encoded: string(rest[requestRecordHeaderSizeBytes:end]), IsIntact: length&requestIntactBit != 0, IsMigrated: length&requestMigratedBit != 0}
		rest = rest[end:]
	}
	return byteOrder.Uint64(contents), records
}

// readRequestTable passes over a file that is corrupt, or cannot be read, because the replica group holds the
// same records. That file can have been the newer one, so no record is intact then. Nor is any if a file cannot be synced.
func readRequestTable(fs FS, directory string) (table *requestTable, isComplete bool) {
	table = &requestTable{fs: fs, directory: directory, records: map[model.NodeID]model.RequestRecord{}}
	hasUnwrittenFile, hasLostFile := false, false
	for _, name := range requestFileNames {
		path := filepath.Join(directory, name)
		contents, err := readFile(fs, path)
		switch generation, records := decodeRequestTable(contents); {
		case errors.Is(err, os.ErrNotExist), err == nil && len(contents) == 0:
			hasUnwrittenFile = true
		case err != nil, generation == 0:
			hasLostFile = true
		default:
			// A killed process can have left the file unsynced. The engine takes intact records for durable, and the next save overwrites the other file.
			hasLostFile = syncFile(fs, path) != nil || hasLostFile
			if generation > table.generation {
				table.generation, table.records = generation, records
			}
		}
	}
	isComplete = !hasLostFile && (!hasUnwrittenFile || table.generation <= 1)
	for _, record := range table.records {
		record.IsIntact, record.IsMigrated = record.IsIntact && isComplete, record.IsMigrated && isComplete
		table.putRecord(record)
	}
	return table, isComplete
}

// openRequestTable must precede scheduleMigration.
func (d *dataDirectory) openRequestTable() *requestTable {
	table, isComplete := readRequestTable(d.fs, d.path)
	if d.header.version <= unflaggedRequestsVersion && isComplete {
		// A format without a table has acknowledged no record, so it has lost none. Its holds are in the output state.
		hasTable := d.header.version == unflaggedRequestsVersion
		table.putRecord(model.RequestRecord{Site: model.MigrationMarkerSite, IsIntact: !hasTable || d.hasRunSinceZeroOutput(), IsMigrated: hasTable})
		table.generation++
		d.scheduleWrite(requestFileNames[table.generation%2], padForOverwrites(encodeRequestTable(table.generation, table.listRecords())))
	}
	return table
}

// prepareOverwrites makes both files writable on a full disk, if an earlier release or a migration has not. It changes
// no record. After a failure, the next save still works while there is free space.
func (t *requestTable) prepareOverwrites() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.generation == 1 {
		_ = t.writeGeneration()
	}
	// Btrfs cannot disable copy-on-write for a file that has data.
	for parity, name := range requestFileNames {
		if path := filepath.Join(t.directory, name); t.fs.IsCopyOnWrite(path) && !t.fs.IsCopyOnWrite(t.directory) {
			if contents, err := readFile(t.fs, path); err == nil && len(contents) > 0 {
				// If the sync after the rename fails, a crash can restore the previous file.
				t.hasDurableName[parity] = false
				_ = replaceFile(t.fs, path, padForOverwrites(contents))
			}
		}
	}
}

// hasRunSinceZeroOutput reports whether the last process has recorded a valid output of 0 kW, and has not crashed
// while load was shed. Otherwise the directory can lack a hold that still keeps load shed, because it is old or had not synced it.
func (d *dataDirectory) hasRunSinceZeroOutput() bool {
	hasZeroOutput, hasCrashedInShed := false, false
	for _, file := range d.listJournalFiles() {
		contents, err := readFile(d.fs, filepath.Join(d.path, file.getName()))
		if err != nil {
			hasZeroOutput = false
			continue
		}
		entries := entryTable(contents)
		for index := range entries.countEntries() {
			entry := entries.getEntry(index)
			hasZeroOutput = hasZeroOutput && entry.state != 0 && !entry.isStart || entry.output.Valid && entry.output.Kilowatts == 0
			hasCrashedInShed = entry.state != model.RunStateStopped && entry.output.Kilowatts > 0
		}
	}
	return hasZeroOutput && !hasCrashedInShed
}

// putRecord requires mutex, or exclusive access.
func (t *requestTable) putRecord(record model.RequestRecord) {
	if t.records[record.Site] = record; record == (model.RequestRecord{Site: record.Site}) {
		delete(t.records, record.Site)
	}
}

// listRecords returns the records in ascending order of their sites. It requires mutex, or exclusive access.
func (t *requestTable) listRecords() (records []model.RequestRecord) {
	for _, site := range slices.Sorted(maps.Keys(t.records)) {
		records = append(records, t.records[site])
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
	err = errors.Join(writeAndSync(file, padForOverwrites(encodeRequestTable(t.generation+1, t.listRecords())), 0), file.Close())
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

// SaveRequests durably and atomically replaces the records of their sites. It
// starts after a running AppendVotes, and delays no later one. The records of a failed call are stored by the next call.
func (s *Store) SaveRequests(records []model.RequestRecord) error {
	s.votes.waitForAppend()
	table := s.requests
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, record := range records {
		if len(record.Encoded) >= requestMigratedBit {
			return fmt.Errorf("request record of site=%d has %d bytes, expected less than %d", record.Site, len(record.Encoded), requestMigratedBit)
		}
		table.putRecord(record)
	}
	if !s.isWritable.Load() {
		return s.prepareFailure
	}
	if err := table.writeGeneration(); err != nil {
		return fmt.Errorf("write request records in %s: %w", table.directory, err)
	}
	if table.generation == 1 {
		// This creates the second file while there is space. The records are durable without it.
		_ = table.writeGeneration()
	}
	return nil
}
