package distribution

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestOneRowOfTheLargestFeederTableTakesOneChunk(t *testing.T) {
	const siteCount = model.MaxFeeders / model.MaxFeedersPerSite
	for name, formatName := range map[string]func(index int) string{
		"random names":   func(index int) string { return fmt.Sprintf("feeder %x", rand.NewPCG(1, uint64(index)).Uint64()) },
		"repeated names": func(index int) string { return fmt.Sprint("feeder-", index%model.MaxFeedersPerSite) },
	} {
		buildItem := func(omittedIndex int) *catalog.Item {
			random, content := rand.New(rand.NewPCG(1, 0)), model.ConfigurationContent{Cluster: model.NewCluster(siteCount, 3, 4)}
			for index := range model.MaxFeeders {
				feeder := model.Feeder{Site: model.NodeID(index / model.MaxFeedersPerSite), Point: uint8(index % model.MaxFeedersPerSite)}
				if feeder.Priority, feeder.NominalKilowatts = uint8(1+random.IntN(3)), 500+random.Uint32N(7500); index != omittedIndex {
					content.Cluster.Policy.Feeders = append(content.Cluster.Policy.Feeders, feeder)
					content.Attachment = fmt.Appendf(content.Attachment, "%q,", formatName(index))
				}
			}
			return catalog.NewItem(model.Configuration{Epoch: 2, ConfigurationContent: content})
		}
		full, reduced := buildItem(-1), buildItem(300)
		for _, pair := range [][2]*catalog.Item{{full, reduced}, {reduced, full}} {
			compressed := compressItem(wire.ConfigurationKey{Epoch: 2}, pair[0], pair[1])
			record, err := compressed.decompressRecord(pair[1])
			testutil.RequireNoError(t, err)
			if !bytes.Equal(record, pair[0].Record) || compressed.size > wire.MaxChunkBytes {
				t.Errorf("%s: size=%d, expected at most %d bytes that give the record", name, compressed.size, wire.MaxChunkBytes)
			}
		}
	}
}

func FuzzDelta(f *testing.F) {
	text := []byte(`{"Feeders":"AAAAAQAD6AAAAQIAB9A=","Names":["first site of the cluster","second site of the cluster"]}`)
	f.Add(text, slices.Concat(text[:20], text))
	f.Add(text, encodeDelta(text, text))
	f.Add([]byte{}, transposeFeeders(text))
	f.Add([]byte{}, []byte("\"Feeders\":\"AAAAAQAD\n6A==\""))
	f.Fuzz(func(t *testing.T, base, input []byte) {
		// Malformed input must cause no panic.
		_, _ = decodeDelta(base, input)
		_, _ = restoreFeeders(input)
		transposed, err := decodeDelta(base, encodeDelta(base, transposeFeeders(input)))
		testutil.RequireNoError(t, err)
		restored, err := restoreFeeders(transposed)
		if err != nil || !bytes.Equal(restored, input) {
			t.Errorf("restored=%q error=%v, expected %q", restored, err, input)
		}
	})
}
