package allocation

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// BenchmarkPollOfAllFeeders measures the calls for which a gateway's poll holds the engine's mutex.
func BenchmarkPollOfAllFeeders(b *testing.B) {
	var table model.FeederTable
	for point := range uint8(model.MaxFeedersPerSite) {
		table = append(table, model.Feeder{Point: point, Priority: 1, NominalKilowatts: 1000})
	}
	site := newSiteWithOrder(NewMeritOrder(table), 0)
	b.Run("statuses", func(b *testing.B) {
		for b.Loop() {
			site.AppendStatuses(nil, 0)
		}
	})
	b.Run("reads", func(b *testing.B) {
		for b.Loop() {
			for _, row := range table {
				site.RecordCommandRead(0, model.FeederCommandRead{Point: row.Point, Command: model.FeederCommandClose})
			}
		}
	})
}
