package allocation

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// recordLoad sends a reading without a position.
func (f *siteFixture) recordLoad(kilowatts int32) {
	testutil.RequireNoError(f.t, f.RecordReading(f.now, 0, model.FeederReading{Kilowatts: kilowatts, HasKilowatts: true}))
}

// The breaker is still open at the command, closes for an earlier one, and then opens.
func TestLoadDuringAnOpeningReplacesAPreTripLoadThatWasTheMetersOffset(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.recordLoad(100)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 100})
	f.recordLoad(7000)
	f.sendReading(100, model.BreakerOpen)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
}

func TestLaggingLoadAfterARestartHidesNoOpenFeeder(t *testing.T) {
	f := newSiteFixture(t)
	f.Site = newSiteWithOrder(f.order, 0, model.OpenFeeder{Kind: model.StoredOff, Kilowatts: 7000, IsMetered: true})
	f.recordLoad(7000)
	f.sendReading(0, model.BreakerOpen)
	testutil.RequireEqual(t, "stranded kW", f.ComputeReport(f.now).StrandedKilowatts, 7000)
}

// FL2
func TestUnchangedLowLoadAfterAClosingIsNoPreTripLoad(t *testing.T) {
	const offset, estimate = 480, 8000
	for name, test := range map[string]struct {
		beforeClosing     model.FeederReading
		expectedKilowatts int64
	}{
		"tripped":    {model.FeederReading{Kilowatts: offset, HasKilowatts: true, Breaker: model.BreakerOpen}, estimate},
		"travelling": {model.FeederReading{Kilowatts: offset, HasKilowatts: true, IsBreakerWithdrawn: true}, estimate},
		"light load": {model.FeederReading{HasKilowatts: true, Breaker: model.BreakerOpen}, offset},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSiteFixture(t)
			f.requireSlot(released, commandClose, Report{})
			f.now += ReturnDelay
			testutil.RequireNoError(t, f.RecordReading(f.now, 0, test.beforeClosing))
			f.sendReading(offset, model.BreakerClosed)
			f.requireSlot(inside, commandOpen, Report{PendingKilowatts: test.expectedKilowatts})
		})
	}
}

func TestOffsetThatPrecedesALateOpenPositionKeepsALightPreTripLoad(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.sendReading(240, model.BreakerClosed)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 240})
	f.now += model.DefaultBreakerTimeout
	f.recordLoad(480)
	f.sendReading(480, model.BreakerOpen)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 240})
}
