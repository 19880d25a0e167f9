package storage_test

import (
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// The files in testdata/v1 were written by format version 1 and must never be
// regenerated: every later release has to open them.
func TestVersion1DirectoryOpensWhole(t *testing.T) {
	directory := t.TempDir()
	paths, err := filepath.Glob("testdata/v1/*.gz")
	testutil.RequireNoError(t, err)
	for _, path := range paths {
		compressed, err := os.Open(path)
		testutil.RequireNoError(t, err)
		reader, err := gzip.NewReader(compressed)
		testutil.RequireNoError(t, err)
		contents, err := io.ReadAll(reader)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, compressed.Close())
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, strings.TrimSuffix(filepath.Base(path), ".gz")), contents, 0o600))
	}
	store, recovered := openDirectory(t, storage.OSFS{}, directory, shortRetention)
	testutil.RequireEqual(t, "recovered", recovered, storage.Recovered{Horizon: baseSlot + 43, Votes: makeVotes(baseSlot+35, 6)})
	requireRecords(t, store, makeRecords(baseSlot-20, 60))
	oldest, _ := store.GetOldestSlot()
	testutil.RequireEqual(t, "oldest slot", oldest, baseSlot-20)
}
