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

func TestOutputIsValidOnlyByBothTimesOfAnUnprovenStep(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		lag, lead, offset       time.Duration
		nextKilowatts, expected uint32
		isValid                 bool
	}{
		{0, 40 * ms, -41 * ms, 200, 100, true}, {0, 40 * ms, -40 * ms, 200, 100, false}, {0, 40 * ms, 0, 200, 200, true}, {0, 40 * ms, -ms, 100, 100, true},
		{40 * ms, 0, -ms, 200, 100, true}, {40 * ms, 0, 39 * ms, 200, 100, false}, {40 * ms, 0, 40 * ms, 200, 200, true}, {40 * ms, 0, ms, 100, 100, true},
	} {
		f := newFixture(t)
		f.decideSlot(slot+1, test.nextKilowatts, 1)
		f.certifySlot(slot+1, slot+2)
		f.SetTime((slot + 2).GetStart() + test.offset)
		f.standing.Now, f.standing.Lag, f.standing.Lead = f.Now, test.lag, test.lead
		if output := f.readOutput(f.Slot); output.Kilowatts != test.expected || output.Valid != test.isValid {
			t.Errorf("%+v: output=%+v", test, output)
		}
		if remaining := f.subject.GetValidUntil(f.standing) - f.Instant.Monotonic; test.isValid && test.expected != test.nextKilowatts && remaining != ms {
			t.Errorf("%+v: valid for another %v, expected 1ms", test, remaining)
		}
	}
}
