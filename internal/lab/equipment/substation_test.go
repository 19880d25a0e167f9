package equipment

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func newSingleFeeder(parameters Parameters) (*Substation, *Feeder) {
	table := model.FeederTable{{Point: 3, Priority: 1, NominalKilowatts: 10_000}}
	substation := NewSubstation(table, 0, parameters, rand.New(rand.NewPCG(1, 2)))
	return substation, &substation.Feeders[0]
}

func TestBreakerFinishesAnOperationBeforeTheNext(t *testing.T) {
	substation, feeder := newSingleFeeder(Parameters{})
	load := feeder.LoadKilowatts
	substation.ExecuteCommand(0, 3, model.FeederCommandOpen)
	substation.ExecuteCommand(time.Millisecond, 3, model.FeederCommandClose)
	substation.RedrawFeeders()
	if substation.CompleteOperation(249*time.Millisecond) != nil || substation.CompleteOperation(750*time.Millisecond) != feeder {
		t.Fatal("expected the breaker to open after 250 to 750 ms")
	}
	testutil.RequireEqual(t, "reading", feeder.GetReading(), model.FeederReading{HasKilowatts: true, Breaker: model.BreakerOpen})
	testutil.RequireEqual(t, "load while open", feeder.LoadKilowatts, load)
	if substation.CompleteOperation(1500 * time.Millisecond); feeder.IsOpen || feeder.LoadKilowatts == load {
		t.Fatalf("feeder=%+v, expected a closed breaker with a redrawn load", feeder)
	}
	testutil.RequireEqual(t, "next operation", substation.GetNextOperationEnd(), model.Never)
}

func TestNoCommandLeavesABreakerOpen(t *testing.T) {
	substation, _ := newSingleFeeder(Parameters{})
	substation.ExecuteCommand(0, 3, model.FeederCommandOpen)
	substation.CompleteOperation(time.Second)
	substation.ExecuteCommand(time.Second, 3, model.FeederCommandNone)
	testutil.RequireEqual(t, "next operation", substation.GetNextOperationEnd(), model.Never)
}

func TestDrawsFollowTheParameters(t *testing.T) {
	const drawCount = 4000
	substation, feeder := newSingleFeeder(Parameters{LoadPercent: 60, FailedPercent: 10, ExportingPercent: 25})
	var loadSum, exportingCount, failedCount float64
	for range drawCount {
		substation.RedrawFeeders()
		if loadSum += float64(max(feeder.LoadKilowatts, 0)); feeder.GetReading().Kilowatts < 0 {
			exportingCount++
		}
		if substation.ExecuteCommand(0, 3, model.FeederCommandOpen); substation.CompleteOperation(time.Second) == nil {
			failedCount++
		}
		substation.ExecuteCommand(0, 3, model.FeederCommandClose)
		substation.CompleteOperation(time.Second)
	}
	meanLoad := loadSum / (drawCount - exportingCount)
	if math.Abs(meanLoad-6000) > 60 || math.Abs(exportingCount-1000) > 100 || math.Abs(failedCount-400) > 70 {
		t.Errorf("mean load=%.0f kW, exporting=%g, failed=%g, expected about 6000, 1000 and 400", meanLoad, exportingCount, failedCount)
	}
}

func TestTripHoldsABreakerOpen(t *testing.T) {
	substation, feeder := newSingleFeeder(Parameters{})
	substation.SetFaults(time.Second, feeder, Faults{IsTripped: true})
	substation.ExecuteCommand(time.Second, 3, model.FeederCommandClose)
	if substation.CompleteOperation(time.Minute); !feeder.IsOpen || !feeder.IsOpenedByTrip {
		t.Fatalf("feeder=%+v, expected a breaker that the trip has opened", feeder)
	}
	substation.SetFaults(time.Minute, feeder, Faults{})
	if substation.CompleteOperation(2 * time.Minute); feeder.IsOpen || feeder.IsOpenedByTrip {
		t.Fatalf("feeder=%+v, expected a closed breaker after the trip", feeder)
	}
}

func TestStuckBreakerOperatesLate(t *testing.T) {
	substation, feeder := newSingleFeeder(Parameters{})
	substation.SetFaults(0, feeder, Faults{IsStuck: true})
	substation.ExecuteCommand(0, 3, model.FeederCommandOpen)
	testutil.RequireEqual(t, "next operation", substation.GetNextOperationEnd(), model.Never)
	substation.SetFaults(time.Minute, feeder, Faults{})
	if substation.CompleteOperation(2 * time.Minute); !feeder.IsOpen || feeder.MovedAt <= time.Minute {
		t.Fatalf("feeder=%+v, expected an opening after 1 minute", feeder)
	}
}

func TestLightLoadDriftsOnlyWhileItIsConnected(t *testing.T) {
	substation, feeder := newSingleFeeder(Parameters{LightPriority: 1, DriftPercent: 10})
	load := feeder.LoadKilowatts
	if !substation.DriftLoad(feeder) || load > 1400 || feeder.LoadKilowatts == load || math.Abs(float64(feeder.LoadKilowatts-load)) > 140 {
		t.Fatalf("load=%d kW, then %d kW, expected about 1000 kW and a change of up to 10%%", load, feeder.LoadKilowatts)
	}
	substation.ExecuteCommand(0, 3, model.FeederCommandOpen)
	substation.CompleteOperation(time.Second)
	testutil.RequireEqual(t, "drift while open", substation.DriftLoad(feeder), false)
}
