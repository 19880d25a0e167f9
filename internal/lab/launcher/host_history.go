package launcher

import (
	"bufio"
	"errors"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxLostHistory bounds the time from the last synced record to the death of a launcher.
const maxLostHistory = 2 * time.Second

// hostHistory describes the history of one host.
type hostHistory struct {
	header    history.Header
	resources history.Resources
	firstSlot model.Slot
	// isInterrupted is true if the launcher ended before the read-back. endTime is that of its last record.
	isInterrupted bool
	endTime       time.Duration
	// faults has an entry for each controller of the host.
	faults map[model.NodeID]*check.ActiveFaults
}

func (h *hostHistory) listIDs() []model.NodeID { return slices.Sorted(maps.Keys(h.faults)) }

// replayHostHistory passes each record of a history, which can be truncated, to visit.
// If the launcher was interrupted, records follow that end its controllers, by latestEnd.
func replayHostHistory(input *os.File, latestEnd time.Duration, visit func(*history.Record)) (*hostHistory, error) {
	reader, err := history.NewReader(bufio.NewReader(io.NewSectionReader(input, 0, math.MaxInt64)), input.Name())
	if err != nil {
		return nil, err
	}
	replayed := &hostHistory{header: reader.Header, isInterrupted: true, faults: map[model.NodeID]*check.ActiveFaults{}}
	var record history.Record
	for err = reader.ReadRecord(&record); err == nil; err = reader.ReadRecord(&record) {
		replayed.observeRecord(&record)
		visit(&record)
	}
	if !errors.Is(err, io.EOF) && !errors.Is(err, history.ErrTruncated) {
		return nil, err
	}
	replayed.resources = reader.Resources
	if replayed.isInterrupted {
		replayed.visitInterruption(max(replayed.endTime, min(latestEnd, replayed.endTime+maxLostHistory)), visit)
	}
	return replayed, nil
}

func (h *hostHistory) observeRecord(record *history.Record) {
	h.endTime = max(h.endTime, record.At)
	if h.faults[record.Controller] == nil {
		h.faults[record.Controller] = new(check.ActiveFaults)
	}
	h.faults[record.Controller].ApplyRecord(record)
	if record.Kind == history.KindMeasurementStarted {
		h.firstSlot = record.Slot
	}
	h.isInterrupted = h.isInterrupted && record.Kind != history.KindReadBackDone
}

// visitInterruption makes the controllers unhealthy from the last record, and dead from killTime.
// In between they may have acted without a record, which the checker allows before a kill.
func (h *hostHistory) visitInterruption(killTime time.Duration, visit func(*history.Record)) {
	ids := slices.DeleteFunc(h.listIDs(), func(id model.NodeID) bool { return h.faults[id][history.FaultKill] > 0 })
	visitFaultRecords(ids, history.KindFaultStarted, history.FaultPause, h.endTime, model.Never, visit)
	visitFaultRecords(ids, history.KindFaultStarted, history.FaultKill, killTime, model.Never, visit)
	// A launcher that rejoins records the faults that are still active anew.
	for _, id := range h.listIDs() {
		for fault := history.FaultIsolate; fault < history.FaultLimit; fault++ {
			visitFaultRecords(slices.Repeat([]model.NodeID{id}, h.faults[id][fault]), history.KindFaultEnded, fault, killTime, 0, visit)
		}
	}
}

func visitFaultRecords(ids []model.NodeID, kind history.Kind, fault history.Fault, at, until time.Duration, visit func(*history.Record)) {
	for _, id := range ids {
		visit(&history.Record{Kind: kind, Fault: fault, Controller: id, At: at, Until: until})
	}
}
