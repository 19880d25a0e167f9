package check

import (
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
