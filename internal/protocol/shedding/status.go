package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Describe names what keeps the output of s up. evidence has the newest census, and the absences that the newest certificate shows.
func (s *State) Describe(evidence *Evidence) model.SheddingStatus {
	status := model.SheddingStatus{Setpoint: s.setpoint, Blocked: s.blocked, HasOrder: s.order.isPresent(), IsRestoring: s.output > s.getDemand()}
	describeHold := func(r Request) model.Hold {
		return model.Hold{
			Kilowatts: r.Kilowatts, Owner: r.Site, Interface: r.Source.GetInterface(), HasOwner: true,
			IsOwnerAbsent: slices.Contains(evidence.Excluded, r.Site), LastSlot: model.Slot(packBit(r.Last != Forever, uint64(r.Last))),
		}
	}
	if !s.setpoint.Present {
		status.RetainedKilowatts = s.retained
	}
	if status.HasOrder {
		status.Order = describeHold(Request{Site: s.order.origin, Source: newInterfaceTag(s.order.sourceInterface), Kilowatts: s.order.kilowatts, Last: s.order.last})
		status.Order.HasOwner, status.Order.IsOwnerAbsent = s.order.hasOrigin, s.order.hasOrigin && status.Order.IsOwnerAbsent
	}
	if s.CanFloorFall() {
		_, bounds, blockers := s.mergeCensuses(evidence, Holders{})
		for _, bound := range bounds {
			if bound.Kilowatts >= s.floor {
				blockers = append(blockers, bound.Site)
			}
		}
		slices.Sort(blockers)
		status.AbsentGroups = blockers
	}
	switch census := &evidence.Census; {
	case s.floor == 0:
	case census.requests.getConfirmed(s.confirmationCount) >= s.floor:
		for _, request := range census.requests {
			request.Kilowatts = min(request.Kilowatts, s.floor)
			status.Holds = append(status.Holds, describeHold(request))
		}
	default:
		status.Holds = []model.Hold{{Kilowatts: s.floor}}
		status.IsFallPending = census.IsPresent() && evidence.AnchorFloor >= s.floor && s.getOwnerlessKilowatts() < s.floor
		status.AreOwnersUnknown = !status.IsFallPending
	}
	return status
}
