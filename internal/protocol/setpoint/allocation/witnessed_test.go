package allocation

import (
	"testing"
	"time"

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
	site.RestoreFromWitness(previous.ComputeReport(0), previous.ListOffPoints(), 0)
	testutil.RequireEqual(t, "open feeders", site.AppendOpenFeeders(nil), previous.AppendOpenFeeders(nil))
}

func TestLoadShowsTheClosingOfAFeederThatAWitnessHasNamed(t *testing.T) {
	site := NewSite(0)
	site.MarkStoreLost()
	site.AdoptOrder(NewMeritOrder(model.FeederTable{{Priority: 1, NominalKilowatts: 8000}}), model.DefaultBreakerTimeout)
	site.RestoreFromWitness(Report{StrandedKilowatts: 8000}, model.PointSet{0, 100}, 0)
	site.ApplySlot(0, Decision{Slot: 1})
	for _, kilowatts := range []int32{0, 8000} {
		testutil.RequireNoError(t, site.RecordReading(ReturnDelay, 0, model.FeederReading{Kilowatts: kilowatts, HasKilowatts: true}))
		testutil.RequireEqual(t, "stranded kW", site.ComputeReport(ReturnDelay).StrandedKilowatts, int64(8000-kilowatts))
	}
}

func TestOpenExemptFeederIsStrandedOnlyIfAWitnessCanMeanIt(t *testing.T) {
	tests := map[string]struct {
		report            Report
		offPoints         model.PointSet
		strandedKilowatts int64
	}{
		"load of another point": {Report{OffKilowatts: 7030}, model.PointSet{1, 70}, 0},
		"load without a point":  {Report{OffKilowatts: 7030, StrandedKilowatts: 400}, model.PointSet{1, 70}, 500},
		"own point":             {Report{StrandedKilowatts: 500}, model.PointSet{0, 100}, 500},
	}
	for name, test := range tests {
		site := NewSite(0)
		site.MarkStoreLost()
		site.AdoptOrder(NewMeritOrder(model.FeederTable{
			{Priority: model.PriorityExempt, NominalKilowatts: 500}, {Point: 1, Priority: 1, NominalKilowatts: 10_000},
		}), model.DefaultBreakerTimeout)
		site.RestoreFromWitness(test.report, test.offPoints, 0)
		for point, position := range []model.BreakerPosition{model.BreakerOpen, model.BreakerClosed} {
			testutil.RequireNoError(t, site.RecordReading(0, uint8(point), model.FeederReading{Breaker: position}))
		}
		testutil.RequireEqual(t, name, site.ComputeReport(0).StrandedKilowatts, test.strandedKilowatts)
	}
}

func TestFirstPositionAfterALostDiskCanExplainAWitnessesStrandedLoad(t *testing.T) {
	for _, strandedKilowatts := range []int64{0, 8000} {
		site := NewSite(0)
		site.MarkStoreLost()
		site.AdoptOrder(NewMeritOrder(model.FeederTable{{Priority: 1, NominalKilowatts: 8000}}), model.DefaultBreakerTimeout)
		site.RestoreFromWitness(Report{StrandedKilowatts: strandedKilowatts}, nil, 0)
		site.ApplySlot(0, Decision{Slot: 1})
		testutil.RequireNoError(t, site.RecordReading(ReadingTimeout, 0, model.FeederReading{Breaker: model.BreakerOpen}))
		testutil.RequireEqual(t, "stranded kW", site.ComputeReport(ReadingTimeout).StrandedKilowatts, strandedKilowatts)
	}
}

func TestFeederThatExplainsAWitnessesLoadStaysStrandedAfterACommandToClose(t *testing.T) {
	f := newSiteFixture(t)
	f.MarkStoreLost()
	f.AdoptOrder(f.order, model.DefaultBreakerTimeout)
	f.RestoreFromWitness(Report{StrandedKilowatts: 8000}, nil, 0)
	f.sendReading(0, model.BreakerOpen)
	for range 2 {
		f.requireSlot(released, commandClose, Report{StrandedKilowatts: 8000})
	}
	f.sendReading(8000, model.BreakerClosed)
	f.requireSlot(released, commandClose, Report{})
}

func TestWitnessesLoadIsStrandedUntilTheGatewayReports(t *testing.T) {
	for _, isStoreLost := range []bool{true, false} {
		for position, expected := range map[model.BreakerPosition]Report{model.BreakerOpen: {StrandedKilowatts: 8000}, model.BreakerClosed: {}} {
			f := newSiteFixture(t)
			if isStoreLost {
				f.MarkStoreLost()
				f.AdoptOrder(f.order, model.DefaultBreakerTimeout)
			}
			f.RestoreFromWitness(Report{StrandedKilowatts: 7000}, nil, 0)
			for range 2 {
				f.requireSlot(released, commandClose, Report{StrandedKilowatts: 7000})
			}
			f.sendReading(0, position)
			f.requireSlot(released, commandClose, expected)
		}
	}
}

// newSiteFixtureAfterDiskLoss returns a site that has started with an empty disk.
func newSiteFixtureAfterDiskLoss(t *testing.T) *siteFixture {
	f := newSiteFixture(t)
	f.MarkStoreLost()
	f.AdoptOrder(f.order, model.DefaultBreakerTimeout)
	return f
}

// N917
func TestOpeningWithinTheBreakerTimeoutAfterADiskLossIsStranded(t *testing.T) {
	for delay, expected := range map[time.Duration]Report{0: {StrandedKilowatts: 8000}, minLateOpeningTime: {}} {
		f := newSiteFixtureAfterDiskLoss(t)
		f.sendReading(7000, model.BreakerClosed)
		f.requireSlot(outside, commandNone, Report{})
		f.now += delay
		f.sendReading(0, model.BreakerOpen)
		for range 2 {
			f.requireSlot(released, commandClose, expected)
		}
		f.sendReading(7000, model.BreakerClosed)
		f.requireSlot(released, commandClose, Report{})
	}
}

// N919
func TestOpenPositionBeforeTheWitnessCopyStaysStrandedAfterACommandToClose(t *testing.T) {
	f := newSiteFixtureAfterDiskLoss(t)
	f.sendReading(0, model.BreakerOpen)
	f.RestoreFromWitness(Report{StrandedKilowatts: 7000}, nil, 0)
	for range 2 {
		f.requireSlot(released, commandClose, Report{StrandedKilowatts: 8000})
	}
	f.sendReading(7000, model.BreakerClosed)
	f.requireSlot(released, commandClose, Report{})
}

// The nominal load of a stranded feeder is no measurement, so a much lower reading is no lag of the meter.
func TestLightFeederThatClosesAfterADiskLossCountsWithItsMeasuredLoad(t *testing.T) {
	f := newSiteFixtureAfterDiskLoss(t)
	f.sendReading(0, model.BreakerOpen)
	f.RestoreFromWitness(Report{StrandedKilowatts: 1000}, nil, 0)
	f.requireSlot(released, commandClose, Report{StrandedKilowatts: 8000})
	f.sendReading(1000, model.BreakerClosed)
	f.requireSlot(released, commandClose, Report{})
	f.requireSlot(inside, commandOpen, Report{PendingKilowatts: 1000})
}

// N918
func TestOpeningAfterTheBreakerTimeoutOfAnEarlierProcessIsNotShed(t *testing.T) {
	f := newSiteFixture(t)
	f.Site = newSiteWithOrder(f.order, 0, model.OpenFeeder{Kilowatts: 7000, IsMetered: true})
	f.sendReading(7000, model.BreakerClosed)
	f.requireSlot(outside, commandNone, Report{})
	f.now += model.DefaultBreakerTimeout
	f.sendReading(0, model.BreakerOpen)
	f.requireSlot(inside, commandNone, Report{StrandedKilowatts: 7000})
	f.requireSlot(released, commandClose, Report{StrandedKilowatts: 7000})
	f.sendReading(7000, model.BreakerClosed)
	f.requireSlot(released, commandClose, Report{})
}

// N993
func TestFeederThatAnOldDiskHasAsIdleCanExplainAWitnessesLoad(t *testing.T) {
	for witnessKilowatts, expected := range map[int64]Report{0: {}, 7000: {StrandedKilowatts: 8000}} {
		f := newSiteFixture(t)
		f.Site = newSiteWithOrder(f.order, 0, model.OpenFeeder{Kind: model.StoredIdle})
		f.RestoreFromWitness(Report{StrandedKilowatts: witnessKilowatts}, nil, 0)
		f.sendReading(0, model.BreakerOpen)
		for range 2 {
			f.requireSlot(released, commandClose, expected)
		}
		f.sendReading(7000, model.BreakerClosed)
		f.requireSlot(released, commandClose, Report{})
	}
}
