package distribution

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newGrid returns the catalog of 1,000 sites with random names, addresses and loads, and a successor with 20 more.
func newGrid() (*catalog.Catalog, *catalog.Item) {
	random, cluster, attachment := rand.New(rand.NewPCG(1, 0)), model.NewCluster(1000, 30, 20), []byte(nil)
	addSites := func() {
		for len(cluster.Policy.SheddableKilowatts) < cluster.GetSize() {
			attachment = fmt.Appendf(attachment, "substation-%x 10.%d.%d.1:12000\n", random.Uint64(), random.IntN(256), random.IntN(256))
			cluster.Policy.SheddableKilowatts = append(cluster.Policy.SheddableKilowatts, random.Uint32N(50_000))
		}
	}
	addSites()
	items := catalog.New(0, overlay.NewTopology(cluster), attachment, nil)
	current := items.GetCurrent()
	cluster.Committee, cluster.Zones = current.Cluster.Committee, slices.Concat(cluster.Zones, make([]int, 20))
	addSites()
	content := model.ConfigurationContent{Cluster: cluster, ProtocolVersion: 1, Attachment: attachment}
	return items, catalog.NewItem(model.Configuration{Epoch: 2, ConfigurationContent: content})
}

func TestPayloadIsAboutAsLargeAsTheDifference(t *testing.T) {
	items, next := newGrid()
	key := wire.ConfigurationKey{Epoch: 2, Hash: next.Hash}
	for maxBytes, base := range map[int]*catalog.Item{2 * wire.MaxChunkBytes: items.GetCurrent(), len(next.Record) / 2: nil} {
		compressed := compressItem(key, next.BuildCommitted(5), base)
		item, err := compressed.decompressItem(base, items.GetCurrent())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "record", item.Record, next.Record)
		if t.Logf("%d of %d bytes", compressed.size, len(next.Record)); compressed.size > maxBytes {
			t.Errorf("size=%d, expected at most %d", compressed.size, maxBytes)
		}
		compressed.key.Hash++
		if _, err := compressed.decompressItem(base, items.GetCurrent()); err == nil {
			t.Error("a configuration with another hash than the requested one was accepted")
		}
	}
}

func BenchmarkCompressItem(b *testing.B) {
	items, next := newGrid()
	for b.Loop() {
		compressItem(wire.ConfigurationKey{Epoch: 2, Hash: next.Hash}, next, items.GetCurrent())
	}
}

func BenchmarkDecompressItem(b *testing.B) {
	items, next := newGrid()
	compressed := compressItem(wire.ConfigurationKey{Epoch: 2, Hash: next.Hash}, next, items.GetCurrent())
	for b.Loop() {
		if _, err := compressed.decompressItem(items.GetCurrent(), items.GetCurrent()); err != nil {
			b.Fatal(err)
		}
	}
}

func FuzzDecompressItem(f *testing.F) {
	items := catalog.New(0, overlay.NewTopology(model.NewCluster(5, 1, 1)), nil, nil)
	item, key := items.GetCurrent().BuildCommitted(0), wire.ConfigurationKey{Epoch: 1}
	f.Add(compressItem(key, item, item).data)
	f.Add(compressItem(key, item, nil).data)
	f.Add(compressItem(key, &catalog.Item{Record: slices.Concat(item.Record, make([]byte, model.MaxConfigurationBytes))}, nil).data)
	f.Fuzz(func(t *testing.T, data []byte) {
		received := &payload{key: key, base: item.Hash, data: data}
		if decoded, err := received.decompressItem(item, item); err == nil && (decoded.Epoch != key.Epoch || !decoded.IsCommitted || len(decoded.Record) > model.MaxConfigurationBytes) {
			t.Errorf("configuration=%+v has %d bytes, expected a committed one of key=%+v within the size limit", decoded.Configuration, len(decoded.Record), key)
		}
	})
}
