package allocation

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (f *siteFixture) withdrawPosition(kilowatts int32) {
	reading := model.FeederReading{Kilowatts: kilowatts, HasKilowatts: true, IsBreakerWithdrawn: true}
	testutil.RequireNoError(f.t, f.RecordReading(f.now, 0, reading))
}

// N1043.
func TestLoadConfirmsAnOpeningAfterThePositionIsWithdrawn(t *testing.T) {
	f := newRunningSiteFixture(t)
	f.withdrawPosition(7000)
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	f.withdrawPosition(0)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
}

func TestLoadShowsAClosingAfterThePositionIsWithdrawn(t *testing.T) {
	f := newSheddingSiteFixture(t)
	f.now += model.DefaultBreakerTimeout
	f.withdrawPosition(0)
	f.requireSlot(inside, commandOpen, Report{OffKilowatts: 7000})
	f.withdrawPosition(7000)
	testutil.RequireEqual(t, "off kW", f.ComputeReport(f.now).OffKilowatts, 0)
}

// N1140.
func TestOrderDuringAClosingKeepsTheLatchDespiteAMeterOffset(t *testing.T) {
	for _, offsetKilowatts := range []int32{0, 10, -10} {
		f := newSheddingSiteFixture(t)
		f.requireSlot(outside, commandClose, Report{StrandedKilowatts: 7000})
		f.withdrawPosition(offsetKilowatts)
		f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 7000})
	}
}
