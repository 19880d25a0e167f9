package linkmodel

import (
	"math"
	"math/rand/v2"
	"time"
)

// isInOutage reports whether a burst outage covers the time. It is a pure
// function of the time, because the two directions do not ask in time order.
//
// Time is divided into intervals of length Burst. Each starts an outage with probability q, at a
// uniform offset. Neighbouring outages can overlap, so they cover q - q*q/6 of the time.
func (l *AccessLink) isInOutage(at time.Duration) bool {
	burst := l.getProfile(l.id).Burst
	if burst == 0 {
		return false
	}
	startProbability := 3 - math.Sqrt(9-6*l.getProfile(l.id).LossPercent/200)
	for interval := at/burst - 1; interval <= at/burst; interval++ {
		// The multiplier, 2^64 divided by the golden ratio, separates the states of consecutive intervals.
		source := rand.NewPCG(l.outageSeed, uint64(interval)*0x9e3779b97f4a7c15)
		if float64(source.Uint64()) >= startProbability*(1<<64) {
			continue
		}
		if start := interval*burst + time.Duration(source.Uint64()%uint64(burst)); at >= start && at < start+burst {
			return true
		}
	}
	return false
}

// GetOutageTime returns how much of the time from start to end burst outages cover, in whole milliseconds.
func (l *AccessLink) GetOutageTime(start, end time.Duration) (total time.Duration) {
	for at := start; at < end; at += time.Millisecond {
		if l.isInOutage(at) {
			total += time.Millisecond
		}
	}
	return total
}
