package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxTornEntries is the longest append, in entries, that counts as torn if none of its entries is intact. It fits one vote, a recovery state and three decisions.
const maxTornEntries = 12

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
// append leaves each one new or old, and both have a valid checksum or are padding. Zeros are padding only from index paddedCount on.
func scanVoteFile(contents []byte, paddedCount uint32) voteFileScan {
	var scan voteFileScan
	var corruptIndexes []uint32
	index := uint32(0)
	for block := range slices.Chunk(contents, entrySizeBytes) {
		entry, valid := decodeVoteEntry(block, index)
		switch {
		case !valid && string(block) != paddingEntry && (index < paddedCount || !isUnwritten(block)):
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

// scanVoteFiles counts zeros as corruption wherever a synced write has put an entry or paddingEntry.
func scanVoteFiles(contents [2][]byte) [2]voteFileScan {
	scans := [2]voteFileScan{scanVoteFile(contents[0], 0), scanVoteFile(contents[1], 0)}
	for parity, scan := range scans {
		switch other := scans[1-parity]; {
		case len(contents[parity]) > 0 && !bytes.Contains(contents[parity], []byte(paddingEntry)), scan.generation == 0 && other.generation == 0:
			scans[parity].corruptCount, scans[parity].isDamagedBeforeTail = max(scan.corruptCount, 1), true
		case scan.generation > other.generation && scan.hasAppend():
			scans[parity] = scanVoteFile(contents[parity], math.MaxUint32)
		default:
			// An interrupted snapshot can leave zeros in the part by which it extends the file.
			scans[parity] = scanVoteFile(contents[parity], minVoteFileEntries)
		}
	}
	return scans
}

// hasAppend reports whether an append follows the snapshot, which was therefore complete.
func (s *voteFileScan) hasAppend() bool {
	return len(s.entries) > 0 && s.entries[len(s.entries)-1].batchStart > 0
}

// hasCompleteSnapshot reports whether every entry of the snapshot is intact.
func (s *voteFileScan) hasCompleteSnapshot() bool {
	if len(s.entries) == 0 {
		return false
	}
	entryCount := int(s.entries[0].batchEnd)
	return 0 < entryCount && entryCount <= len(s.entries) && int(s.entries[entryCount-1].index) == entryCount-1
}

// ReadVoteFiles returns the contents of the two files of the vote log, and whether either exists.
func ReadVoteFiles(fs FS, directory string) (contents [2][]byte, hasFiles bool, err error) {
	for parity, name := range voteFileNames {
		if contents[parity], err = ReadFile(fs, filepath.Join(directory, name)); err == nil {
			hasFiles = true
		} else if errors.Is(err, syscall.EIO) {
			// An unreadable file counts as a corrupt one.
			hasFiles, contents[parity] = true, []byte{0xff}
		} else if !errors.Is(err, os.ErrNotExist) {
			return contents, false, err
		}
	}
	return contents, hasFiles, nil
}

// readVoteLog writes nothing. What it returns is durable only after rewriteLog.
func readVoteLog(fs FS, directory string) (*voteLog, Recovered, error) {
	contents, hasFiles, err := ReadVoteFiles(fs, directory)
	if err != nil {
		return nil, Recovered{}, err
	}
	log := newVoteLog(fs, directory)
	log.hasFiles = hasFiles
	if !log.hasFiles {
		return log, Recovered{Disk: model.DiskEmpty}, nil
	}
	recovered := log.replayFiles(contents)
	log.isCorrupt = recovered.Disk == model.DiskLost
	return log, recovered, nil
}

func (l *voteLog) replayFiles(contents [2][]byte) Recovered {
	var recovered Recovered
	scans := scanVoteFiles(contents)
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
		if size := len(contents[parity]); size < minVoteFileEntries*entrySizeBytes && (parity == 1 || l.generation != 1 || scans[1].hasAppend()) {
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
	// The previous generation supplies what a torn or corrupt snapshot lacks. Beside a complete one, it would only revive released votes, some of them outdated.
	if !newer.hasCompleteSnapshot() {
		l.replayEntries(older.entries)
	}
	l.replayEntries(newer.entries)
	recovered.Horizon, recovered.Votes, recovered.Seal, recovered.RecoveryState = l.horizon, l.listVotes(), l.seal, l.recoveryState
	return recovered
}

func (l *voteLog) replayEntries(entries []voteEntry) {
	for index := range entries {
		l.horizon = max(l.horizon, entries[index].getHorizon())
		switch entry := &entries[index]; entry.kind {
		case kindSeal:
			l.seal = decodeSeal(entry.payload[:])
		case kindRecoveryState:
			l.recoveryState = decodeRecoveryState(entry.payload[:])
		case kindDecision, kindSyncedSlots:
			l.replayDecisionEntry(entry)
		case kindRefusals:
			for _, vote := range decodeRefusals(*entry) {
				l.votes[vote.Slot] = vote
			}
		default:
			if vote, isComplete := decodeVote(entries[index:]); isComplete {
				l.votes[vote.Slot] = vote
			}
		}
	}
}
