package schedule

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// SelectRequests returns the requests that a draft from the round of anchor adopts. Each change of the conditions makes every
// controller rebuild its tree. So only a link that got worse is recorded at once, and only until such changes have become frequent.
// A planned absence leaves the tree as it is, and never waits.
func (s *Schedule) SelectRequests(anchor model.Slot, requests roster.Entries) roster.Entries {
	if len(requests) == 0 || anchor%timeconst.ConditionPeriod == 0 {
		return requests
	}
	changeCount := 0
	for slot := anchor; slot > anchor-2*timeconst.ConditionPeriod; slot-- {
		if later, earlier := s.Decisions.GetDecidedRoster(slot), s.Decisions.GetDecidedRoster(slot-1); later != nil && earlier != nil && !slices.Equal(later.Conditions, earlier.Conditions) {
			changeCount++
		}
	}
	isUrgent := slices.ContainsFunc(requests, func(request roster.Entry) bool {
		current := s.newest.Conditions.Find(request.ID)
		return current == roster.Condition{} || request.Slowdown.Delay > current.Slowdown.Delay
	})
	if !isUrgent || changeCount >= timeconst.MaxConditionChanges {
		return slices.DeleteFunc(slices.Clone(requests), func(request roster.Entry) bool { return !s.newest.ChangesAbsence(request) })
	}
	return requests
}
