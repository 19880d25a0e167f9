package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// setActionTime sets Timing.ActionDelay and Timing.ActionTime. By the offset requiredTime, every controller has the verdict
// and has renewed its lease. By verdictTime, it has also had the whole Timing.VerdictTail to repair the verdict.
func (b *builder) setActionTime(requiredTime, verdictTime time.Duration) {
	timing := &b.Timing
	timing.ActionDelay = min(countSlots(requiredTime), roster.MaxActionDelay)
	// A head issues an early verdict on arrival, and Position.Arrival already allows for the order of the heads.
	timing.earlyVerdictTail = timing.VerdictTail - min(b.core.getBurst(len(b.Heads)-1), b.voter.getBurst(len(b.Heads)-1))
	advance := min(max(0, timing.ActionDelay.GetStart()-verdictTime), roster.MaxAdvance)
	timing.ActionTime = timing.ActionDelay.GetStart() - advance.Truncate(time.Millisecond)
}

// GetAdvance returns by how much ActionTime is shorter than ActionDelay.
func (t *Timing) GetAdvance() time.Duration { return t.ActionDelay.GetStart() - t.ActionTime }

// GetEarlyVerdictEnd returns the last time at which a certifier can send a certificate that acts at dueAt, before a boundary.
func (t *Timing) GetEarlyVerdictEnd(dueAt time.Duration) time.Duration {
	return dueAt - t.earlyVerdictTail
}

// GetEarlyRepairTime returns when the occupant of position first asks its peers for the verdict with such a certificate.
func (t *Timing) GetEarlyRepairTime(dueAt time.Duration, position *Position) time.Duration {
	spareTime := time.Duration(t.VerdictAttempts-t.RepairAttempts) * 2 * position.Hop
	overdueAt := t.GetVerdictOverdueTime(dueAt+t.VerdictTail-t.earlyVerdictTail, position)
	return min(overdueAt, dueAt-t.GetVerdictRepair(position)+spareTime)
}
