package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxTornEntries is the longest append, in entries, that counts as torn if none of its entries is intact. It fits one vote.
const maxTornEntries = 8

// voteFileScan is the newest generation in one file.
type voteFileScan struct {
	generation uint32
	entries    []voteEntry
	// corruptCount counts the entries that fail their checksum, or that are
	// absent although a later append proves that they were synced.
	corruptCount int
	// isTorn reports that the last append lacks entries, whose indexes hold older contents.
	isTorn bool
	// isDamagedBeforeTail reports corruption that no write which tore inside a sector explains.
	isDamagedBeforeTail bool
}

// scanVoteFile relies on entries being written atomically: an interrupted
// append leaves each one new or old, and both have a valid checksum or are zeros.
func scanVoteFile(contents []byte) voteFileScan {
	var scan voteFileScan
	var corruptIndexes []uint32
	index := uint32(0)
	for block := range slices.Chunk(contents, entrySizeBytes) {
		entry, valid := decodeVoteEntry(block, index)
		switch {
		case !valid && !isUnwritten(block):
			corruptIndexes = append(corruptIndexes, index)
		case valid && entry.generation > scan.generation:
			scan.generation, scan.entries = entry.generation, append(scan.entries[:0], entry)
		case valid && entry.generation == scan.generation:
			scan.entries = append(scan.entries, entry)
		}
		index++
	}
	scan.corruptCount = len(corruptIndexes)
	if len(scan.entries) == 0 {
		scan.isDamagedBeforeTail = scan.corruptCount > 0
		return scan
	}
	last := scan.entries[len(scan.entries)-1]
	earlierCount := slices.IndexFunc(scan.entries, func(entry voteEntry) bool { return entry.batchStart == last.batchStart })
	corruptBeforeStart, _ := slices.BinarySearch(corruptIndexes, last.batchStart)
	corruptBeforeEnd, _ := slices.BinarySearch(corruptIndexes, last.batchEnd)
	scan.corruptCount += max(int(last.batchStart)-earlierCount-corruptBeforeStart, 0)
	corruptBeforeTailEnd, _ := slices.BinarySearch(corruptIndexes, last.batchEnd+maxTornEntries)
	scan.isDamagedBeforeTail = scan.corruptCount > corruptBeforeTailEnd-corruptBeforeStart
	scan.isTorn = uint32(len(scan.entries)-earlierCount+corruptBeforeEnd-corruptBeforeStart) < last.batchEnd-last.batchStart
	return scan
}

// readVoteLog writes nothing. What it returns is durable only after rewriteLog.
func readVoteLog(fs FS, directory string) (*voteLog, Recovered, error) {
	log := &voteLog{fs: fs, directory: directory, votes: map[model.Slot]model.Vote{}}
	var contents [2][]byte
	for parity := range contents {
		var err error
		if contents[parity], err = readFile(fs, log.getPath(uint32(parity))); err == nil {
			log.hasFiles = true
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, Recovered{}, err
		}
	}
	if !log.hasFiles {
		return log, Recovered{Disk: model.DiskEmpty}, nil
	}
	recovered := log.replayFiles(contents)
	log.isCorrupt = recovered.Disk == model.DiskLost
	return log, recovered, nil
}

func (l *voteLog) replayFiles(contents [2][]byte) Recovered {
	var recovered Recovered
	scans := [2]voteFileScan{scanVoteFile(contents[0]), scanVoteFile(contents[1])}
	l.generation = max(scans[0].generation, scans[1].generation)
	for parity, scan := range scans {
		path := l.getPath(uint32(parity))
		if scan.corruptCount > 0 {
			recovered.Corruption = errors.Join(recovered.Corruption, fmt.Errorf("vote log %s: corrupt entries=%d", path, scan.corruptCount))
		}
		// One power cut can tear the last append of every acceptor. Such a log is at worst an old one.
		if scan.isDamagedBeforeTail {
			recovered.Disk = model.DiskLost
		}
		// Generation 1 creates votes-1 first, so a crash can leave it without votes-0.
		if size := len(contents[parity]); size < minVoteFileEntries*entrySizeBytes && (parity == 1 || l.generation != 1) {
			recovered.Disk = model.DiskLost
			recovered.Corruption = errors.Join(recovered.Corruption,
				fmt.Errorf("vote log %s: size=%d bytes, expected at least %d", path, size, minVoteFileEntries*entrySizeBytes))
		}
	}
	older, newer := scans[0], scans[1]
	if older.generation > newer.generation {
		older, newer = newer, older
	}
	recovered.TornTail = newer.isTorn
	// The previous generation supplies what a torn or corrupt snapshot lacks.
	if newer.isTorn || newer.corruptCount > 0 {
		l.replayEntries(older.entries)
	}
	l.replayEntries(newer.entries)
	recovered.Horizon, recovered.Votes, recovered.Seal = l.horizon, l.listVotes(), l.seal
	return recovered
}

func (l *voteLog) replayEntries(entries []voteEntry) {
	for index := range entries {
		l.horizon = max(l.horizon, entries[index].getHorizon())
		if vote, isComplete := decodeVote(entries[index:]); isComplete {
			l.votes[vote.Slot] = vote
		} else if entries[index].kind == kindSeal {
			l.seal = decodeSeal(entries[index].payload[:])
		}
	}
}
