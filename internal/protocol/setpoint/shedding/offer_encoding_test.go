package shedding

import (
	"math/rand/v2"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestParseOfferRejectsTruncationAndForeignSites(t *testing.T) {
	const size = 60
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		offer, _ := generateWrite(random, newRandomCluster(random, size), size-1, encodingSlot)
		offer.commands = []command{{receipt: receipt{5, encodingSlot - 2}, kind: model.CommandOrder, kilowatts: 500, slotCount: 8}}
		encoded := offer.Append(nil, encodingSlot)
		for length := range len(encoded) + 1 {
			if _, _, ok := ParseOffer(encoded[:length], encodingSlot, size); ok != (length == len(encoded)) {
				t.Errorf("seed=%d length=%d: ok=%t, expected true only for length=%d", seed, length, ok, len(encoded))
			}
		}
		if _, _, ok := ParseOffer(encoded, encodingSlot, size-1); ok {
			t.Errorf("seed=%d: ok=true for a cluster without site %d, expected false", seed, size-1)
		}
	}
}
