package check

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
)

// Output follows one controller's lease and output.
type Output struct {
	// Kilowatts is what a read returns, valid or not.
	Kilowatts uint32
	IsArmed   bool
	// LeaseStart and LeaseEnd bound the newest unbroken lease.
	LeaseStart, LeaseEnd time.Duration

	currentUntil, takenUntil time.Duration
}

// AffectsOutput reports whether Output.ApplyRecord uses the record.
func AffectsOutput(record *history.Record) bool {
	return record.Kind >= history.KindApplied && record.Kind <= history.KindFenced ||
		record.Kind == history.KindOutputChanged || record.Kind == history.KindStarted || IsCrash(record)
}

// TakeValidInterval returns the interval in which the output was valid, from the previous
// call until now. It can be empty. Call it before each ApplyRecord.
func (o *Output) TakeValidInterval(now time.Duration) (start, end time.Duration) {
	start, o.takenUntil = o.takenUntil, max(o.takenUntil, now)
	return start, max(start, min(now, o.currentUntil, o.LeaseEnd))
}

// ApplyRecord takes a record of the controller for which AffectsOutput is true.
func (o *Output) ApplyRecord(record *history.Record) {
	switch record.Kind {
	case history.KindApplied:
		o.Kilowatts = record.Decision.OutputKilowatts
	case history.KindOutputChanged:
		o.Kilowatts, o.IsArmed = record.Decision.OutputKilowatts, record.Armed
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
		*o = Output{takenUntil: o.takenUntil}
	}
}
