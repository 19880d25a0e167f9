package sim

import (
	"testing"
	"time"
)

func TestDriftingClockWakesJustAfterTheDeadline(t *testing.T) {
	start := baseSlot.GetStart()
	for _, drift := range []float64{0, 1e-4, -1e-4, 0.1, -0.1} {
		tested := newClock(start, time.Hour, time.Millisecond)
		tested.setDrift(start+time.Second, drift)
		for deadline := time.Hour + time.Second; deadline < 3*time.Hour; deadline += 1_234_567_891 {
			if lateness := tested.getInstant(tested.getTrueTime(deadline)).Monotonic - deadline; lateness < 0 || lateness > 3 {
				t.Fatalf("drift=%g deadline=%v: lateness=%v, expected 0 to 3 ns", drift, deadline, lateness)
			}
		}
		end := start + 11*time.Second
		before := tested.getInstant(end)
		tested.correctWall(end)
		after := tested.getInstant(end)
		if gain := before.Wall - after.Wall; after.Monotonic != before.Monotonic || after.Wall != end+time.Millisecond || (gain-time.Duration(drift*1e10)).Abs() > 1 {
			t.Errorf("drift=%g: before=%+v after=%+v, expected only the wall clock to step back to its offset", drift, before, after)
		}
	}
}
