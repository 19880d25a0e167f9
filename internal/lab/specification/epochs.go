package specification

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxStallSlots is the longest time for which a controller without decisions accepts proposals.
const maxStallSlots = maxActionDelay + armedSlots

type epochs struct {
	// cluster applies from startSlot, and previous before it. admission is previous in startSlot, and then cluster.
	cluster, previous, admission *model.Cluster
	startSlot                    model.Slot
}

// ChangeConfiguration must precede Advance for startSlot, the first slot of the epoch of next. That slot has the
// restoration policy of next, but the previous members and caps, and the higher confirmation count.
func (m *Model) ChangeConfiguration(next *model.Cluster, startSlot model.Slot) {
	if m.cluster.Policy.IsShadow && !next.Policy.IsShadow {
		// Leaving shadow mode is a release that no restoration policy delays.
		m.commands.pending = append(m.commands.pending, &command{
			request: history.Record{Command: model.CommandRelease}, applied: slotRange{startSlot, startSlot}, hasSucceeded: true,
		})
		m.restoration = restoration{}
	}
	// After a change of the names, a restarted site cannot tell which of them had a hold.
	if !slices.Equal(m.cluster.GetSourceNames(), next.GetSourceNames()) {
		m.hasRenamedSources = true
	}
	m.restoration.changePolicy(&m.cluster.Policy, &next.Policy, m.commands.getOrder(m.slot), startSlot)
	m.cluster, m.previous, m.startSlot, m.lastEpochSlot = next, m.cluster, startSlot, startSlot
}

// getRequiredCount returns the number of sites that certainly suffice for a rise.
func (e *epochs) getRequiredCount() int {
	return max(e.cluster.GetConfirmationCount(), e.admission.GetConfirmationCount())
}

// exceedsCap reports whether site id must have refused w. It applies the previous cap until it learns the epoch.
func (e *epochs) exceedsCap(id model.NodeID, w *write) bool {
	limit := e.cluster.GetProposalCap(id)
	if w.first.earliest <= e.startSlot+maxStallSlots {
		limit = max(limit, e.previous.GetProposalCap(id))
	}
	return w.kilowatts.High > limit
}

// GetAcceptedKilowatts returns the highest proposal that site id can still offer, of those that were within its cap
// when they began.
func (m *Model) GetAcceptedKilowatts(id model.NodeID) (kilowatts uint32) {
	for _, owner := range m.sites[id].sources {
		for index := range owner.writes {
			if w := &owner.writes[index]; !w.mayBeRefused && m.slot < w.activeEnd.latest {
				kilowatts = max(kilowatts, w.kilowatts.High)
			}
		}
	}
	return kilowatts
}
