package labhost

import (
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestFirstStallOfEachSlotPrecedesTheEventsThatItDelayed(t *testing.T) {
	const ms = time.Millisecond
	var records []history.Record
	subject := &recorder{id: 3, writeRecords: func(batch []history.Record) { records = append(records, batch...) }}
	getInstant := func(offset time.Duration) model.Instant { return model.Instant{Wall: testSlot.GetStart() + offset} }
	subject.observeHostDelay(getInstant(30*ms), history.MinStallDuration-1)
	subject.observeHostDelay(getInstant(60*ms), history.MinStallDuration)
	subject.observeHostDelay(getInstant(200*ms), 90*ms)
	subject.observeHostDelay(getInstant(260*ms), 40*ms)
	subject.writeEvents(getInstant(260*ms), []model.Event{{Kind: model.EventApplied, Slot: testSlot}})

	first := history.NewHostStallRecord(3, getInstant(60*ms).Wall, history.MinStallDuration)
	second := history.NewHostStallRecord(3, getInstant(260*ms).Wall, 40*ms)
	first.At, second.At = first.Until, second.Until
	applied := history.Record{Kind: history.KindApplied, Controller: 3, At: second.At, Slot: testSlot}
	testutil.RequireEqual(t, "records", records, []history.Record{first, second, applied})
}
