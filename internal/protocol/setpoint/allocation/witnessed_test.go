package allocation

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestWitnessRestoresTheLoadOfEachFeeder(t *testing.T) {
	order := NewMeritOrder(model.FeederTable{{Priority: 1, NominalKilowatts: 10_000}, {Point: 7, Priority: 1, NominalKilowatts: 10_000}})
	decision := Decision{Slot: 1, OutputKilowatts: 11_000, State: State{Window: Window{Count: 2}, OpeningCount: 2}}
	previous, loads := newSiteWithOrder(order, 0), map[uint8]int32{0: 1000, 7: 12_000}
	for point, kilowatts := range loads {
		testutil.RequireNoError(t, previous.RecordReading(0, point, model.FeederReading{Kilowatts: kilowatts, HasKilowatts: true, Breaker: model.BreakerClosed}))
	}
	previous.ApplySlot(0, decision)
	for point := range loads {
		testutil.RequireNoError(t, previous.RecordReading(0, point, model.FeederReading{Breaker: model.BreakerOpen}))
	}
	site := NewSite(0)
	site.MarkStoreLost()
	site.AdoptOrder(order, model.DefaultBreakerTimeout)
	site.RestoreFromWitness(previous.ComputeReport(0), previous.ListOffPoints())
	testutil.RequireEqual(t, "open feeders", site.AppendOpenFeeders(nil), previous.AppendOpenFeeders(nil))
}
