package report

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

type outputChange struct {
	at         time.Duration
	controller model.NodeID
	kilowatts  uint32
}

// outputMeter measures, slot by slot, how long the outputs are valid and how long they differ.
type outputMeter struct {
	outputs []check.Output
	// validTimes and changes belong to the present slot, and kilowatts to its start.
	validTimes []time.Duration
	changes    []outputChange
	kilowatts  []uint32

	presentMismatch, longestMismatch time.Duration
}

func newOutputMeter(size int) outputMeter {
	return outputMeter{outputs: make([]check.Output, size), validTimes: make([]time.Duration, size), kilowatts: make([]uint32, size)}
}

func (m *outputMeter) accumulateValidTime(id model.NodeID, now time.Duration) {
	start, end := m.outputs[id].TakeValidInterval(now)
	m.validTimes[id] += end - start
}

func (m *outputMeter) addRecord(record *history.Record) {
	m.accumulateValidTime(record.Controller, record.At)
	output := &m.outputs[record.Controller]
	previous := output.Kilowatts
	if output.ApplyRecord(record); output.Kilowatts != previous {
		m.changes = append(m.changes, outputChange{record.At, record.Controller, output.Kilowatts})
	}
}

// endSlot completes validTimes, which the caller then clears, and returns the time in which the healthy controllers' outputs differed.
func (m *outputMeter) endSlot(slot model.Slot, healthy *bitset.BitSet) (mismatchTime time.Duration) {
	cursor, end := slot.GetStart(), (slot + 1).GetStart()
	countsByOutput := map[uint32]int{}
	for id := range m.outputs {
		m.accumulateValidTime(model.NodeID(id), end)
		if healthy.Test(uint(id)) {
			countsByOutput[m.kilowatts[id]]++
		}
	}
	advanceCursor := func(at time.Duration) {
		switch {
		case at <= cursor:
			return
		case len(countsByOutput) > 1:
			mismatchTime += at - cursor
			m.presentMismatch += at - cursor
			m.longestMismatch = max(m.longestMismatch, m.presentMismatch)
		default:
			m.presentMismatch = 0
		}
		cursor = at
	}
	for _, change := range m.changes {
		if previous := m.kilowatts[change.controller]; healthy.Test(uint(change.controller)) {
			advanceCursor(change.at)
			countsByOutput[change.kilowatts]++
			if countsByOutput[previous]--; countsByOutput[previous] == 0 {
				delete(countsByOutput, previous)
			}
		}
		m.kilowatts[change.controller] = change.kilowatts
	}
	advanceCursor(end)
	m.changes = m.changes[:0]
	return mismatchTime
}
