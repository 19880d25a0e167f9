package report

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/lab/history/historytest"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// A real process reports its restored output some time after its start.
func TestOutputOfRestartingControllerIsUnknownAndNotZero(t *testing.T) {
	meter := newMeter(&historytest.NewRun(controllerCount, 1, slotCount).Header, func(SlotResult) {})
	output := model.Decision{OutputKilowatts: 150_000}
	for _, record := range []record{
		{Kind: history.KindStarted, At: getTime(0, 0)},
		{Kind: history.KindMeasurementStarted, Slot: historytest.FirstSlot, At: getTime(0, 0)},
		{Kind: history.KindOutputChanged, Decision: output, At: getTime(0, 10*ms)},
		{Kind: history.KindFaultStarted, Fault: history.FaultKill, At: getTime(1, 0), Until: getTime(1, 100*ms)},
		{Kind: history.KindStarted, At: getTime(1, 100*ms)},
		{Kind: history.KindOutputChanged, Decision: output, At: getTime(1, 150*ms)},
	} {
		meter.addRecord(&record)
	}
	meter.advanceTime(getTime(3, 0))
	var samples []*int64
	for _, row := range meter.finishRows() {
		samples = append(samples, row.sampledKilowatts)
	}
	testutil.RequireEqual(t, "outputs", samples, []*int64{new(int64(150_000)), nil, new(int64(150_000))})
}

func TestRestartedControllerWithoutAnOutputIsNotSampledAsZero(t *testing.T) {
	meter := newMeter(&historytest.NewRun(controllerCount, 1, slotCount).Header, func(SlotResult) {})
	for _, record := range []record{
		{Kind: history.KindStarted, At: getTime(0, 0)},
		{Kind: history.KindMeasurementStarted, Slot: historytest.FirstSlot, At: getTime(0, 0)},
		{Kind: history.KindFaultStarted, Fault: history.FaultKill, At: getTime(0, 10*ms), Until: getTime(0, 20*ms)},
		{Kind: history.KindStarted, At: getTime(0, 20*ms)},
		{Kind: history.KindOutputChanged, At: getTime(0, 30*ms)},
	} {
		meter.addRecord(&record)
	}
	meter.advanceTime(getTime(1, 0))
	testutil.RequireEqual(t, "output", meter.finishRows()[0].sampledKilowatts, nil)
}

func TestPageDeniesNoRiseOfAnOrder(t *testing.T) {
	figures := listPageFigures(&Summary{OutputChanges: 20}, nil, &webpage.Timeline{})
	testutil.RequireEqual(t, "value", figures[3].Value, "no rise of a proposal")
}
