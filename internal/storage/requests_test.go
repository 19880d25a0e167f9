package storage_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage/memfs"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// makeRequests returns a table whose length and contents depend on version.
func makeRequests(version int) []model.RequestRecord {
	return []model.RequestRecord{{Site: 2, Encoded: strings.Repeat(string(rune('a'+version%26)), 1+version*211%640)}, {Site: 900, Encoded: strings.Repeat("z", 1+version)}}
}

func TestRequestRecordsReplaceAndDeleteThoseOfTheirSites(t *testing.T) {
	disk := memfs.New()
	store, _ := openBoundStore(t, disk, testCommittee)
	testutil.RequireNoError(t, store.SaveRequests([]model.RequestRecord{{Site: 9, Encoded: "old"}, {Site: 4, Encoded: "kept"}, {Site: 7, Encoded: "deleted"}}))
	disk.SetSyncFailure(true)
	testutil.RequireEqual(t, "save fails", store.SaveRequests([]model.RequestRecord{{Site: 9, Encoded: "new"}, {Site: 7}}) != nil, true)
	disk.SetSyncFailure(false)
	testutil.RequireNoError(t, store.SaveRequests(nil))
	disk.LosePower()
	_, recovered := openBoundStore(t, disk, testCommittee)
	testutil.RequireEqual(t, "requests", recovered.Requests, []model.RequestRecord{{Site: 4, Encoded: "kept"}, {Site: 9, Encoded: "new"}})
}

func TestSavedOrLoadedRequestRecordsSurviveEveryCrash(t *testing.T) {
	const seed = 1
	disk, random := memfs.New(), rand.New(rand.NewPCG(seed, 0))
	var durable, attempted []model.RequestRecord
	for version := range 400 {
		store, recovered := openBoundStore(t, disk, testCommittee)
		if !reflect.DeepEqual(recovered.Requests, durable) && !reflect.DeepEqual(recovered.Requests, attempted) {
			t.Fatalf("seed=%d version=%d: requests=%v, expected %v or %v", seed, version, recovered.Requests, durable, attempted)
		}
		durable, attempted = recovered.Requests, makeRequests(version)
		failWritesFrom(disk, random.IntN(5))
		if store.SaveRequests(attempted) == nil {
			durable = attempted
		}
		if disk.SetHook(nil); random.IntN(2) == 0 {
			disk.KillProcess()
		} else {
			disk.TearWrites(random, memfs.SectorSizeBytes>>random.IntN(8))
		}
	}
}

// copyOnWriteRequestsFS makes every recovery replace both request files.
type copyOnWriteRequestsFS struct{ *memfs.FS }

func (copyOnWriteRequestsFS) IsCopyOnWrite(path string) bool {
	return strings.Contains(path, "requests-")
}

func TestSavedRequestsSurviveAFailedReplacementOfTheirFiles(t *testing.T) {
	for failureIndex, hasFailed := 0, true; hasFailed; failureIndex++ {
		for saveCount := range 3 {
			disk := memfs.New()
			store, _ := openDirectory(t, copyOnWriteRequestsFS{disk}, dataDirectory, shortRetention)
			testutil.RequireNoError(t, store.SaveRequests(makeRequests(0)))
			operationCount := 0
			disk.SetHook(func(memfs.Operation, string) error {
				if operationCount++; operationCount > failureIndex {
					return syscall.EIO
				}
				return nil
			})
			_ = store.Recover()
			hasFailed = operationCount > failureIndex
			disk.SetHook(nil)
			for version := 1; version <= saveCount; version++ {
				testutil.RequireNoError(t, store.SaveRequests(makeRequests(version)))
			}
			disk.LosePower()
			_, recovered := openStore(t, disk)
			testutil.RequireEqual(t, fmt.Sprintf("requests with failureIndex=%d", failureIndex), recovered.Requests, makeRequests(saveCount))
		}
	}
}

func TestNoRecordIsIntactAfterTheLossOfEitherRequestFile(t *testing.T) {
	for _, name := range []string{"", "requests-0", "requests-1"} {
		for _, contents := range []string{"", "corrupt"} {
			disk := memfs.New()
			store, _ := openBoundStore(t, disk, testCommittee)
			expected := []model.RequestRecord{{Site: 1, IsIntact: true}, {Site: 2, Encoded: "hold", IsIntact: true}, {Site: 3, IsMigrated: true}}
			for range 3 {
				testutil.RequireNoError(t, store.SaveRequests(expected))
			}
			if disk.LosePower(); name != "" {
				testutil.RequireNoError(t, disk.RemoveFile(dataDirectory+"/"+name))
				file, err := disk.OpenFile(dataDirectory+"/"+name, true)
				testutil.RequireNoError(t, err)
				_, err = file.WriteAt([]byte(contents), 0)
				testutil.RequireNoError(t, err)
				expected = []model.RequestRecord{{Site: 2, Encoded: "hold"}}
			}
			_, recovered := openBoundStore(t, disk, testCommittee)
			testutil.RequireEqual(t, "requests without "+name, recovered.Requests, expected)
		}
	}
}

func TestRequestRecordsAreLoadedFromFilesThatCannotBeSynced(t *testing.T) {
	disk := memfs.New()
	store, _ := openBoundStore(t, disk, testCommittee)
	for _, encoded := range []string{"first", "second", "third", "hold"} {
		testutil.RequireNoError(t, store.SaveRequests([]model.RequestRecord{{Site: 2, Encoded: encoded, IsIntact: true}}))
	}
	disk.KillProcess()
	disk.SetSyncFailure(true)
	store, recovered := openBoundStore(t, disk, testCommittee)
	testutil.RequireEqual(t, "requests while syncs fail", recovered.Requests, []model.RequestRecord{{Site: 2, Encoded: "hold"}})

	disk.SetSyncFailure(false)
	testutil.RequireNoError(t, store.Recover())
	expected := []model.RequestRecord{{Site: 2, Encoded: "later hold", IsIntact: true}}
	testutil.RequireNoError(t, store.SaveRequests(expected))
	disk.LosePower()
	_, recovered = openBoundStore(t, disk, testCommittee)
	testutil.RequireEqual(t, "requests after one more save", recovered.Requests, expected)
}
