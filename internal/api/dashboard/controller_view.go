package dashboard

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// missLogDelaySlots is the time that a late decision has to arrive before its slot is logged as undecided.
const missLogDelaySlots = 2

var statesByRosterState = map[client.ControllerState]State{
	client.ControllerListed:   StateLive,
	client.ControllerWeak:     StateWeak,
	client.ControllerUnlisted: StateUnlisted,
}

// SlotReader returns a controller's records of slotCount consecutive slots.
type SlotReader func(first, slotCount model.Slot) ([]client.Slot, error)

// ControllerView builds snapshots from what one controller already knows.
// It is safe for concurrent use, and its zero value is ready.
type ControllerView struct {
	mutex   sync.Mutex
	missLog MissLog
}

// GetSnapshot reads RecentSlotCount records, or those since the previous call if they are more, up to 10 minutes of them.
func (v *ControllerView) GetSnapshot(status *client.Status, cluster *client.Cluster, readSlots SlotReader) (Snapshot, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	presentSlot := model.Slot(status.Slot)
	first := min(presentSlot-RecentSlotCount, v.missLog.nextSlot)
	if first < presentSlot-targetWindowSlots || v.missLog.nextSlot > presentSlot {
		// The log has a gap, or the clock has stepped back.
		v.missLog, first = MissLog{}, presentSlot-targetWindowSlots
	}
	records, err := readSlots(first, presentSlot-first)
	if err != nil {
		return Snapshot{}, err
	}
	timeline := v.updateTimeline(status, records)
	timeline.Depth, timeline.MaxFaults, timeline.CallBound = cluster.Depth, cluster.MaxFaults, cluster.Bounds.GossipCalls
	isRosterOutdated := lacksRecentDecision(status, presentSlot)
	controllers := convertControllers(status, cluster.Controllers, isRosterOutdated)
	rosterFigure := NewLiveCountFigure("In the roster", controllers, cluster.MaxFaults)
	link := status.Link
	if isRosterOutdated {
		link.Measured.RoundTripMilliseconds = nil
		rosterFigure = webpage.Figure{Label: rosterFigure.Label, Value: "unknown", Note: "no recent decision"}
	}
	return Snapshot{Output: NewOutput(status, presentSlot), Controllers: controllers, IsRosterOutdated: isRosterOutdated, Content: webpage.Content{
		Title: fmt.Sprint("Controller ", status.ID), Subtitle: status.Name, Timeline: timeline,
		Notices: slices.Concat(ListClusterNotices(status, presentSlot), listControllerNotices(status), []webpage.Notice{v.missLog.GetTargetNotice()}),
		Figures: append(ListSlotFigures(&timeline), rosterFigure, newLinkFigure(&link)),
		Tables:  []webpage.Table{NewHoldTable(status), NewAbsentSiteTable(status), NewProblemTable(controllers), v.missLog.GetTable()},
	}}, nil
}

// updateTimeline adds the new ones of records to the miss log, and returns the recent ones.
func (v *ControllerView) updateTimeline(status *client.Status, records []client.Slot) webpage.Timeline {
	slots, restartIndex := convertSlots(records), len(records)
	// status.Reason does not describe the slots of an earlier process.
	for restartIndex > 0 && isInService(records[restartIndex-1].SiteOutput) {
		restartIndex--
	}
	for index := range slots {
		slot, number := &slots[index], model.Slot(records[index].Slot)
		isUndecided := records[index].State == client.StatePending && int64(number) > status.NewestDecidedSlot
		if slot.Outcome == webpage.OutcomeMiss && isUndecided && index >= restartIndex {
			slot.Cause.Detail = status.Reason
		}
		if number < v.missLog.nextSlot {
			// The first records may follow a start that is not among them.
			if index >= startupSlots {
				v.missLog.replaceUnknownSlot(number, slot)
			}
		} else if number <= model.Slot(status.Slot)-missLogDelaySlots {
			v.missLog.AddSlot(number, slot)
		}
	}
	firstIndex := max(len(slots)-RecentSlotCount, 0)
	return webpage.Timeline{FirstSlot: model.Slot(records[firstIndex].Slot), Slots: slots[firstIndex:]}
}

func convertControllers(status *client.Status, members []client.Controller, isRosterOutdated bool) []Controller {
	controllers := make([]Controller, 0, len(members))
	for _, member := range members {
		if member.State == client.ControllerRemoved {
			continue
		}
		controller := Controller{ID: model.NodeID(member.ID), Name: member.Name, Zone: member.Zone, State: statesByRosterState[member.State], Detail: member.Problem}
		for _, role := range member.Roles {
			controller.Roles = append(controller.Roles, model.Role(role))
		}
		if member.ID == status.ID {
			controller.applyOwnStatus(status)
		} else if isRosterOutdated {
			// Only the committee does not follow from the roster.
			controller.Roles = slices.DeleteFunc(controller.Roles, func(role model.Role) bool { return role != model.RoleAcceptor })
			controller.State, controller.Detail = StateUnknown, cmp.Or(controller.Detail, "no recent decision shows its state")
		}
		if controller.State != StateLive {
			controller.Detail = cmp.Or(controller.Detail, "this controller does not know the reason")
		}
		controllers = append(controllers, controller)
	}
	return controllers
}

// applyOwnStatus adds what the controller reports about itself.
func (c *Controller) applyOwnStatus(status *client.Status) {
	if !status.Live {
		c.State = StateFenced
	}
	c.Detail = cmp.Or(status.Reason, status.VotingProblem, c.Detail)
}
