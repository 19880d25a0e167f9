package check

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
)

// ActiveFaults counts the faults of each class that affect one controller.
type ActiveFaults [history.FaultLimit]int

// ApplyRecord takes any record of the controller.
func (a *ActiveFaults) ApplyRecord(record *history.Record) {
	switch {
	case record.Kind == history.KindFaultStarted && record.Fault == history.FaultKill:
		a[history.FaultKill], a[history.FaultPause] = 1, 0
	case record.Kind == history.KindFaultStarted:
		a[record.Fault]++
	case record.Kind == history.KindFaultEnded:
		a[record.Fault] = max(a[record.Fault]-1, 0)
	case record.Kind == history.KindStarted:
		a[history.FaultKill] = 0
	}
}

// HasAny reports whether a fault from first to last is active.
func (a *ActiveFaults) HasAny(first, last history.Fault) bool {
	for fault := first; fault <= last; fault++ {
		if a[fault] > 0 {
			return true
		}
	}
	return false
}

// IsCrash reports whether the record ends a controller's process.
func IsCrash(record *history.Record) bool {
	return record.Kind == history.KindExited || record.Kind == history.KindFaultStarted && record.Fault == history.FaultKill
}

// Output follows one controller's lease and output.
type Output struct {
	// Kilowatts is 0 until the process has applied a setpoint.
	Kilowatts uint32
	// LeaseStart and LeaseEnd bound the newest unbroken lease.
	LeaseStart, LeaseEnd time.Duration

	currentUntil, settledUntil time.Duration
}

// AffectsOutput reports whether Output.ApplyRecord uses the record.
func AffectsOutput(record *history.Record) bool {
	return record.Kind >= history.KindApplied && record.Kind <= history.KindFenced || record.Kind == history.KindStarted || IsCrash(record)
}

// Settle returns the interval in which the output was valid, from the previous
// call until now. It can be empty. Call it before each ApplyRecord.
func (o *Output) Settle(now time.Duration) (start, end time.Duration) {
	start, o.settledUntil = o.settledUntil, max(o.settledUntil, now)
	return start, max(start, min(now, o.currentUntil, o.LeaseEnd))
}

// ApplyRecord takes a record of the controller for which AffectsOutput is true.
func (o *Output) ApplyRecord(record *history.Record) {
	switch record.Kind {
	case history.KindApplied:
		o.Kilowatts = record.Decision.Kilowatts
	case history.KindOutputCurrent:
		o.currentUntil = record.Until
	case history.KindLease:
		if record.At > o.LeaseEnd {
			o.LeaseStart = record.At
		}
		o.LeaseEnd = max(o.LeaseEnd, record.Until)
	case history.KindFenced:
		o.LeaseEnd = min(o.LeaseEnd, record.At)
	default:
		*o = Output{settledUntil: o.settledUntil}
	}
}
