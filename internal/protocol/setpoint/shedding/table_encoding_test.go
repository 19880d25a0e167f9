package shedding

import (
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
)

func TestAnySetOfSitesSurvivesItsEncodingInAtMostABitmap(t *testing.T) {
	const siteCount, maxBytes = 384, 2 + 384/8
	context := tableContext{slot: encodingSlot, kilowatts: 500, sources: bounds.AnySource}
	for percent := range uint64(101) {
		random := rand.New(rand.NewPCG(percent, 0))
		var sites []model.NodeID
		for site := range model.NodeID(siteCount) {
			if random.Uint64N(100) < percent {
				sites = append(sites, site)
			}
		}
		expected := bounds.NewSiteTable(bounds.Bound{Kilowatts: 500, Last: Forever}, sites...)
		encoded := appendTable(nil, expected, context)
		reader := fieldReader{buffer: encoded}
		if actual := reader.readTable(context); !reader.isComplete() || !actual.Equal(expected) || len(encoded) > maxBytes {
			t.Fatalf("percent=%d: %d bytes decode to %v, expected %v in at most %d", percent, len(encoded), actual, expected, maxBytes)
		}
	}
}
