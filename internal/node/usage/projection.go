package usage

import (
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// rateTimeConstant spans many rotations of the relays, so that one term as a relay has little weight.
	rateTimeConstant = 24 * time.Hour
	// minMeasuredDuration keeps the traffic of a start from being extrapolated alone.
	minMeasuredDuration = time.Minute
)

// RateEstimator is the exponentially weighted mean of a process's traffic. The zero value has measured nothing.
type RateEstimator struct {
	weightedBytes, weightedSeconds float64
	// updatedAt is the monotonic time of the last AddBytes, or 0.
	updatedAt time.Duration
}

// AddBytes adds the traffic since the previous call. The first call only starts the measurement.
func (r *RateEstimator) AddBytes(monotonic time.Duration, counts model.ByteCounts) {
	if r.updatedAt != 0 {
		elapsedSeconds := (monotonic - r.updatedAt).Seconds()
		decay := math.Exp(-elapsedSeconds / rateTimeConstant.Seconds())
		r.weightedBytes = r.weightedBytes*decay + float64(counts.Sent+counts.Received)
		r.weightedSeconds = r.weightedSeconds*decay + elapsedSeconds
	}
	r.updatedAt = monotonic
}

// ProjectMonth returns used, the traffic so far in the month of unixTime, plus the rest of that month at the
// measured rate. It returns 0 until minMeasuredDuration has been measured.
func (r *RateEstimator) ProjectMonth(unixTime time.Duration, used model.ByteCounts) uint64 {
	if r.weightedSeconds < minMeasuredDuration.Seconds() {
		return 0
	}
	now := time.Unix(0, int64(unixTime)).UTC()
	remaining := time.Date(now.Year(), now.Month()+1, 1, 0, 0, 0, 0, time.UTC).Sub(now)
	return used.Sent + used.Received + uint64(math.Round(r.weightedBytes/r.weightedSeconds*remaining.Seconds()))
}
