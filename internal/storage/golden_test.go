package storage_test

import (
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/storage"
)

// The files in testdata/v1 were written by format version 1 and must never be
// regenerated: every later release has to open them.
func TestVersion1DirectoryOpensWhole(t *testing.T) {
	directory := t.TempDir()
	paths, err := filepath.Glob("testdata/v1/*.gz")
	requireSuccess(t, err)
	for _, path := range paths {
		compressed, err := os.Open(path)
		requireSuccess(t, err)
		reader, err := gzip.NewReader(compressed)
		requireSuccess(t, err)
		contents, err := io.ReadAll(reader)
		requireSuccess(t, err)
		requireSuccess(t, compressed.Close())
		requireSuccess(t, os.WriteFile(filepath.Join(directory, strings.TrimSuffix(filepath.Base(path), ".gz")), contents, 0o600))
	}
	store, recovered := openDirectory(t, storage.OSFS{}, directory, shortRetention)
	requireEqual(t, "recovered", recovered, storage.Recovered{Horizon: baseSlot + 43, Votes: makeVotes(baseSlot+35, 6)})
	requireRecords(t, store, makeRecords(baseSlot-20, 60))
	oldest, _ := store.GetOldestSlot()
	requireEqual(t, "oldest slot", oldest, baseSlot-20)
}
