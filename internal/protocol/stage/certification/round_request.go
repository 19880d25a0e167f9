package certification

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// maxRoundRequests bounds the rounds that one controller requests in a row. Each costs a datagram at every site, and a draft
// can refuse what the controller states. It allows for a return, which takes a mark and then a listing, and for a lost request of each.
const maxRoundRequests = 4

// awaitsRound reports whether the controller needs an acknowledgement round to be armed, to be listed, or to begin or end a planned absence.
func (a *Acknowledger) awaitsRound(members *roster.Roster) bool {
	recorded := members.GetAbsence(a.ctx.ID)
	if requested := a.reporter.GetCondition().Defects & roster.PlannedAbsences; requested != 0 || recorded != 0 {
		return requested != recorded
	}
	marked := a.decisions.FindDecided(a.marker.NewestAnchor)
	return !members.Lists(a.ctx.ID) || marked == nil || !a.decisions.IsMarkRecent(marked, a.ctx.Slot)
}

// TakeRoundRequest reports whether the controller's offer for slot requests an acknowledgement round, which slot would probably lack otherwise.
func (a *Acknowledger) TakeRoundRequest(slot model.Slot) bool {
	members, newestSlot := a.decisions.GetNewestRoster()
	if !a.awaitsRound(members) {
		a.roundRequestCount = 0
		return false
	}
	newest := a.decisions.FindDecided(newestSlot)
	if newest == nil || !newest.IsSteady || newestSlot < slot-1-a.decisions.GetActionDelay() ||
		slot%timeconst.SteadyAckPeriod == 0 || !a.marker.CanMark() || a.roundRequestCount == maxRoundRequests {
		return false
	}
	a.roundRequestCount++
	return true
}
