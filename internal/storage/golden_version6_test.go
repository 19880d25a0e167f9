package storage_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// An acceptor of 55b1d67d wrote testdata/v6. Its feeder at point 0 was open, and that at point 1 inhibited.
// Site 1 held 5,000 kW, site 4 was blocked, and 7,000 kW were ordered.
var version6Identity = storage.Identity{ClusterID: "B4NKTFIDSR5F3FVIRAPAIDSRUT"}

func requireVersion6Contents(t *testing.T, disk *memfs.FS) (writeFailure error) {
	t.Helper()
	files := migration.NewFS(disk, nil)
	store, recovered, err := storage.Open(files, dataDirectory, version6Identity, shortRetention)
	testutil.RequireNoError(t, errors.Join(err, recovered.Corruption))
	checkpoint := store.GetCheckpoint()
	state := shedding.DecodeState(checkpoint.Slot, checkpoint.Value)
	summary := state.GetSummary()
	testutil.RequireEqual(t, "output, order, bound and window", []uint32{
		recovered.LastOutput.Kilowatts, summary.Order.Kilowatts, min(state.GetBound(1).Kilowatts, 5000), uint32(min(state.GetAllocation().Count, 1)),
	}, []uint32{7000, 7000, 5000, 1})
	testutil.RequireEqual(t, "blocks", summary.Blocked, []model.NodeID{4})
	testutil.RequireEqual(t, "open feeders", recovered.OpenFeeders, []model.OpenFeeder{{Kilowatts: 8000, IsMetered: true, Kind: model.StoredOff}})
	inhibits, err := register.ParseFile(files.GetInhibits())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "inhibits of the site and of points 0 and 1", []register.State{
		inhibits.Site.State, inhibits.Feeders[model.GetDefaultFeederID(0, 0)].State,
		inhibits.Feeders[model.GetDefaultFeederID(0, 1)].State,
	}, []register.State{register.Clear, register.Clear, register.Inhibited})
	return recovered.WriteFailure
}

func TestVersion6DirectoryOpensWholeEvenOnAFullDisk(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		disk := loadGoldenDisk(t, "v6")
		original := readAllFiles(t, disk)
		disk.SetFull(isFull)
		testutil.RequireNoError(t, requireVersion6Contents(t, disk))
		disk.LosePower()
		converted := readAllFiles(t, disk)
		maps.DeleteFunc(original, func(name, contents string) bool {
			return converted[name] == contents || strings.HasPrefix(name, "votes")
		})
		testutil.RequireEqual(t, "changed files", slices.Sorted(maps.Keys(original)), []string{"identity"})
		testutil.RequireEqual(t, "versions", []byte{converted["identity"][8], converted["identity"][512+8]},
			[]byte{8, 8})
	}
}

func TestVersion6ConversionSurvivesCrashAtEveryOperation(t *testing.T) {
	original := loadGoldenDisk(t, "v6")
	// The release that wrote it was interrupted in its own conversion.
	testutil.RequireNoError(t, errors.Join(
		original.RenameFile(dataDirectory+"/checkpoint", dataDirectory+"/checkpoint.upgrade"), original.SyncDirectory(dataDirectory)))
	for crashIndex, hasCrashed := 0, true; hasCrashed; crashIndex++ {
		disk := original.Clone()
		failWritesFrom(disk, crashIndex)
		hasCrashed = requireVersion6Contents(t, disk) != nil
		disk.SetHook(nil)
		disk.TearWrites(rand.New(rand.NewPCG(1, uint64(crashIndex))), memfs.SectorSizeBytes)
		testutil.RequireNoError(t, requireVersion6Contents(t, disk))
	}
}
