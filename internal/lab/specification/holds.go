package specification

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// maxExactHolders is the number of sites with a positive bound up to which no bound may be rounded up.
	maxExactHolders = 3
	// maxExactSources is the number of sources of one site up to which their holds are not rounded up to each other.
	maxExactSources = 4
	// With over maxUnpacedHolders among over maxUnpacedSites, a request can wait for its bound until the setpoint has not risen
	// for pacedResponseFactor times responseSlots. It gets no successful reply meanwhile.
	maxUnpacedHolders, maxUnpacedSites, pacedResponseFactor = 4, 64, 3
	// maxUnpacedFastSites replaces maxUnpacedSites if all acceptors have links of at least minFastKbitPerSecond.
	maxUnpacedFastSites, minFastKbitPerSecond = 384, 1000
)

// site follows the sources of one controller.
type site struct {
	sources []*source
	// crashSlots holds the slots, from the present one on, in which its process ends.
	crashSlots []model.Slot
	// blockedSlot is the last slot in which it was certainly blocked.
	blockedSlot model.Slot
	// hasUnknownSources is isUnknown for the sources that have never written to this site.
	hasUnknownSources bool
	// awaitsDecision is set from a crash until a slot with an output has the site. Only that shows it what it inherits.
	// It also ends after FaultFreeResponseSlots without a fault, because no stall may last that long.
	awaitsDecision bool
	// presentRun and absentRun count the slots since it was last absent and present. countedRun counts those of
	// presentRun in which it has also known all its holds, and so has stated them in each census.
	presentRun, absentRun, countedRun int
	// boundEnd is the first slot in which all its holds so far have expired, and those with which they were rounded.
	boundEnd model.Slot
	// roundedKilowatts is the value to which its bound can have been rounded up.
	roundedKilowatts uint32
}

// levels holds what the sites ask for in one slot.
type levels struct {
	// certain ranks the protected holds, and possible the values that may still keep load shed.
	// recent omits from those all rounding, and the holds that a counted site has ended long ago.
	certain, possible, recent Ranking
	// activeSites ranks the holds that may raise the floor, and proposedSites the proposals that no command has ended.
	activeSites, proposedSites Ranking
	// Enough armed and listed sites certainly ask for deliverable, and enough admitted proposals for proposed.
	deliverable, proposed uint32
	// replied is the highest hold that a reply has just reported as protected, if one site suffices for a rise.
	replied uint32
	// highestOneSlot is the highest proposal that is not standing, of any one site.
	highestOneSlot uint32
	// highestPossibleOneSlot also counts the proposals that are not known to be standing.
	highestPossibleOneSlot uint32

	hasProposal, mayHaveHold, hasHold bool
}

func (s *site) getUnretractedKilowatts(firstSlot model.Slot) (kilowatts uint32) {
	for _, owner := range s.sources {
		kilowatts = max(kilowatts, owner.unretracted.getKilowatts(firstSlot))
	}
	return kilowatts
}

// getBound returns the highest value with which the site may count while no census counts it.
func (s *site) getBound() uint32 { return max(s.getUnretractedKilowatts(0), s.roundedKilowatts) }

func (s *site) setUnknown(isUnknown bool) {
	s.hasUnknownSources = isUnknown
	for _, owner := range s.sources {
		owner.isUnknown = isUnknown
	}
}

// isInheriting reports whether a source that has asked for load is unknown. No other source can have a bound,
// unless hasRenamedSources is set.
func (s *site) isInheriting(hasRenamedSources bool) bool {
	return hasRenamedSources && s.hasUnknownSources ||
		slices.ContainsFunc(s.sources, func(owner *source) bool { return owner.isUnknown && owner.boundEnd != 0 })
}

func (s *site) allowEnd(slot model.Slot) {
	for _, owner := range s.sources {
		owner.allowEnd(slot, noSlot)
	}
}

func (s *site) endWrites(applied slotRange) {
	s.roundedKilowatts = 0
	for _, owner := range s.sources {
		owner.endWrites(applied)
	}
}

// beginWrites starts the writes of the slot, and takes its replies and crashes.
func (m *Model) beginWrites(seen *Observation) {
	// A client sees only the proposer, so the other confirming sites are known only if no further one asks for as much.
	areConfirmersKnown := seen.countConfirmingSites() == m.getRequiredCount()
	for index := range m.sites {
		id, s := model.NodeID(index), &m.sites[index]
		isAbsent := seen.Absent.Test(uint(id)) || !m.admission.IsMember(id)
		s.presentRun = extendRun(s.presentRun, !isAbsent)
		s.absentRun = extendRun(s.absentRun, isAbsent && !seen.Acknowledged.Test(uint(id)))
		for _, owner := range s.sources {
			for ; len(owner.upcoming) > 0 && owner.upcoming[0].first.earliest <= m.slot; owner.upcoming = owner.upcoming[1:] {
				begun := owner.upcoming[0]
				if count := len(owner.writes); count > 0 {
					end := owner.writes[count-1].holdEnd.latest
					begun.followsExpiredHold = end != 0 && end <= m.slot
				}
				begun.mayBeRefused = m.exceedsCap(id, &begun) || !m.admission.IsMember(id)
				if owner.writes, owner.isUnknown = append(owner.writes, begun), false; len(owner.writes) > maxWrites {
					owner.mergeOldestWrites()
				}
				if begun.kilowatts.High > 0 && begun.holdEnd.latest > m.slot {
					owner.unretracted.addValue(m.slot, begun.kilowatts.High)
					s.boundEnd, owner.boundEnd = max(s.boundEnd, begun.holdEnd.latest), max(owner.boundEnd, begun.holdEnd.latest)
				}
			}
			isConfirmer := seen.Decision.HasOutput && seen.isConfirmingSite(index) && (areConfirmersKnown || seen.Decision.Proposer == id)
			m.protectWrites(s, owner, isConfirmer && len(s.sources) == 1)
		}
		s.awaitsDecision = s.awaitsDecision && (isAbsent || !seen.Decision.HasOutput && m.faultFreeRun < FaultFreeResponseSlots)
		for ; len(s.crashSlots) > 0 && s.crashSlots[0] <= m.slot; s.crashSlots = s.crashSlots[1:] {
			s.setUnknown(true)
			s.awaitsDecision = true
		}
		for _, owner := range s.sources {
			// A write can begin in the slot after its process has ended.
			if count := len(owner.writes); count > 0 && owner.writes[count-1].first.earliest == m.slot {
				owner.isUnknown = owner.writes[count-1].crashSlot <= m.slot
			}
		}
		if !m.cluster.IsMember(id) {
			if s.allowEnd(m.slot); slices.Contains(m.admission.Removed, id) {
				m.keepRoundedValue(s)
				s.endWrites(slotRange{m.slot, m.slot})
			}
		}
	}
}

// keepRoundedValue precedes the end of the holds of ended. If other sites can have been rounded up to its value,
// only their census shows that they hold less, as after a withdrawal.
func (m *Model) keepRoundedValue(ended *site) {
	kilowatts := ended.getUnretractedKilowatts(0)
	if kilowatts == 0 {
		return
	}
	for index := range m.sites {
		if s := &m.sites[index]; s.roundedKilowatts >= kilowatts && len(s.sources) > 0 && m.cluster.IsMember(model.NodeID(index)) {
			s.sources[0].unretracted.addValue(m.slot, kilowatts)
		}
	}
}

func mayPaceWrites(cluster *model.Cluster) bool {
	isSlow := func(id model.NodeID) bool { return cluster.GetLink(id).RateKbitPerSecond < minFastKbitPerSecond }
	size := cluster.GetSize()
	return size > maxUnpacedFastSites ||
		size > maxUnpacedSites && (cluster.Link.RateKbitPerSecond < minFastKbitPerSecond || slices.ContainsFunc(cluster.Committee, isSlow))
}

// protectWrites finds the newest write that must survive every fault: one with a successful reply, one that a decision
// names, or one whose site has been present in a working cluster for responseSlots since.
func (m *Model) protectWrites(s *site, owner *source, confirmsSetpoint bool) {
	newest := -1
	for index := range owner.writes {
		w := &owner.writes[index]
		if w.confirmedSlot == m.slot && !w.followsExpiredHold {
			owner.unretracted.discardBefore(w.first.earliest)
		}
		isNamed := confirmsSetpoint && w == owner.findCurrentWrite(m.slot)
		statedRun := min(s.presentRun, int(m.slot+1-w.first.latest))
		if w.kilowatts.High > 0 && m.holderCount > maxUnpacedHolders && mayPaceWrites(m.cluster) {
			statedRun = min(statedRun, int(m.slot-m.lastRiseSlot)) / pacedResponseFactor
		}
		isStated := m.isResponsive && statedRun >= m.responseSlots && m.slot < w.crashSlot && !w.mayBeRefused
		if w.protectedSlot == m.slot || isNamed || isStated {
			newest = index
		}
	}
	if newest >= 0 {
		owner.protectWrite(newest)
	}
}

// retractHolds forgets the earlier holds of each site that the censuses of the last responseSlots have counted.
// It returns the number of sites whose bound can be positive.
func (m *Model) retractHolds() (holderCount int) {
	for index := range m.sites {
		s := &m.sites[index]
		if m.isResponsive && s.presentRun >= m.responseSlots && s.getBound() == 0 {
			s.setUnknown(false)
		}
		for _, owner := range s.sources {
			owner.statedRun = extendRun(owner.statedRun, s.presentRun > 0 && !owner.isUnknown)
		}
		s.countedRun = extendRun(s.countedRun, s.presentRun > 0 && (s.getBound() == 0 || !s.awaitsDecision && !s.isInheriting(m.hasRenamedSources)))
		if m.retractSiteHolds(s); s.getBound() > 0 {
			holderCount++
		}
	}
	return holderCount
}

// retractSiteHolds treats each source by itself: neither the hold nor the silence of one keeps the value of another.
func (m *Model) retractSiteHolds(s *site) {
	hasExpired := func(end model.Slot) bool { return m.isResponsive && end <= m.slot-model.Slot(m.responseSlots) }
	isExact := m.isCounted(s) || hasExpired(s.boundEnd)
	if isExact {
		s.roundedKilowatts = 0
	}
	for _, owner := range s.sources {
		if isExact || hasExpired(owner.boundEnd) || m.isResponsive && owner.statedRun >= m.responseSlots {
			owner.unretracted.discardBefore(m.slot + 1 - model.Slot(m.responseSlots))
		}
	}
	if len(s.sources) > maxExactSources {
		s.roundedKilowatts = s.getBound()
	}
}

func (m *Model) isCounted(s *site) bool { return m.isResponsive && s.countedRun >= m.responseSlots }

// roundBounds allows each positive bound to rise to the highest one.
func (m *Model) roundBounds() {
	highest, end := uint32(0), model.Slot(0)
	for index := range m.sites {
		highest, end = max(highest, m.sites[index].getUnretractedKilowatts(0)), max(end, m.sites[index].boundEnd)
	}
	for index := range m.sites {
		if s := &m.sites[index]; s.getBound() > 0 {
			s.roundedKilowatts, s.boundEnd = max(s.roundedKilowatts, highest), end
		}
	}
}

func (m *Model) getLevels(seen *Observation) (present levels) {
	var admitted, deliverable Ranking
	for index := range m.sites {
		id, s, proposal := model.NodeID(index), &m.sites[index], seen.Proposals[index]
		var asked request
		mayPropose := len(s.sources) == 0
		for _, owner := range s.sources {
			owner.addToRequest(&asked, m.slot)
			mayPropose = mayPropose || owner.mayPropose(m.slot)
		}
		limit := max(m.admission.GetProposalCap(id), m.GetAcceptedKilowatts(id))
		if mayPropose && s.blockedSlot != m.slot {
			if present.proposedSites.AddSite(proposal.Kilowatts); m.admission.IsMember(id) && proposal.Kilowatts <= limit {
				admitted.AddSite(proposal.Kilowatts)
			}
		}
		if s.presentRun > 0 && !seen.Disarmed.Test(uint(id)) || m.faultFreeRun >= FaultFreeResponseSlots {
			deliverable.AddSite(asked.active.Low)
		}
		if m.getRequiredCount() == 1 && (m.previous.GetConfirmationCount() == 1 || m.slot > m.startSlot+maxStallSlots) {
			present.replied = max(present.replied, asked.replied)
		}
		present.addSite(&asked, proposal, limit, s.presentRun > 0)
		m.commands.observeRequest(&asked, proposal, s.presentRun > 0, m.slot)
	}
	present.proposed = admitted.GetKilowatts(m.getRequiredCount())
	present.deliverable = deliverable.GetKilowatts(m.getRequiredCount())
	m.rankBounds(&present)
	return present
}

func (l *levels) addSite(asked *request, proposal model.Proposal, limit uint32, isPresent bool) {
	l.activeSites.AddSite(min(asked.active.High, limit))
	l.certain.AddSite(asked.protected)
	if proposal.Kilowatts > asked.active.High {
		l.highestOneSlot = max(l.highestOneSlot, proposal.Kilowatts)
	}
	if proposal.Kilowatts > asked.active.Low {
		l.highestPossibleOneSlot = max(l.highestPossibleOneSlot, proposal.Kilowatts)
	}
	l.hasProposal, l.mayHaveHold = l.hasProposal || proposal.Present, l.mayHaveHold || asked.mayHaveHold
	l.hasHold = l.hasHold || asked.protected > 0 || asked.hasHold && isPresent
}

// rankBounds sets present.possible. Rounding may keep load shed only through a site that no census counts.
func (m *Model) rankBounds(present *levels) {
	m.holderCount = m.retractHolds()
	if present.mayHaveHold = present.mayHaveHold || m.holderCount > 0; m.holderCount > maxExactHolders {
		m.roundBounds()
	}
	for index := range m.sites {
		s := &m.sites[index]
		possible := s.getBound()
		if m.isCounted(s) {
			possible = s.getUnretractedKilowatts(0)
		}
		recent := s.getUnretractedKilowatts(0)
		if age := 2 * m.responseSlots; s.countedRun >= age {
			recent = s.getUnretractedKilowatts(m.slot - model.Slot(age))
		}
		present.possible.AddSite(possible)
		present.recent.AddSite(recent)
	}
}
