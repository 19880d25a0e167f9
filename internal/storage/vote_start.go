package storage

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
)

// startLog is rewriteLog for Open. On a full disk it continues in the existing files, if they were neither torn nor corrupt.
func (l *voteLog) startLog(isIntact bool) error {
	if err := l.rewriteLog(); isIntact && errors.Is(err, syscall.ENOSPC) {
		if err := l.reuseFiles(); err == nil || errors.Is(err, errSnapshotTooLarge) {
			l.failure = err
		}
	}
	return l.failure
}

// reuseFiles starts a generation in preallocated space.
func (l *voteLog) reuseFiles() error {
	if err := l.closeFiles(); err != nil {
		return err
	}
	for parity := range l.files {
		if err := l.openFile(uint32(parity)); err != nil {
			return err
		}
		file := l.files[parity]
		contents, err := readContents(file)
		if err != nil {
			return err
		}
		if !bytes.HasSuffix(contents, []byte(paddingEntry)) {
			return fmt.Errorf("%s does not end with padding", voteFileNames[parity])
		}
		// The last sync of the previous process can have failed, or never begun, and the compaction overwrites the older generation.
		if err := writeAndSync(file, contents, 0); err != nil {
			return err
		}
		l.capacities[parity] = len(contents) / entrySizeBytes
	}
	return l.compactLog()
}
