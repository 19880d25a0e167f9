package shedding

import (
	"fmt"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func BenchmarkParseAndMerge(b *testing.B) {
	cluster := model.NewCluster(1000, 30, 20)
	offer := NewOffer(model.Proposal{Kilowatts: 60_000, Proposer: 999, Present: true})
	encoded := offer.Append(nil, firstTestSlot)
	for b.Loop() {
		var merged Offer
		parsed, _, _ := ParseOffer(encoded, firstTestSlot, 1000)
		merged.Merge(&parsed, &cluster)
	}
}

// BenchmarkDecide adds a winner to a table of holds.
func BenchmarkDecide(b *testing.B) {
	for _, holdCount := range []int{0, 25, 100} {
		g, _ := raiseRelays(b, holdCount, 1)
		g.writeRegister(0, getRaisedLoad(holdCount))
		offer := g.proposers[0].BuildOffer(g.slot)
		b.Run(fmt.Sprint("holds=", holdCount), func(b *testing.B) {
			for b.Loop() {
				Decide(g.cluster, g.slot, g.base, &offer)
			}
		})
	}
}
