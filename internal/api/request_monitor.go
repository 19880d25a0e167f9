package api

import (
	"maps"
	"sync"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// maxProposalGapSlots is the longest gap within one request. It covers a client that writes one-slot proposals every 2 s.
	maxProposalGapSlots = 8
	// serviceTimeoutSlots is how long a request may wait beyond the action delay before it counts as unserved.
	serviceTimeoutSlots = 4
)

// requestMonitor measures for how long this controller's proposals have exceeded its output. It is safe for concurrent use.
//
// A rising request is always ahead of the output, so the wait ends once the output reaches the lowest value proposed during it.
type requestMonitor struct {
	mutex                            sync.Mutex
	sinceSlot, lastSlot              model.Slot
	lowestKilowatts, outputKilowatts uint32
	// decidedKilowatts is the output of decidedSlot, the newest decided slot.
	decidedSlot      model.Slot
	decidedKilowatts uint32
	// refusedLastSlots holds the end of the lifetime of each source's undeliverable request, until the controller gets a new lease.
	refusedLastSlots map[model.Source]model.Slot
}

// addEvent is an observer of the backend's events.
func (m *requestMonitor) addEvent(event *model.Event) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch event.Kind {
	case model.EventOutputChanged:
		if m.outputKilowatts = event.Output.Kilowatts; m.lowestKilowatts <= m.outputKilowatts {
			m.lowestKilowatts = 0 // The wait has ended, even if the output falls before the next proposal.
		}
	case model.EventDecided:
		if event.Decision.HasOutput && event.Slot > m.decidedSlot {
			m.decidedSlot, m.decidedKilowatts = event.Slot, event.Decision.OutputKilowatts
		}
	case model.EventProposed:
		m.addProposal(event.Slot, event.Decision.Kilowatts)
	case model.EventProposalUndeliverable:
		m.addRefusedRequest(event.Slot, event.Request)
	case model.EventLive, model.EventLease:
		m.refusedLastSlots = nil
	default:
	}
}

func (m *requestMonitor) addProposal(slot model.Slot, kilowatts uint32) {
	if kilowatts <= m.outputKilowatts {
		return
	}
	if gap := slot - m.getLastSlot(slot); gap < 0 || gap > maxProposalGapSlots || m.lowestKilowatts == 0 {
		m.sinceSlot, m.lowestKilowatts = slot, kilowatts
	}
	m.lastSlot, m.lowestKilowatts = slot, min(m.lowestKilowatts, kilowatts)
}

func (m *requestMonitor) addRefusedRequest(slot model.Slot, request *model.ProposalRequest) {
	m.addProposal(slot, request.Kilowatts)
	if m.refusedLastSlots == nil {
		m.refusedLastSlots = map[model.Source]model.Slot{}
	}
	maps.DeleteFunc(m.refusedLastSlots, func(source model.Source, last model.Slot) bool { return last < slot || source == request.Source })
	if request.Kilowatts > m.outputKilowatts {
		m.refusedLastSlots[request.Source] = slot + model.Slot(request.SlotCount)
	}
}

// getLastSlot returns the last slot in which a source has asked for more than the output, as of currentSlot.
func (m *requestMonitor) getLastSlot(currentSlot model.Slot) model.Slot {
	lastSlot := m.lastSlot
	for _, last := range m.refusedLastSlots {
		lastSlot = max(lastSlot, min(last, currentSlot))
	}
	return lastSlot
}

// findUnservedRequest returns nil if there is none at the time of status.
func (m *requestMonitor) findUnservedRequest(status *model.Status) *client.UnservedRequest {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lastSlot := m.getLastSlot(status.Slot)
	isOverdue := lastSlot-m.sinceSlot > model.Slot(status.ActionDelay+serviceTimeoutSlots)
	outputKilowatts := status.Output.Kilowatts
	if status.Maintenance != model.MaintenanceOff {
		// The controller's own output does not follow the cluster's.
		outputKilowatts = max(outputKilowatts, m.decidedKilowatts)
	}
	if !isOverdue || status.Slot-lastSlot > maxProposalGapSlots || m.lowestKilowatts <= outputKilowatts {
		return nil
	}
	return &client.UnservedRequest{Kilowatts: int64(m.lowestKilowatts), SinceSlot: int64(m.sinceSlot)}
}
