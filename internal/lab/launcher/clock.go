package launcher

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Offsets from the slot start at which the launcher does its periodic work: after
// the decision, and after the last proposal for the next slot.
const (
	collectionOffset = 215 * time.Millisecond
	rosterOffset     = 225 * time.Millisecond
)

// getUnixTime returns the true host time.
func getUnixTime() time.Duration { return time.Duration(time.Now().UnixNano()) }

// sleepUntil returns false if ctx has ended. It can be about 1 ms late.
func sleepUntil(ctx context.Context, unixTime time.Duration) bool {
	select {
	case <-time.After(unixTime - getUnixTime()):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// blockUntil sleeps in the kernel, whose timers are finer than the runtime's. It cannot be cancelled.
func blockUntil(unixTime time.Duration) {
	deadline := unix.NsecToTimespec(int64(unixTime))
	for getUnixTime() < unixTime {
		// A signal interrupts the call, and the loop repeats it.
		_ = unix.ClockNanosleep(unix.CLOCK_REALTIME, unix.TIMER_ABSTIME, &deadline, nil)
	}
}

// repeatEachSlot calls work at the offset of each slot until ctx ends. It skips the slots that work overruns.
func repeatEachSlot(ctx context.Context, offset time.Duration, work func(model.Slot)) {
	for {
		slot := model.GetSlot(getUnixTime()-offset) + 1
		if !sleepUntil(ctx, slot.GetStart()+offset) {
			return
		}
		work(slot)
	}
}
