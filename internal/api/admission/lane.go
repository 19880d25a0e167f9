// Package admission keeps HTTP clients from delaying the controller or each other.
//
// The Go scheduler has no priorities, so the event loop would queue behind every runnable
// connection goroutine. Here a connection computes only while it holds the lock of a Lane,
// from the TLS handshake and header parsing to the reply. A lane measures that time and bounds
// its share of a core, whatever the hardware. Every limit on a number of connections
// evicts instead of refusing. See journal/http-admission.md.
package admission

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// acquisitionOverhead is charged for the system calls and goroutine switches around each acquisition.
	acquisitionOverhead = 20 * time.Microsecond
	// burstWindow is the idle time for which a lane keeps credit.
	burstWindow = 100 * time.Millisecond
	// maxCooldown keeps a pause of the process, or a stalled disk, from being charged as computation.
	maxCooldown = 50 * time.Millisecond
)

// Lane is a lock with a priority queue and a duty cycle. It is safe for concurrent use.
type Lane struct {
	corePercent time.Duration

	mutex sync.Mutex
	// isLocked stays set during a cooldown.
	isLocked    bool
	cooldownEnd time.Time
	waiters     []*waiter
}

type waiter struct {
	hostUsage *usageAccount
	deadline  time.Time
	granted   chan struct{}
}

// NewLane returns a lane that is held for at most corePercent of the time.
func NewLane(corePercent int) *Lane { return &Lane{corePercent: time.Duration(corePercent)} }

// acquireLock returns false if ctx ends first. The host with the least usage goes first, and within
// a host the earliest deadline. Usage does not order connections directly, because new ones would starve all others.
func (l *Lane) acquireLock(ctx context.Context, hostUsage *usageAccount, deadline time.Time) (isAcquired bool) {
	l.mutex.Lock()
	if !l.isLocked {
		l.isLocked = true
		l.mutex.Unlock()
		return true
	}
	entry := &waiter{hostUsage: hostUsage, deadline: deadline, granted: make(chan struct{})}
	l.waiters = append(l.waiters, entry)
	l.mutex.Unlock()
	select {
	case <-entry.granted:
		return true
	case <-ctx.Done():
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if !l.removeWaiter(entry) {
			l.grantLock()
		}
		return false
	}
}

// releaseLock charges cost, and passes the lock on when the duty cycle permits.
func (l *Lane) releaseLock(cost time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	// The holder's own time has passed already, so it counts toward the period that cost requires.
	cooldown := min(max(l.cooldownEnd.Sub(now), -burstWindow-cost)+cost*100/l.corePercent, maxCooldown)
	l.cooldownEnd = now.Add(cooldown)
	if cooldown <= 0 {
		l.grantLock()
		return
	}
	time.AfterFunc(cooldown, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.grantLock()
	})
}

// grantLock requires the mutex.
func (l *Lane) grantLock() {
	if len(l.waiters) == 0 {
		l.isLocked = false
		return
	}
	now := time.Now()
	next := slices.MinFunc(l.waiters, func(a, b *waiter) int {
		if a.hostUsage != b.hostUsage {
			return cmp.Compare(a.hostUsage.getUsage(now), b.hostUsage.getUsage(now))
		}
		return a.deadline.Compare(b.deadline)
	})
	l.removeWaiter(next)
	close(next.granted)
}

// removeWaiter requires the mutex.
func (l *Lane) removeWaiter(entry *waiter) (wasWaiting bool) {
	index := slices.Index(l.waiters, entry)
	if index >= 0 {
		l.waiters = slices.Delete(l.waiters, index, index+1)
	}
	return index >= 0
}
