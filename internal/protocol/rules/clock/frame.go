// Package clock verifies the host clock against a majority of the committee.
package clock

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// Validity is how long a measurement can verify a clock.
	Validity = 90 * time.Second
	// RefreshAge is the age at which a measurement is due for renewal.
	RefreshAge = 40 * time.Second
	// driftDivisor states the assumed drift between a monotonic clock and a committee clock.
	driftDivisor = 1_000_000 / model.MaxClockRatePPM
	// MaxDrift is how far a frame widens on each side during its validity.
	MaxDrift = Validity / driftDivisor
	// MaxVoteLead is how long before a slot starts, on the committee's clocks, a controller may act in it.
	MaxVoteLead = 125 * time.Millisecond
	// MaxHorizonLead exceeds the time by which a horizon or a floor can be ahead of a clock that has not gone back.
	MaxHorizonLead = 10 * time.Second
	// EarliestSetTime is 2025-01-01 as a Unix time. A clock that reads less has not been set.
	EarliestSetTime = 1_735_689_600 * time.Second
)

// GetDrift returns how far two clocks can drift apart during elapsed.
func GetDrift(elapsed time.Duration) time.Duration { return elapsed / driftDivisor }

// Interval bounds a remote wall clock minus the local monotonic clock.
type Interval struct{ Low, High time.Duration }

// Measure returns the interval that a round trip proves. At some local
// monotonic time between sentAt and receivedAt, the remote clock lay in remote.
func Measure(remote Interval, sentAt, receivedAt time.Duration) Interval {
	return Interval{Low: remote.Low - receivedAt, High: remote.High - sentAt}
}

// GetWidth returns High - Low.
func (i Interval) GetWidth() time.Duration { return i.High - i.Low }

// GetMiddle returns the best estimate within the interval.
func (i Interval) GetMiddle() time.Duration { return i.Low + i.GetWidth()/2 }

// Contains reports whether offset lies in the interval.
func (i Interval) Contains(offset time.Duration) bool { return i.Low <= offset && offset <= i.High }

// Widen returns the interval with margin added on each side.
func (i Interval) Widen(margin time.Duration) Interval {
	return Interval{i.Low - margin, i.High + margin}
}

// GetHull returns the narrowest interval that contains both.
func (i Interval) GetHull(other Interval) Interval {
	return Interval{min(i.Low, other.Low), max(i.High, other.High)}
}

// FindAgreement is FindMajority for clocks that can be within a slot of each other. Any other interval says nothing about the time.
func FindAgreement(samples []Interval, count int) (Interval, bool) {
	interval, found := FindMajority(samples, count)
	latestLow, earliestHigh := interval.Low, interval.High
	for _, sample := range samples {
		if interval.Contains(sample.Low) && interval.Contains(sample.High) {
			latestLow, earliestHigh = max(latestLow, sample.Low), min(earliestHigh, sample.High)
		}
	}
	return interval, found && latestLow-earliestHigh <= model.SlotDuration
}

// FindMajority returns the narrowest interval that contains count of samples.
func FindMajority(samples []Interval, count int) (Interval, bool) {
	byHigh := slices.SortedFunc(slices.Values(samples), func(a, b Interval) int { return cmp.Compare(a.High, b.High) })
	best, found := Interval{}, false
	for _, lowest := range samples {
		containedCount := 0
		for _, sample := range byHigh {
			if sample.Low < lowest.Low {
				continue
			}
			if containedCount++; containedCount == count {
				if candidate := (Interval{lowest.Low, sample.High}); !found || candidate.GetWidth() < best.GetWidth() {
					best, found = candidate, true
				}
				break
			}
		}
	}
	return best, found
}

// Insets are the distances from the two ends of a frame to the offsets that a majority's samples do not exclude.
// They overlap if the clocks behind the frame are proven to differ. A further round trip moves the ends, and leaves the insets.
type Insets struct{ Low, High time.Duration }

// FindInsets returns the insets of interval, which contains count of samples. They are at least 0 if count is a majority of samples.
func FindInsets(interval Interval, samples []Interval, count int) Insets {
	byLow := slices.SortedFunc(slices.Values(samples), func(a, b Interval) int { return cmp.Compare(a.Low, b.Low) })
	byHigh := slices.SortedFunc(slices.Values(samples), func(a, b Interval) int { return cmp.Compare(b.High, a.High) })
	return Insets{Low: byLow[count-1].Low - interval.Low, High: interval.High - byHigh[count-1].High}
}

// Frame is an interval that contains the clocks of a majority of the committee.
// Two majorities share a member, so two clocks that each lie within a bound of
// their whole frame differ by at most twice the bound. The zero value is "not measured".
type Frame struct {
	Interval
	Insets   Insets
	Measured bool
	// UpdatedAt is the monotonic time at which Interval held.
	UpdatedAt time.Duration
	// ExpiresAt is the monotonic time at which the oldest reading behind Interval expires.
	ExpiresAt time.Duration
	// Term is that of the committee. The frames of two terms need not share a clock.
	Term model.TermID
}

// GetInterval returns the interval at a later monotonic time, widened by drift.
func (f *Frame) GetInterval(monotonic time.Duration) Interval {
	return f.Widen(GetDrift(monotonic - f.UpdatedAt))
}

// IsCurrent reports whether the frame is measured and has not expired.
func (f *Frame) IsCurrent(now model.Instant) bool { return f.Measured && now.Monotonic < f.ExpiresAt }

// GetVerifiedUntil returns the monotonic time until which the wall clock, if it
// does not step, is proven to be within bound of a majority.
func (f *Frame) GetVerifiedUntil(now model.Instant, bound time.Duration) time.Duration {
	offset := now.Wall - now.Monotonic
	margin := bound - max(f.High-offset, offset-f.Low)
	if !f.Measured || margin < 0 {
		return math.MinInt64
	}
	return min(f.ExpiresAt, f.UpdatedAt+margin*driftDivisor)
}

// Verifies reports whether the wall clock is proven to be within bound of a majority.
func (f *Frame) Verifies(now model.Instant, bound time.Duration) bool {
	return now.Monotonic < f.GetVerifiedUntil(now, bound)
}

// Refutes reports whether the wall clock is farther than bound from the whole frame.
func (f *Frame) Refutes(now model.Instant, bound time.Duration) bool {
	interval, offset := f.GetInterval(now.Monotonic), now.Wall-now.Monotonic
	return f.Measured && (offset < interval.Low-bound || offset > interval.High+bound)
}

// Contests reports whether the samples that are within tolerance of the wall clock are no majority. An acceptor that has not answered counts against the clock.
func (f *Frame) Contests(now model.Instant, tolerance time.Duration) bool {
	inner := *f
	inner.Interval = Interval{f.Low + f.Insets.Low, f.High - f.Insets.High}
	return inner.Refutes(now, tolerance)
}

// GetDisagreement returns by how much the insets overlap. Unless that is 0, further samples can make the frame contest fewer clocks.
func (f *Frame) GetDisagreement() time.Duration {
	return max(0, f.Insets.Low+f.Insets.High-f.GetWidth())
}

// EstimateTime returns the committee's time, at the middle of the frame.
func (f *Frame) EstimateTime(now model.Instant) time.Duration {
	return now.Monotonic + f.GetMiddle()
}

// GetWallOffset returns the wall clock minus EstimateTime, or 0 unless the frame is measured.
func (f *Frame) GetWallOffset(now model.Instant) time.Duration {
	if !f.Measured {
		return 0
	}
	return now.Wall - f.EstimateTime(now)
}

// GetBounds returns Unix times between which the clocks of a majority lie at a monotonic time.
// Two majorities share a member, so one controller's Low is never above another's High.
func (f *Frame) GetBounds(monotonic time.Duration) Interval {
	interval := f.GetInterval(monotonic)
	return Interval{monotonic + interval.Low, monotonic + interval.High}
}

// GetEarliestAt returns the monotonic time until which High stays below unixTime.
func (f *Frame) GetEarliestAt(unixTime time.Duration) time.Duration {
	return unixTime - f.GetInterval(unixTime-f.High).High
}

// GetLatestAt returns a monotonic time from which Low has passed unixTime.
func (f *Frame) GetLatestAt(unixTime time.Duration) time.Duration {
	return unixTime - f.GetInterval(unixTime-f.Low).Low + 10*time.Microsecond
}
