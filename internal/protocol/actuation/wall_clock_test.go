package actuation_test

import (
	"testing"
	"time"
)

func TestSlotWaitsForAWallClockThatIsSlightlyBehindTheFrame(t *testing.T) {
	for lag, expected := range map[time.Duration]uint32{0: 200, 48 * time.Millisecond: 100, -48 * time.Millisecond: 200, time.Hour: 200} {
		f := newFixture(t)
		f.decideSlot(slot+1, 200, 1)
		f.certifySlot(slot+1, slot+2)
		f.SetTime((slot + 2).GetStart())
		f.Instant.Wall -= lag
		f.subject.Update(f.Now, f.standing)
		if actual := f.subject.Read(slot+2, f.standing).Kilowatts; actual != expected {
			t.Errorf("lag=%v: output=%d kW, expected %d", lag, actual, expected)
		}
	}
}
