package model

import "time"

// The CPU times of a controller on the reference core, a 2020s server core whose Link.CPUFactor is 1.
// journal/gateway-cpus.md has their calibration.
const (
	// WakeCPUTime covers the kernel's and the runtime's work to resume a blocked process, and its cold caches.
	WakeCPUTime    = 60 * time.Microsecond
	ReceiveCPUTime = 25 * time.Microsecond
	SendCPUTime    = 20 * time.Microsecond
)

// MaxCPUFactor is the slowest processor that can still coordinate a committee of 67.
const MaxCPUFactor = 50

// GetCPUTime returns how long the site's processor needs for work that takes referenceTime on the reference core.
// It is 0 without a CPUFactor.
func (l Link) GetCPUTime(referenceTime time.Duration) time.Duration {
	return time.Duration(float64(referenceTime) * l.CPUFactor)
}

// getCPUCapacity returns how many datagrams per slot and direction the site's processor can handle.
// Unlike a link, it serves both directions.
func (l Link) getCPUCapacity() int {
	return GetCapacity(l.BudgetPerSlot, l.GetCPUTime(ReceiveCPUTime+SendCPUTime))
}
