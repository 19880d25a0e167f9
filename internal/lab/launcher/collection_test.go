package launcher

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

type reorderingSink struct{ *history.Reorderer }

func (s reorderingSink) Add(records ...history.Record) {
	for index := range records {
		s.AddRecord(&records[index])
	}
}

func TestRecordsStayInOrderIfTheLauncherStallsBetweenTwoControllers(t *testing.T) {
	var times []time.Duration
	sink := reorderingSink{history.NewReorderer(hostReorderWindow, func(record *history.Record) {
		times = append(times, record.At/time.Second)
	})}
	collector := &recordCollector{sink: sink}
	flushAt := func(cutOff time.Duration, records ...history.Record) {
		collector.takeRecords = func(batch []history.Record) []history.Record { return append(batch, records...) }
		collector.flushRecords(cutOff)
	}
	// Controller 0 is read at 1 s, and controller 1 at 15 s.
	flushAt(time.Second,
		history.Record{Controller: 1, At: 3 * time.Second}, history.Record{Controller: 1, At: 14 * time.Second})
	flushAt(16*time.Second, history.Record{Controller: 0, At: 2 * time.Second})
	testutil.RequireEqual(t, "seconds", times, []time.Duration{2, 3, 14})
}
