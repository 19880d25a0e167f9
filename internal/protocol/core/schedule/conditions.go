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
	if len(requests) > 0 && !s.canAffordTree(anchor) {
		requests = slices.Clone(requests)
		for index := range requests {
			requests[index].Slowdown = s.newest.Conditions.Find(requests[index].ID).Slowdown
		}
	}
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

// SelectVotes returns the votes on the slowdown of all links that a draft from the round of anchor counts.
func (s *Schedule) SelectVotes(anchor model.Slot, votes roster.Votes) roster.Votes {
	if votes != (roster.Votes{}) && !s.canAffordTree(anchor) {
		return roster.Votes{}
	}
	return votes
}

// maxTreeBurst is how many changes of the slowdowns a large cluster records without a pause.
const maxTreeBurst = 3

// canAffordTree reports whether the slowdowns may change after anchor. In a large cluster, building a tree delays
// datagrams, which looks like further slow links. So after a burst, they change only once in each interval.
func (s *Schedule) canAffordTree(anchor model.Slot) bool {
	interval, changeCount := s.Topology.GetTreeIntervalSlots(), 0
	var later *roster.Roster
	for slot := anchor; slot > anchor-maxTreeBurst*interval && (changeCount > 0 || slot >= anchor-interval); slot-- {
		if earlier := s.Decisions.GetDecidedRoster(slot); earlier != nil {
			if later != nil && !hasSameSlowdowns(earlier, later) {
				changeCount++
			}
			later = earlier
		}
	}
	return changeCount < maxTreeBurst
}

func hasSameSlowdowns(first, second *roster.Roster) bool {
	differs := func(entry roster.Entry) bool { return first.GetSlowdown(entry.ID) != second.GetSlowdown(entry.ID) }
	return first.ID == second.ID ||
		first.Network == second.Network && !slices.ContainsFunc(first.Conditions, differs) && !slices.ContainsFunc(second.Conditions, differs)
}
