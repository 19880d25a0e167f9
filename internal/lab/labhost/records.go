package labhost

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// recorder turns a controller's events and traffic into history records. Its times have no injected step.
type recorder struct {
	id           model.NodeID
	writeRecords func([]history.Record)
	// traffic holds the KindTraffic records that are still counting.
	traffic []history.Record
	batch   []history.Record
}

func (r *recorder) writeEvents(now model.Instant, events []model.Event) {
	for index := range events {
		if record, isRecorded := history.ConvertEvent(r.id, &events[index], now); isRecorded {
			r.batch = append(r.batch, record)
		}
	}
	r.writeBatch()
}

func (r *recorder) writeBatch() {
	if len(r.batch) > 0 {
		r.writeRecords(r.batch)
		r.batch = r.batch[:0]
	}
}

// getTraffic returns the unwritten counts of slot. The pointer is valid until the next call.
func (r *recorder) getTraffic(slot model.Slot) *history.Traffic {
	for index := range r.traffic {
		if r.traffic[index].Slot == slot {
			return &r.traffic[index].Traffic
		}
	}
	r.traffic = append(r.traffic, history.Record{Kind: history.KindTraffic, Controller: r.id, Slot: slot})
	return &r.traffic[len(r.traffic)-1].Traffic
}

func (r *recorder) observeHostDelay(now model.Instant, delay time.Duration) {
	traffic := r.getTraffic(model.GetSlot(now.Wall))
	if delay >= history.MinStallDuration && traffic.HostDelay < history.MinStallDuration {
		stall := history.NewHostStallRecord(r.id, now.Wall, delay)
		stall.At = now.Wall
		r.batch = append(r.batch, stall)
	}
	traffic.HostDelay = max(traffic.HostDelay, delay)
}

// flushTraffic writes the counts of the slots that have ended.
func (r *recorder) flushTraffic(now model.Instant) {
	// A slot further ahead comes from a wrong clock, and must not wait for its end.
	slot := model.GetSlot(now.Wall)
	r.writeTraffic(now, func(record history.Record) bool { return record.Slot < slot || record.Slot > slot+1 })
}

func (r *recorder) writeTraffic(now model.Instant, isDue func(history.Record) bool) {
	for _, record := range r.traffic {
		if isDue(record) {
			record.At = now.Wall
			r.batch = append(r.batch, record)
		}
	}
	r.traffic = slices.DeleteFunc(r.traffic, isDue)
	r.writeBatch()
}
