package node

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// getTrueInstant removes the injected clock step from an engine time.
func (l *labState) getTrueInstant(now model.Instant) model.Instant {
	return model.Instant{Wall: now.Wall - l.clockStep, Monotonic: now.Monotonic}
}

func (l *labState) getTrueSlot(now model.Instant) model.Slot {
	return model.GetSlot(l.getTrueInstant(now).Wall)
}

func (l *labState) writeEvents(now model.Instant, events []model.Event) {
	for index := range events {
		if record, isRecorded := history.ConvertEvent(l.id, &events[index], l.getTrueInstant(now)); isRecorded {
			l.batch = append(l.batch, record)
		}
	}
	l.writeBatch()
}

func (l *labState) writeBatch() {
	if len(l.batch) > 0 {
		l.server.WriteRecords(l.batch)
		l.batch = l.batch[:0]
	}
}

// getTraffic returns the unwritten counts of slot. The pointer is valid until the next call.
func (l *labState) getTraffic(slot model.Slot) *history.Traffic {
	for index := range l.traffic {
		if l.traffic[index].Slot == slot {
			return &l.traffic[index].Traffic
		}
	}
	l.traffic = append(l.traffic, history.Record{Kind: history.KindTraffic, Controller: l.id, Slot: slot})
	return &l.traffic[len(l.traffic)-1].Traffic
}

func (l *labState) observeHostDelay(now model.Instant, delay time.Duration) {
	traffic := l.getTraffic(l.getTrueSlot(now))
	traffic.HostDelay = max(traffic.HostDelay, delay)
}

// flushTraffic writes the counts of the slots that have ended.
func (l *labState) flushTraffic(now model.Instant) {
	// A slot further ahead comes from a wrong clock, and must not wait for its end.
	slot := l.getTrueSlot(now)
	l.writeTraffic(now, func(record history.Record) bool { return record.Slot < slot || record.Slot > slot+1 })
}

func (l *labState) writeTraffic(now model.Instant, isDue func(history.Record) bool) {
	for _, record := range l.traffic {
		if isDue(record) {
			record.At = l.getTrueInstant(now).Wall
			l.batch = append(l.batch, record)
		}
	}
	l.traffic = slices.DeleteFunc(l.traffic, isDue)
	l.writeBatch()
}
