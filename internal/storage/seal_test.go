package storage_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestLastSealSurvivesPowerLossAndCompaction(t *testing.T) {
	disk, store := createStore(t)
	seal := model.Seal{Term: 3, Promised: 1<<63 + 2, Successor: model.Successor{Epoch: 9, Hash: 1<<63 + 5, StartSlot: baseSlot + 40}}
	for _, seal.Accepted = range []model.Ballot{0, 1<<63 + 1} {
		store.BufferSeal(seal)
		testutil.RequireNoError(t, store.AppendVotes(baseSlot, nil))
	}
	disk.LosePower()
	store, recovered := openStore(t, disk)
	testutil.RequireEqual(t, "recovered", recovered, storage.Recovered{Horizon: baseSlot, Seal: seal})
	store.BufferSeal(model.Seal{})
	forceCompaction(t, store)
	disk.LosePower()
	_, recovered = openStore(t, disk)
	testutil.RequireEqual(t, "seal", recovered.Seal, seal)
}
