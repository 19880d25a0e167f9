package bounds

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/membership"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// maxStallSlots is the longest time for which a controller without decisions accepts proposals.
const maxStallSlots = maxActionDelay + 4

// ChangeConfiguration must precede Advance for startSlot, the first slot of the epoch of next. That slot has the restoration policy
// and the replica groups of next, but admits proposals by the members and caps of previous, and by the higher confirmation count.
// unlisted holds the controllers that were unlisted when the change was requested.
func (m *Model) ChangeConfiguration(previous, next *model.Cluster, startSlot model.Slot, unlisted []model.NodeID) {
	if previous.Policy.IsShadow && !next.Policy.IsShadow {
		m.leaveShadowMode(startSlot)
	} else if !hasSameRestoration(&m.policy, &next.Policy) {
		m.pinOutput(startSlot)
		m.restoration.changePolicy(&m.policy, startSlot)
	}
	m.policy, m.previousAdmission, m.nextAdmission = next.Policy, previous, next
	m.requests.confirmationCount = max(m.requests.confirmationCount, next.GetConfirmationCount())
	groups := make([][]model.NodeID, previous.GetSize())
	for id := range groups {
		groups[id] = m.requests.sites[id][0].group
	}
	for id, group := range membership.UpdateReplicaGroups(previous, groups, next, func(id model.NodeID) bool { return !slices.Contains(unlisted, id) }) {
		m.requests.replaceGroup(id, group)
	}
}

// leaveShadowMode is a release in slot that no restoration policy delays.
func (m *Model) leaveShadowMode(slot model.Slot) {
	release := &command{request: history.Record{Command: model.CommandRelease}, applied: slotRange{slot, slot}, hasSucceeded: true}
	m.commands.pending, m.restoration = append(m.commands.pending, release), restoration{}
}

func hasSameRestoration(a, b *model.Policy) bool {
	return a.MinHold == b.MinHold && a.RestoreStepKilowatts == b.RestoreStepKilowatts && a.RestoreInterval == b.RestoreInterval && a.RestoresOnlyOnRelease == b.RestoresOnlyOnRelease
}

// pinOutput takes a change of the restoration policy. If the old one delays a fall, the output replaces the last setpoint, and stays until the next setpoint or command.
func (m *Model) pinOutput(slot model.Slot) {
	output, demand := m.restoration.output, m.restoration.demand
	if output.High > demand.Low {
		m.lastSetpoint.High, m.lastSetpointSlot, m.mayBePinned = max(m.lastSetpoint.High, output.High), slot, true
	}
	if output.Low > demand.High && m.openKilowatts == 0 {
		// The pin does not protect a rise that was never applied.
		m.lastSetpoint.Low, m.isPinned = min(output.Low, max(m.lastSetpoint.Low, m.restoration.applied.kilowatts)), true
		m.pinnedKilowatts = output.Low
	}
}

// confirmPin extends the pin to its whole output, if seen is the first applied slot since, and requestedKilowatts cannot account for that output.
func (m *Model) confirmPin(seen *Observation, requestedKilowatts uint32) {
	if seen.ActionDelay == 0 || !seen.Decision.HasOutput {
		return
	}
	if m.isPinned && seen.Decision.OutputKilowatts == m.pinnedKilowatts && requestedKilowatts < m.pinnedKilowatts {
		m.lastSetpoint.Low = m.pinnedKilowatts
	}
	m.pinnedKilowatts = 0
}

// adoptAdmission runs after the first slot of an epoch.
func (m *Model) adoptAdmission() {
	log, count := &m.requests, m.nextAdmission.GetConfirmationCount()
	log.previousAdmission, log.admissionSlot = m.previousAdmission, log.slot
	log.admission, log.confirmationCount, m.nextAdmission = m.nextAdmission, count, nil
	log.minFloorCount, log.maxFloorCount = min(log.minFloorCount, count), min(log.maxFloorCount, count)
	// A census of a recent slot can raise the floor under the new count.
	for index := range m.recent {
		recent := &m.recent[index]
		recent.active = max(recent.active, recent.activeSites.GetKilowatts(count))
		recent.possible = max(recent.possible, recent.active)
	}
}

// isAdmitted reports whether controller id may propose kilowatts in the present slot.
func (l *requestLog) isAdmitted(id int, kilowatts uint32) bool {
	if l.admission == nil {
		return id < l.initialSize
	}
	return l.admission.IsMember(model.NodeID(id)) && kilowatts <= l.getCap(id)
}

func (l *requestLog) getCap(id int) uint32 {
	if l.admission == nil {
		return model.NoProposalCap
	}
	return max(l.admission.GetProposalCap(model.NodeID(id)), l.getAcceptedKilowatts(id))
}

// exceedsCap reports whether controller id must have refused w. It applies the previous cap until it has a decision of the new epoch, or is in a stall.
func (l *requestLog) exceedsCap(id model.NodeID, w *write) bool {
	if l.admission == nil || w.first.earliest <= l.admissionSlot+maxStallSlots && w.kilowatts.High <= l.previousAdmission.GetProposalCap(id) {
		return false
	}
	return w.kilowatts.High > l.admission.GetProposalCap(id)
}

// GetAcceptedKilowatts returns the highest proposal that controller id can still offer, of those that were within its cap when they began.
func (m *Model) GetAcceptedKilowatts(id model.NodeID) uint32 {
	return m.requests.getAcceptedKilowatts(int(id))
}

func (l *requestLog) getAcceptedKilowatts(id int) (kilowatts uint32) {
	for _, owner := range l.sites[id] {
		for _, w := range owner.writes {
			if !w.mayBeDropped && l.slot < w.activeEnd.latest {
				kilowatts = max(kilowatts, w.kilowatts.High)
			}
		}
	}
	return kilowatts
}

// applyAdmission ends the writes of a removed site, as a block does. A lower cap does not apply to the writes that have begun.
func (l *requestLog) applyAdmission(owner *source) {
	for index := range owner.writes {
		w := &owner.writes[index]
		w.mayBeDropped = w.mayBeDropped || !l.isAdmitted(owner.site, 0)
	}
	if len(owner.group) == 0 {
		owner.allowEnd(l.slot)
	}
	if l.admission != nil && slices.Contains(l.admission.Removed, model.NodeID(owner.site)) {
		owner.endWrites(slotRange{l.slot, l.slot})
	}
}

// replaceGroup keeps what is known of the members that remain. A new one is like one with an empty disk, unless it must have taken over a verified copy.
func (l *requestLog) replaceGroup(id int, group []model.NodeID) {
	site, first := &l.replicas[id], l.sites[id][0]
	previous, canHandOver := first.group, (site.verified & first.selectMembers(l.isLongReliable)).hasReadQuorum()
	convertSet := func(members memberSet) memberSet {
		return first.selectMembers(func(member uint) bool {
			index := slices.Index(previous, model.NodeID(member))
			return index >= 0 && members&(1<<index) != 0
		})
	}
	for _, owner := range l.sites[id] {
		owner.group = group
		for index := range owner.writes {
			w := &owner.writes[index]
			w.stored, w.continuous = convertSet(w.stored), convertSet(w.continuous)
		}
	}
	added := first.getAllMembers() &^ convertSet(^memberSet(0))
	site.verified, site.diskLost = convertSet(site.verified), convertSet(site.diskLost)|added
	site.diskOld, site.incoming = convertSet(site.diskOld), convertSet(site.incoming)|added
	if canHandOver {
		site.verified |= added & first.selectMembers(l.isLongReliable)
	}
}
