package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/mistral-grid/gridpact/internal/record"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestTruncationOfFetchedSlotsIsReported(t *testing.T) {
	path := writeSiteDirectory(t, 4, true)
	testutil.RequireNoError(t, os.Truncate(filepath.Join(path, fmt.Sprint("history-", recordStart)), 64))
	directory, err := record.OpenDirectory(path, nil)
	testutil.RequireNoError(t, err)
	defer directory.Close()
	_, err = directory.GetHistory(t.Context(), int64(recordStart), int64(recordStart)+39)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "loss is reported", directory.CheckCorruption() != nil, true)
}
