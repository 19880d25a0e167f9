package schedule

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// hasHostBacklog reports whether the host is saturated, and the newest instance that the schedule expects to be decided is open.
func (s *Schedule) hasHostBacklog() bool {
	// After a start, the backoff would delay the clock probes on which the first lease depends.
	if !s.Host.IsSaturated() || s.Decisions.NewestDecided == 0 || !s.Overload.HasStartedBy(s.ctx.Slot) {
		return false
	}
	expectedSlot := s.Decisions.GetPreviousInstance(model.GetSlot(s.ctx.Now-s.timing.Announce-s.timing.Spread) + 1)
	return s.Decisions.FindDecided(expectedSlot) == nil
}

// LacksSpareCapacity reports whether the budgets or the hosts cannot carry a repair by every controller beside the open slots.
func (s *Schedule) LacksSpareCapacity() bool { return s.HasTightBudget() || s.Host.IsSaturated() }
