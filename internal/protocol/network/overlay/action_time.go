package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// setActionTime sets Timing.ActionTime and Timing.ActionDelay. By the offset requiredTime, every controller has
// repaired the verdict, and has renewed its lease.
func (b *builder) setActionTime(requiredTime time.Duration) {
	timing := &b.Timing
	timing.ActionDelay = min(countSlots(requiredTime), roster.MaxActionDelay)
	timing.ActionTime = timing.ActionDelay.GetStart()
}
