package specification

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// allowAbsentRelease takes a "release --absent" that can have been pending since firstSlot. It may end the holds of
// a site that has been absent since, and those of earlier processes, but no other.
func (m *Model) allowAbsentRelease(firstSlot model.Slot) {
	m.lastSetpoint.Low = 0
	for index := range m.sites {
		s := &m.sites[index]
		if s.presentRun <= int(m.slot-firstSlot) {
			s.allowEnd(m.slot)
		}
		for _, owner := range s.sources {
			owner.allowEnd(m.slot, m.slot)
		}
	}
}

// completeAbsentRelease ends the holds of each site that has been absent since before the slots, and the inheritance
// of each that was present in all of them.
func (m *Model) completeAbsentRelease(applied slotRange) {
	isLastSetpointHeld := m.lastSetpointSlot < applied.earliest && m.heldThrough >= applied.earliest-1
	for index := range m.sites {
		if s := &m.sites[index]; s.absentRun > int(m.slot-applied.earliest)+1 {
			// Refused slots must not keep the setpoint of a hold that the command ends.
			if s.endWrites(applied); isLastSetpointHeld && int(m.lastProposer) == index && s.boundEnd > m.slot {
				m.lastSetpoint.High = 0
			}
		} else if s.presentRun > int(m.slot-applied.earliest) {
			s.setUnknown(false)
		}
	}
}

// observeRequest restarts absent_hold_timeout_ms if a running site asks for load to be shed.
func (l *commandLog) observeRequest(asked *request, proposal model.Proposal, isPresent bool, slot model.Slot) {
	if asked.hasPositiveHold && isPresent {
		l.lastRequestSlot.earliest = slot
	}
	if asked.live > 0 || proposal.Kilowatts > 0 {
		l.lastRequestSlot.latest = slot
	}
}

// applyTimeout allows the release by absent_hold_timeout_ms within responseSlots of its time, and then requires it.
func (m *Model) applyTimeout() {
	log, timeout, margin := &m.commands, countSlots(m.cluster.Policy.AbsentHoldTimeout), model.Slot(m.responseSlots)
	if timeout == 0 || !m.isResponsive {
		log.lastRequestSlot.latest = m.slot
	}
	if timeout > 0 && m.slot >= log.lastRequestSlot.earliest+timeout-margin {
		if log.timeoutSlots.latest < m.slot {
			log.timeoutSlots.earliest = m.slot
		}
		log.timeoutSlots.latest = m.slot + maxPendingSlots
	}
	if m.slot <= log.timeoutSlots.latest {
		m.allowAbsentRelease(max(log.timeoutSlots.earliest, m.slot-maxPendingSlots))
	}
	if timeout > 0 && m.slot == log.lastRequestSlot.latest+timeout+2*margin {
		m.completeAbsentRelease(slotRange{log.lastRequestSlot.latest + 1, m.slot})
	}
}
