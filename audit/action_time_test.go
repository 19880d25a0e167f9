package main

import (
	"testing"
	"time"
)

// newRecordWithAdvance returns a correct record with an action_time_ms of 70. The statuses are read 30 ms after that.
func newRecordWithAdvance() *Record {
	const advance = 180 * time.Millisecond
	record := newCorrectRecord()
	for _, process := range record.Processes {
		for index := range process.Events {
			if event := &process.Events[index]; event.Type == eventApplied {
				event.At -= advance
			}
		}
		for index := range process.Statuses {
			status := &process.Statuses[index]
			status.Advance, status.OutputSlot, status.SetpointKilowatts = advance, status.Slot, int64(status.Slot)
		}
	}
	return record
}

func TestChecksFollowTheActionTime(t *testing.T) {
	if findings := checkRecord(newRecordWithAdvance()).findings; len(findings) > 0 {
		t.Fatalf("findings=%v, expected none", findings)
	}
	for check, change := range map[Check]func(*Record){
		outputDepthCheck: func(r *Record) { getTestEvent(r.Processes[1], eventApplied, 0).At -= 2 * time.Millisecond },
		outputOnTimeCheck: forEachProcess(func(p *Process) {
			for index := range p.Statuses {
				p.Statuses[index].Advance += 10 * time.Millisecond
			}
		}),
		validEqualCheck:  func(r *Record) { getTestStatus(r.Processes[1]).SetpointKilowatts-- },
		validOutputCheck: func(r *Record) { getTestStatus(r.Processes[1]).SetpointKilowatts -= 2 },
	} {
		record := newRecordWithAdvance()
		if change(record); len(checkRecord(record).findings[check]) == 0 {
			t.Errorf("%s has no finding, expected one", check.Name)
		}
	}
}
