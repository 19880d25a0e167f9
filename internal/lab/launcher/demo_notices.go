package launcher

import (
	"fmt"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/webpage"
)

// serviceTimeoutSlots is how long a request may wait beyond the action delay, and how late its records can arrive.
const serviceTimeoutSlots = 4

// proposalRun is the newest range of slots in which a controller has proposed one value.
type proposalRun struct {
	first, last model.Slot
	kilowatts   uint32
}

func (r *proposalRun) addProposal(slot model.Slot, kilowatts uint32) {
	if kilowatts != r.kilowatts || slot > r.last+serviceTimeoutSlots {
		r.first, r.kilowatts = slot, kilowatts
	}
	r.last = slot
}

// listServiceNotices returns the alarms of a cluster that does not follow its requests.
func (b *demoBackend) listServiceNotices(reference *client.Status, presentSlot model.Slot) (notices []webpage.Notice) {
	if reference.Output.IntendedKilowatts == nil {
		return nil
	}
	// The observer prefers a controller with a valid output, so this concerns the whole cluster.
	if !reference.Armed {
		notices = append(notices, webpage.Notice{Level: webpage.LevelAlarm, Title: "Outputs are held.", Text: fmt.Sprintf(
			"Controller %d is not armed: %s", reference.ID, reference.Reason)})
	}
	highest, proposerID := proposalRun{kilowatts: uint32(*reference.Output.IntendedKilowatts)}, -1
	for id, member := range b.cluster.controllers {
		run := member.getObservation().proposal
		isOverdue := run.last-run.first > model.Slot(reference.ActionDelaySlots)+serviceTimeoutSlots
		if isOverdue && presentSlot-run.last <= serviceTimeoutSlots && run.kilowatts > highest.kilowatts {
			highest, proposerID = run, id
		}
		// A controller without a lease proposes nothing, so only its status has the request.
		status := b.observer.getStatus(model.NodeID(id))
		if request := status.UnservedRequest; request != nil && request.Kilowatts > int64(highest.kilowatts) {
			highest, proposerID = proposalRun{first: model.Slot(request.SinceSlot), kilowatts: uint32(request.Kilowatts)}, id
		}
	}
	if proposerID >= 0 {
		notices = append(notices, webpage.Notice{Level: webpage.LevelAlarm, Title: "A request is not being served.", Text: fmt.Sprintf(
			"Controller %d has asked for %s kW since %s.",
			proposerID, webpage.FormatNumber(int64(highest.kilowatts)), webpage.FormatTimeOfDay(highest.first.GetStart()))})
	}
	return notices
}
