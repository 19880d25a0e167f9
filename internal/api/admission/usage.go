package admission

import (
	"math"
	"sync"
	"time"
)

const (
	usageHalfLife = time.Second
	// penaltyFactor converts recent computation into the time by which a client yields to others. With it,
	// each of MaxConnections equal clients of a full lane yields for about as long as all of them take once.
	penaltyFactor = MaxConnections
	// maxPenalty bounds how long a connection yields, once for itself and once for its host.
	maxPenalty = 2 * time.Second
)

// usageAccount is the exponentially decaying time that a connection or a host has spent in lanes. It is safe for concurrent use.
type usageAccount struct {
	mutex     sync.Mutex
	usage     time.Duration
	updatedAt time.Time
}

// addCost returns the resulting penalty.
func (a *usageAccount) addCost(now time.Time, cost time.Duration) (penalty time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	decay := math.Exp2(-float64(max(now.Sub(a.updatedAt), 0)) / float64(usageHalfLife))
	a.usage, a.updatedAt = min(time.Duration(float64(a.usage)*decay)+cost, maxPenalty/penaltyFactor), now
	return a.usage * penaltyFactor
}

func (a *usageAccount) getPenalty(now time.Time) time.Duration { return a.addCost(now, 0) }
