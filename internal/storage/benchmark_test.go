package storage_test

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

var storedSlots = flag.Int64("stored-slots", 10_000_000, "slots that BenchmarkLargeHistory stores, at about 66 bytes each")

// evictPageCache drops the cached contents of every file, and returns their allocated size.
// Directory entries and inodes stay cached.
func evictPageCache(b *testing.B, directory string) (usedBytes int64) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	testutil.RequireNoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		testutil.RequireNoError(b, err)
		var status unix.Stat_t
		testutil.RequireNoError(b, unix.Fstat(int(file.Fd()), &status))
		usedBytes += status.Blocks * 512
		testutil.RequireNoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		testutil.RequireNoError(b, file.Close())
	}
	return usedBytes
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for label, quantile := range map[string]float64{"p50": 0.5, "p99": 0.99, "max": 1} {
		b.ReportMetric(latencies[int(quantile*float64(len(latencies)-1))].Seconds()*1000, name+"-"+label+"-ms")
	}
}

// BenchmarkLargeHistory opens a full history and reads random slots, with a cold page cache in each iteration.
func BenchmarkLargeHistory(b *testing.B) {
	const batchSlots, readCount = 4096, 300
	directory := b.TempDir()
	store, _ := openDirectory(b, storage.OSFS{}, directory, *storedSlots)
	testutil.RequireNoError(b, store.AppendVotes(baseSlot, makeVotes(baseSlot-2000, 2000)))
	for offset := int64(0); offset < *storedSlots; offset += batchSlots {
		testutil.RequireNoError(b, store.WriteRecords(makeRecords(baseSlot+model.Slot(offset), int(min(batchSlots, *storedSlots-offset)))))
	}
	testutil.RequireNoError(b, store.SyncHistory())
	testutil.RequireNoError(b, store.Close())

	random := rand.New(rand.NewPCG(1, 1))
	var openLatencies, readLatencies []time.Duration
	for b.Loop() {
		b.ReportMetric(float64(evictPageCache(b, directory))/1e6, "disk-MB")
		heapBytes, start := measureHeapBytes(), time.Now()
		store, _ = openDirectory(b, storage.OSFS{}, directory, *storedSlots)
		oldest, _ := store.GetOldestSlot()
		openLatencies = append(openLatencies, time.Since(start))
		testutil.RequireEqual(b, "oldest slot", oldest, baseSlot)
		for range readCount {
			expected := makeRecord(baseSlot + model.Slot(random.Int64N(*storedSlots)))
			start = time.Now()
			record, _ := store.GetRecord(expected.Slot)
			readLatencies = append(readLatencies, time.Since(start))
			testutil.RequireEqual(b, "record", record, expected)
		}
		b.ReportMetric(float64(measureHeapBytes()-heapBytes)/1e3, "heap-kB")
		testutil.RequireNoError(b, store.Close())
	}
	reportLatencies(b, "open", openLatencies)
	reportLatencies(b, "read", readLatencies)
}

func BenchmarkAppendVotes(b *testing.B) {
	store, _ := openDirectory(b, storage.OSFS{}, b.TempDir(), shortRetention)
	votes := makeVotes(baseSlot, 1)
	testutil.RequireNoError(b, store.AppendVotes(baseSlot, votes))
	var latencies []time.Duration
	for b.Loop() {
		start := time.Now()
		testutil.RequireNoError(b, store.AppendVotes(baseSlot, votes))
		latencies = append(latencies, time.Since(start))
	}
	reportLatencies(b, "append", latencies)
}

// BenchmarkSlot writes a decision and rewrites the two slots before it. In memory it also syncs every fourth slot.
func BenchmarkSlot(b *testing.B) {
	runSlots := func(b *testing.B, store *storage.Store, syncHistory func() error) {
		b.ReportAllocs()
		records := makeRecords(baseSlot, 3)
		for slot := baseSlot; b.Loop(); slot++ {
			for index := range records {
				records[index].Slot, records[index].Decision = slot-model.Slot(index), model.Decision{Round: 2}
			}
			err := errors.Join(store.WriteRecords(records[:1]), store.WriteRecords(records[1:]))
			if err == nil && slot%4 == 0 {
				err = syncHistory()
			}
			if err != nil {
				b.Fatal(err)
			}
		}
	}
	b.Run("os", func(b *testing.B) {
		store, _ := openDirectory(b, storage.OSFS{}, b.TempDir(), model.DefaultRetentionSlots)
		runSlots(b, store, func() error { return nil })
	})
	b.Run("memory", func(b *testing.B) {
		heapBytes := measureHeapBytes()
		_, store := createStore(b)
		runSlots(b, store, store.SyncHistory)
		b.ReportMetric(float64(measureHeapBytes()-heapBytes)/1e3, "heap-kB")
	})
}
