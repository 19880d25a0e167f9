package hostio

import (
	"testing"
	"time"
)

// Every read is too slow to be accepted, as under an emulated kernel, and the last is also preempted after its result.
func TestPreemptedLastReadingIsNoClockStep(t *testing.T) {
	const preemption, lastReadIndex = 400 * time.Millisecond, 7
	readIndex := 0
	clock := Clock{readRawClock: func(clockID uintptr) time.Duration {
		time.Sleep(time.Millisecond)
		reading := readClock(clockID)
		if readIndex++; readIndex > lastReadIndex {
			time.Sleep(preemption)
		}
		return reading
	}}
	delayed, reference := clock.ReadInstant(), new(Clock).ReadInstant()
	if step := delayed.Wall - delayed.Monotonic - (reference.Wall - reference.Monotonic); step.Abs() > preemption/2 {
		t.Errorf("step=%v, expected that the preemption of %v has no effect", step, preemption)
	}
}
