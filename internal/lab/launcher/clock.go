package launcher

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// Offsets from the slot start at which the launcher does its periodic work: after
// the decision, and after the last proposal for the next slot.
const (
	collectionOffset = 215 * time.Millisecond
	rosterOffset     = 225 * time.Millisecond
)

// sleepUntil returns false if ctx has ended. It can be about 1 ms late.
func sleepUntil(ctx context.Context, unixTime time.Duration) bool {
	return timeutil.SleepUnlessDone(ctx, unixTime-timeutil.GetUnixTime())
}

// blockUntil sleeps in the kernel, whose timers are finer than the runtime's. It cannot be cancelled.
func blockUntil(unixTime time.Duration) {
	deadline := unix.NsecToTimespec(int64(unixTime))
	for timeutil.GetUnixTime() < unixTime {
		// A signal interrupts the call, and the loop repeats it.
		_ = unix.ClockNanosleep(unix.CLOCK_REALTIME, unix.TIMER_ABSTIME, &deadline, nil)
	}
}

// repeatEachSlot calls work at the offset of each slot until ctx ends. It skips the slots that work overruns.
func repeatEachSlot(ctx context.Context, offset time.Duration, work func(model.Slot)) {
	for {
		slot := model.GetSlot(timeutil.GetUnixTime()-offset) + 1
		if !sleepUntil(ctx, slot.GetStart()+offset) {
			return
		}
		work(slot)
	}
}
