package storage_test

import (
	"path/filepath"
	"testing"

	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func readStoredHolds(t *testing.T, disk *memfs.FS) shedding.StoredHolds {
	t.Helper()
	files := migration.NewFS(disk, nil)
	store, _, err := storage.Open(files, dataDirectory, version5Identity, shortRetention)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, store.Close())
	return files.GetStoredHolds()
}

func TestOnlyTheConvertingProcessKnowsTheStoredHolds(t *testing.T) {
	disk, kilowattsBySite := loadGoldenDisk(t, "v5"), map[model.NodeID]uint32{}
	stored := readStoredHolds(t, disk)
	for _, hold := range stored.Requests {
		if hold.Last > 7197936560 && hold.Kilowatts > 0 {
			kilowattsBySite[hold.Site] = hold.Kilowatts
		}
	}
	testutil.RequireEqual(t, "standing holds", kilowattsBySite, map[model.NodeID]uint32{1: 20_000, 2: 30_000})
	testutil.RequireEqual(t, "IsComplete at the first start", stored.IsComplete, true)
	testutil.RequireEqual(t, "IsComplete at the second start", readStoredHolds(t, disk).IsComplete, false)
}

func TestLostRequestFileMakesTheStoredHoldsIncomplete(t *testing.T) {
	for _, name := range []string{"requests-0", "requests-1"} {
		corrupt, missing := loadGoldenDisk(t, "v5"), loadGoldenDisk(t, "v5")
		editFile(t, corrupt, name, 12, 1, func(block []byte) { block[0]++ })
		testutil.RequireEqual(t, "IsComplete with a corrupt "+name, readStoredHolds(t, corrupt).IsComplete, false)
		testutil.RequireNoError(t, missing.RemoveFile(filepath.Join(dataDirectory, name)))
		testutil.RequireEqual(t, "IsComplete without "+name, readStoredHolds(t, missing).IsComplete, false)
	}
}
