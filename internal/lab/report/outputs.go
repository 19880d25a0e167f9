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
	// validTimes belongs to the present slot.
	validTimes []time.Duration
	// A process without an output counts as 0 kW in shown, with its site's last output in equipment, and not at all in present.
	shown, equipment, present mismatchMeter
	// hasOutput holds the processes that show an output.
	hasOutput *bitset.BitSet
}

// mismatchMeter measures how long the controllers' kilowatts differ.
type mismatchMeter struct {
	// changes belongs to the present slot, kilowatts to its start, and newestKilowatts to the last change.
	changes                    []outputChange
	kilowatts, newestKilowatts []uint32

	presentMismatch, longestMismatch time.Duration
}

func newOutputMeter(size int) outputMeter {
	return outputMeter{
		outputs: make([]check.Output, size), validTimes: make([]time.Duration, size), hasOutput: bitset.New(uint(size)),
		shown: newMismatchMeter(size), equipment: newMismatchMeter(size), present: newMismatchMeter(size),
	}
}

func newMismatchMeter(size int) mismatchMeter {
	return mismatchMeter{kilowatts: make([]uint32, size), newestKilowatts: make([]uint32, size)}
}

func (m *outputMeter) accumulateValidTime(id model.NodeID, now time.Duration) {
	start, end := m.outputs[id].TakeValidInterval(now)
	m.validTimes[id] += end - start
}

func (m *outputMeter) addRecord(record *history.Record) {
	m.accumulateValidTime(record.Controller, record.At)
	output := &m.outputs[record.Controller]
	output.ApplyRecord(record)
	change := outputChange{record.At, record.Controller, output.Kilowatts}
	m.shown.addChange(change)
	if record.Kind != history.KindApplied && record.Kind != history.KindOutputChanged {
		return
	}
	if m.hasOutput.SetTo(uint(record.Controller), record.Slot != 0); record.Slot != 0 {
		m.equipment.addChange(change)
		m.present.addChange(change)
	}
}

// endSlot completes validTimes, which the caller then clears, and returns the time in which the healthy controllers' outputs differed.
func (m *outputMeter) endSlot(slot model.Slot, healthy *bitset.BitSet) (mismatchTime time.Duration) {
	for id := range m.outputs {
		m.accumulateValidTime(model.NodeID(id), (slot + 1).GetStart())
	}
	m.equipment.endSlot(slot, healthy)
	m.present.endSlot(slot, healthy.Intersection(m.hasOutput))
	return m.shown.endSlot(slot, healthy)
}

func (m *mismatchMeter) addChange(change outputChange) {
	if m.newestKilowatts[change.controller] != change.kilowatts {
		m.newestKilowatts[change.controller], m.changes = change.kilowatts, append(m.changes, change)
	}
}

// endSlot returns the time of slot in which the healthy controllers differed.
func (m *mismatchMeter) endSlot(slot model.Slot, healthy *bitset.BitSet) (mismatchTime time.Duration) {
	cursor, end := slot.GetStart(), (slot + 1).GetStart()
	countsByOutput := map[uint32]int{}
	for id := range healthy.EachSet() {
		countsByOutput[m.kilowatts[id]]++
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
