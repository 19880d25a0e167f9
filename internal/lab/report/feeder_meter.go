package report

import (
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// OutputStep is the time from the first application of an output until that of the next one.
// Each error is the true load behind open breakers less OutputKilowatts.
type OutputStep struct {
	// SlotIndex is the measured slot that decided the output.
	SlotIndex                                int64
	PreviousOutputKilowatts, OutputKilowatts int64
	DurationMs                               Milliseconds
	// FirstErrorKilowatts counts only the operations that the step's first slot, or an earlier one, commanded.
	FirstErrorKilowatts int64
	// SettledErrorKilowatts is the error at the step's end.
	SettledErrorKilowatts int64
	// MinErrorKilowatts is the lowest error after a closing, or else SettledErrorKilowatts.
	// MaxErrorKilowatts is the highest after an opening, or else SettledErrorKilowatts.
	MinErrorKilowatts, MaxErrorKilowatts int64
	// SettlingMs is the time until the last operation.
	SettlingMs                 Milliseconds
	OpeningCount, ClosingCount int64
}

type feederKey struct {
	site  model.NodeID
	point uint8
}

// meteredFeeder is the state of one feeder. offKilowatts and openedAt are 0 while its breaker is closed.
type meteredFeeder struct {
	offKilowatts int64
	openedAt     time.Duration
	commandSlot  model.Slot
}

// feederMeter measures the load that is really disconnected.
type feederMeter struct {
	feeders      map[feederKey]meteredFeeder
	offKilowatts int64
	// longestOutage covers the breakers that have closed again.
	longestOutage time.Duration
	newestSlot    model.Slot

	// step has begun at stepStart, with stepSlot.
	step      OutputStep
	stepSlot  model.Slot
	stepStart time.Duration
	// steps holds the completed steps of measured slots.
	steps []OutputStep
}

// addFeederRecord takes every record of a run with feeders.
func (m *meter) addFeederRecord(record *history.Record) {
	fleet, key := m.feeders, feederKey{record.Controller, record.Feeder.Point}
	switch {
	case record.Kind == history.KindApplied && record.Slot > fleet.newestSlot:
		fleet.newestSlot = record.Slot
		if output := int64(record.Decision.OutputKilowatts); output != fleet.step.OutputKilowatts {
			m.endOutputStep()
			fleet.stepSlot, fleet.stepStart, fleet.step = record.Slot, record.At, OutputStep{
				PreviousOutputKilowatts: fleet.step.OutputKilowatts, OutputKilowatts: output,
				FirstErrorKilowatts: fleet.offKilowatts - output,
				MinErrorKilowatts:   math.MaxInt64, MaxErrorKilowatts: math.MinInt64,
			}
		}
	case record.Kind == history.KindFeederCommand:
		feeder := fleet.feeders[key]
		feeder.commandSlot = record.Slot
		fleet.feeders[key] = feeder
	case record.Kind == history.KindFeederState && record.Feeder.IsOpen != (fleet.feeders[key].openedAt != 0):
		fleet.addOperation(key, record)
	}
}

func (f *feederMeter) addOperation(key feederKey, record *history.Record) {
	previous, step := f.feeders[key], &f.step
	next := meteredFeeder{commandSlot: previous.commandSlot}
	if record.Feeder.IsOpen {
		next.offKilowatts, next.openedAt = int64(record.Feeder.Kilowatts), record.At
	}
	f.feeders[key] = next
	f.offKilowatts += next.offKilowatts - previous.offKilowatts
	if previous.commandSlot <= f.stepSlot {
		step.FirstErrorKilowatts += next.offKilowatts - previous.offKilowatts
	}
	step.SettlingMs = convertDuration(record.At - f.stepStart)
	errorKilowatts := f.offKilowatts - step.OutputKilowatts
	if record.Feeder.IsOpen {
		step.OpeningCount++
		step.MaxErrorKilowatts = max(step.MaxErrorKilowatts, errorKilowatts)
	} else {
		step.ClosingCount++
		step.MinErrorKilowatts = min(step.MinErrorKilowatts, errorKilowatts)
		f.longestOutage = max(f.longestOutage, record.At-previous.openedAt)
	}
}

func (m *meter) endOutputStep() {
	fleet, step := m.feeders, m.feeders.step
	if !m.header.IsMeasured(m.firstSlot, fleet.stepSlot) {
		return
	}
	step.SlotIndex, step.DurationMs = int64(fleet.stepSlot-m.firstSlot), convertDuration(m.now-fleet.stepStart)
	step.SettledErrorKilowatts = fleet.offKilowatts - step.OutputKilowatts
	step.MinErrorKilowatts = min(step.MinErrorKilowatts, step.SettledErrorKilowatts)
	step.MaxErrorKilowatts = max(step.MaxErrorKilowatts, step.SettledErrorKilowatts)
	fleet.steps = append(fleet.steps, step)
}
