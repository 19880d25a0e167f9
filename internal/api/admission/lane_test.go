package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// newSocketlessConnection returns a connection that can only enter and leave lanes.
func newSocketlessConnection(ctx context.Context, hostUsage *usageAccount) *connection {
	return &connection{ctx: ctx, hostUsage: hostUsage}
}

// runFlood keeps connectionCount connections of one host in lane for cost each, until ctx ends. It returns their total time in the lane.
func runFlood(ctx context.Context, t *testing.T, lane *Lane, hostUsage *usageAccount, connectionCount int, cost time.Duration) (busyTime time.Duration) {
	var workers sync.WaitGroup
	var holderCount int
	for range connectionCount {
		workers.Go(func() {
			for flooder := newSocketlessConnection(ctx, hostUsage); flooder.enterLane(lane); flooder.leaveLane() {
				if holderCount++; holderCount != 1 {
					t.Errorf("holder count=%d, expected 1", holderCount)
				}
				time.Sleep(cost)
				holderCount, busyTime = holderCount-1, busyTime+cost
			}
		})
	}
	workers.Wait()
	return busyTime
}

func TestLaneKeepsItsDutyCycle(t *testing.T) {
	for _, cost := range []time.Duration{500 * time.Microsecond, 10 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if busyTime := runFlood(ctx, t, NewLane(25), &usageAccount{}, 60, cost); busyTime < 2350*time.Millisecond || busyTime > 2550*time.Millisecond {
				t.Errorf("cost=%v: busy time=%v, expected 25%% of 10 s", cost, busyTime)
			}
		})
	}
}

func TestQuietClientOvertakesFlood(t *testing.T) {
	const cost = 3 * time.Millisecond
	for name, sharesHost := range map[string]bool{"same host": true, "other host": false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			lane, floodHost, quietHost := NewLane(50), &usageAccount{}, &usageAccount{}
			if sharesHost {
				quietHost = floodHost
			}
			var flood sync.WaitGroup
			flood.Go(func() { runFlood(ctx, t, lane, floodHost, 60, cost) })
			time.Sleep(5 * time.Second)
			quiet := newSocketlessConnection(ctx, quietHost)
			for range 40 {
				time.Sleep(251 * time.Millisecond)
				start := time.Now()
				if quiet.enterLane(lane); time.Since(start) > 3*cost {
					t.Errorf("%s: wait=%v, expected at most one holder and its cooldown", name, time.Since(start))
				}
				time.Sleep(100 * time.Microsecond)
				quiet.leaveLane()
			}
			cancel()
			flood.Wait()
		})
	}
}

func TestOtherHostOvertakesQueueThatExceedsEveryPenalty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakeCost = 15 * time.Millisecond // 200 of them fill the lane for 12 s.
		ctx, cancel := context.WithCancel(t.Context())
		lane := NewLane(25)
		var flood sync.WaitGroup
		flood.Go(func() { runFlood(ctx, t, lane, &usageAccount{}, 200, handshakeCost) })
		time.Sleep(5 * time.Second)
		other, start := newSocketlessConnection(ctx, &usageAccount{}), time.Now()
		for range 3 {
			other.enterLane(lane)
			time.Sleep(handshakeCost)
			other.leaveLane()
		}
		if elapsed := time.Since(start); elapsed > 6*4*handshakeCost {
			t.Errorf("elapsed=%v, expected the two hosts to alternate at worst", elapsed)
		}
		cancel()
		flood.Wait()
	})
}

func TestPausedHolderCausesOnlyShortCooldown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := NewLane(5)
		lane.acquireLock(t.Context(), &usageAccount{}, time.Now())
		time.Sleep(time.Hour)
		lane.releaseLock(time.Hour)
		start := time.Now()
		if lane.acquireLock(t.Context(), &usageAccount{}, start); time.Since(start) != maxCooldown {
			t.Errorf("cooldown=%v, expected %v", time.Since(start), maxCooldown)
		}
	})
}

func TestCanceledWaiterDoesNotKeepLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The cancellation races with the grant, so the repeats cover both orders.
		for range 200 {
			lane := NewLane(100)
			lane.acquireLock(t.Context(), &usageAccount{}, time.Now())
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				if lane.acquireLock(ctx, &usageAccount{}, time.Now()) {
					lane.releaseLock(0)
				}
			}()
			synctest.Wait()
			cancel()
			lane.releaseLock(0)
			synctest.Wait()
			if lane.isLocked || len(lane.waiters) != 0 {
				t.Fatalf("isLocked=%t waiter count=%d, expected a free lane", lane.isLocked, len(lane.waiters))
			}
		}
	})
}
