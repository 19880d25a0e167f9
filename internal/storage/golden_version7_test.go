package storage_test

import (
	"errors"
	"testing"

	"github.com/mistral-grid/gridpact/internal/migration"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/register"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// An acceptor of f25f110d wrote testdata/v7. Of its three feeders, that at point 0 was open for an order of 7,000 kW,
// and that at point 1 inhibited.
var version7Identity = storage.Identity{ClusterID: "SIPMDJPTXL3SSAW3E2AQNTX43R"}

func TestVersion7InhibitsAreConvertedUntilTheEngineHasStoredThem(t *testing.T) {
	disk := loadGoldenDisk(t, "v7")
	// The directory has epoch 1, and Epoch precedes that, so the Clear states hold in no later epoch.
	expected := register.File{Epoch: 0, Feeders: map[model.FeederID]register.Entry{
		model.GetDefaultFeederID(0, 0): {}, model.GetDefaultFeederID(0, 1): {State: register.Inhibited, Slot: 1},
		model.GetDefaultFeederID(0, 2): {},
	}}
	for _, start := range []string{"first", "second", "third"} {
		files := migration.NewFS(disk, nil)
		store, recovered, err := storage.Open(files, dataDirectory, version7Identity, shortRetention)
		testutil.RequireNoError(t, errors.Join(err, recovered.Corruption, recovered.WriteFailure))
		testutil.RequireEqual(t, "output kW", recovered.LastOutput.Kilowatts, 7000)
		testutil.RequireEqual(t, "open feeders", recovered.OpenFeeders,
			[]model.OpenFeeder{{Kilowatts: 8000, IsMetered: true, Kind: model.StoredOff}})
		inhibits := files.GetInhibits()
		switch start {
		case "second":
			testutil.RequireNoError(t, store.SaveFile(model.FileInhibits, inhibits))
		case "third":
			testutil.RequireEqual(t, "converted inhibits", inhibits, nil)
			inhibits, err = store.LoadFile(model.FileInhibits)
		}
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "inhibits at the "+start+" start", inhibits, expected.Encode())
		disk.LosePower()
	}
}
