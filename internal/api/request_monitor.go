package api

import (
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
}

// addEvent is an observer of the backend's events.
func (m *requestMonitor) addEvent(event *model.Event) {
	if event.Kind != model.EventProposed && event.Kind != model.EventProposalUndeliverable && event.Kind != model.EventOutputChanged {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if event.Kind == model.EventOutputChanged {
		if m.outputKilowatts = event.Output.Kilowatts; m.lowestKilowatts <= m.outputKilowatts {
			m.lowestKilowatts = 0 // The wait has ended, even if the output falls before the next proposal.
		}
	} else if event.Decision.Kilowatts > m.outputKilowatts {
		if gap := event.Slot - m.lastSlot; gap < 0 || gap > maxProposalGapSlots || m.lowestKilowatts == 0 {
			m.sinceSlot, m.lowestKilowatts = event.Slot, event.Decision.Kilowatts
		}
		m.lastSlot, m.lowestKilowatts = event.Slot, min(m.lowestKilowatts, event.Decision.Kilowatts)
	}
}

// findUnservedRequest returns nil if there is none at the time of status.
func (m *requestMonitor) findUnservedRequest(status *model.Status) *client.UnservedRequest {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isOverdue := m.lastSlot-m.sinceSlot > model.Slot(status.ActionDelay+serviceTimeoutSlots)
	if !isOverdue || status.Slot-m.lastSlot > maxProposalGapSlots || m.lowestKilowatts <= status.Output.Kilowatts {
		return nil
	}
	return &client.UnservedRequest{Kilowatts: int64(m.lowestKilowatts), SinceSlot: int64(m.sinceSlot)}
}
