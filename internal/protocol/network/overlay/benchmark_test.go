package overlay_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// Every controller builds a tree before it forwards a decision whose roster changes a slowdown.
func BenchmarkTreeAfterASlowdownChanges(b *testing.B) {
	for name, networkCount := range map[string]int{"of some links": 1, "of all links": 7} {
		b.Run(name, func(b *testing.B) {
			topology := overlay.NewTopology(model.NewCluster(1000, 30, 20))
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				members := &roster.Roster{Network: roster.Slowdown{Delay: uint16(6 + index%networkCount)}}
				for id := index % 10; id < 1000; id += 10 {
					members.Conditions = append(members.Conditions, roster.Entry{ID: model.NodeID(id), Condition: roster.Condition{Slowdown: roster.Slowdown{Delay: uint16(15 + id%40)}}})
				}
				topology.GetTree(slot, members)
			}
		})
	}
}
