package admission

import (
	"math"
	"sync"
	"time"
)

const (
	usageHalfLife = time.Second
	// penaltyFactor converts recent computation into the time by which a connection yields to others of its host.
	// With it, each of MaxConnections equal clients of a full lane yields for about as long as all of them take once.
	penaltyFactor = MaxConnections
	// maxPenalty bounds how long a connection yields.
	maxPenalty = 2 * time.Second
)

// usageAccount is the exponentially decaying time that a connection or a host has spent in lanes. It is safe for concurrent use.
type usageAccount struct {
	mutex     sync.Mutex
	usage     time.Duration
	updatedAt time.Time
}

// addCost returns the resulting usage.
func (a *usageAccount) addCost(now time.Time, cost time.Duration) (usage time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	decay := math.Exp2(-float64(max(now.Sub(a.updatedAt), 0)) / float64(usageHalfLife))
	a.usage, a.updatedAt = time.Duration(float64(a.usage)*decay)+cost, now
	return a.usage
}

func (a *usageAccount) getUsage(now time.Time) time.Duration { return a.addCost(now, 0) }

func (a *usageAccount) getPenalty(now time.Time) time.Duration {
	return min(a.getUsage(now), maxPenalty/penaltyFactor) * penaltyFactor
}
