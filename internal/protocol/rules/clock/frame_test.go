package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func countContained(outer Interval, samples []Interval) (count int) {
	for _, sample := range samples {
		if outer.Contains(sample.Low) && outer.Contains(sample.High) {
			count++
		}
	}
	return count
}

func TestFindMajorityMatchesExhaustiveSearch(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		samples, count := make([]Interval, random.IntN(9)), 1+random.IntN(8)
		for index := range samples {
			low := time.Duration(random.IntN(30) - 15)
			samples[index] = Interval{low, low + time.Duration(random.IntN(10))}
		}
		narrowest := model.Never
		for _, first := range samples {
			for _, second := range samples {
				if candidate := (Interval{first.Low, second.High}); countContained(candidate, samples) >= count {
					narrowest = min(narrowest, candidate.GetWidth())
				}
			}
		}
		actual, found := FindMajority(samples, count)
		if found != (count <= len(samples)) || found && (actual.GetWidth() != narrowest || countContained(actual, samples) < count) {
			t.Fatalf("samples=%v count=%d: interval=%v found=%t, expected width=%d", samples, count, actual, found, narrowest)
		}
	}
}

func TestClocksThatAreOverASlotApartGiveNoFrame(t *testing.T) {
	for distance, expected := range map[time.Duration]bool{-time.Second: true, model.SlotDuration: true, model.SlotDuration + 1: false} {
		samples := []Interval{{-2 * time.Second, 0}, {distance, distance + 2*time.Second}, {time.Hour, time.Hour}}
		if _, found := FindAgreement(samples, 2); found != expected {
			t.Errorf("distance=%v: found=%t", distance, found)
		}
	}
}

func TestMeasureContainsTheTrueOffsetForAnyAsymmetry(t *testing.T) {
	const offset, sentAt, roundTrip = time.Hour, time.Second, 20 * time.Millisecond
	for outbound := time.Duration(0); outbound <= roundTrip; outbound += time.Millisecond {
		reading := sentAt + outbound + offset
		if actual := Measure(Interval{reading, reading}, sentAt, sentAt+roundTrip); !actual.Contains(offset) || actual.GetWidth() != roundTrip {
			t.Errorf("outbound=%v: interval=%v, expected width=%v around %v", outbound, actual, roundTrip, offset)
		}
	}
}

func TestFrameAtBoundaryValues(t *testing.T) {
	const ms, bound, middle = time.Millisecond, 30 * time.Millisecond, time.Hour
	frame := Frame{Interval: Interval{middle - 5*ms, middle + 5*ms}, Measured: true, ExpiresAt: Validity}
	for _, test := range []struct {
		offset, age           time.Duration
		isVerified, isRefuted bool
	}{
		{0, 0, true, false}, {0, Validity - 1, true, false}, {0, Validity, false, false},
		{25*ms - 1, 0, true, false}, {25 * ms, 0, false, false}, {35 * ms, 0, false, false}, {35*ms + 1, 0, false, true},
		// 100 ppm take 1 ms in 10 s.
		{24 * ms, 10*time.Second - 1, true, false}, {24 * ms, 10 * time.Second, false, false},
		{36 * ms, 10 * time.Second, false, false}, {36*ms + 1, 10 * time.Second, false, true},
	} {
		for _, sign := range []time.Duration{1, -1} {
			now := model.Instant{Monotonic: test.age, Wall: test.age + middle + sign*test.offset}
			if frame.Verifies(now, bound) != test.isVerified || frame.Refutes(now, bound) != test.isRefuted || frame.EstimateTime(now) != test.age+middle {
				t.Errorf("sign=%d: verifies=%t refutes=%t estimate=%v, expected %+v", sign, frame.Verifies(now, bound), frame.Refutes(now, bound), frame.EstimateTime(now), test)
			}
		}
	}
}

func TestUnmeasuredFrameProvesNothing(t *testing.T) {
	frame := Frame{ExpiresAt: Validity}
	for _, now := range []model.Instant{{}, {Wall: time.Hour}} {
		if frame.IsCurrent(now) || frame.Verifies(now, time.Second) || frame.Refutes(now, time.Second) {
			t.Errorf("now=%+v: expected a frame that is not current, and neither verifies nor refutes", now)
		}
	}
}
