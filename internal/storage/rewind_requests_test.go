package storage_test

import (
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/shedding"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestRequestRecordsKeepTheFirstRewindThatTheyHaveMissed(t *testing.T) {
	disk := createFutureDisk(t, futureSlot+9)
	store, _ := openBoundStore(t, disk, testCommittee)
	record := shedding.NewRecord(futureSlot, []shedding.Request{{Site: 3, Source: 1, Kilowatts: 60_000, First: futureSlot, Last: shedding.Forever}})
	testutil.RequireNoError(t, store.SaveRequests([]model.RequestRecord{{Site: 3, Encoded: record.Encode(), IsIntact: true}}))
	disk = disk.Clone()
	for _, slots := range [][]model.Slot{{rewindSlot}, {rewindSlot, rewindSlot + 500}} {
		_, err := rewindDisk(disk, slots...)
		testutil.RequireNoError(t, err)
	}
	disk.LosePower()
	_, recovered, err := storage.Open(disk, dataDirectory, getRewoundIdentity(rewindSlot+500), shortRetention)
	testutil.RequireNoError(t, err)
	stored := recovered.Requests[slices.IndexFunc(recovered.Requests, func(r model.RequestRecord) bool { return r.Site == 3 })]
	actual, _ := shedding.ParseRecord(3, stored.Encoded)
	record.RewindSlot = rewindSlot
	testutil.RequireEqual(t, "record", actual, record)
	testutil.RequireEqual(t, "IsIntact", stored.IsIntact, true)
}
