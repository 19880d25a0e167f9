package bounds

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// replicationSlots is the time within which two armed controllers without a fault must have exchanged and stored their copies: 5 s.
const replicationSlots = 20

// levels holds, for one slot, the values that confirmation_count sites reach.
type levels struct {
	// proposed counts the slot's proposals that no command has ended. active counts the standing requests that can be active,
	// running those that certainly are, and armed those of them whose controllers are armed and listed.
	proposed, active, running, armed uint32
	// certain and possible bound the standing requests on record, active or not.
	certain, possible uint32
	// confirmed is the highest hold that was just confirmed, if one site suffices for a rise. The floor must have reached it.
	confirmed uint32
	// activeSites holds the values from which active is taken, and proposedSites those of proposed and the ones that the slot does not admit.
	activeSites, proposedSites ConfirmedLevel
	// highestOneSlot is the highest proposal that is not standing, of any one site.
	highestOneSlot uint32

	hasProposal, mayHaveStandingRequest, hasStandingRequest bool
}

// requestLog follows each site's requests, and which members of its replica group must have them.
type requestLog struct {
	// admission has the members and caps of the present slot. It is nil in the first epoch, in which the first initialSize sites may propose any value.
	admission                      *model.Cluster
	initialSize, confirmationCount int
	// previousAdmission applied through admissionSlot.
	previousAdmission *model.Cluster
	admissionSlot     model.Slot
	// The floor stays while as many sites hold it as confirmed it, or as any later epoch requires. That number is from minFloorCount to maxFloorCount.
	minFloorCount, maxFloorCount int
	// sites holds the sources of each controller, and sources those of all.
	sites    [][]*source
	sources  []*source
	replicas []replica
	// slot is the present slot. No write that has begun by then has a first slot after newestFirstSlot.
	slot, newestFirstSlot model.Slot
	// lastMultiSiteSlot is the last slot in which a rise needed several sites, or 0.
	lastMultiSiteSlot model.Slot
}

func newRequestLog(groups [][]model.NodeID, confirmationCount int) requestLog {
	log := requestLog{confirmationCount: max(confirmationCount, 1), sites: make([][]*source, len(groups)), replicas: make([]replica, len(groups))}
	log.minFloorCount, log.maxFloorCount = log.confirmationCount, log.confirmationCount
	for id, group := range groups {
		if log.addSource(model.NodeID(id), group); len(group) > 0 {
			log.initialSize++
		}
	}
	return log
}

func (l *requestLog) addSource(id model.NodeID, group []model.NodeID) {
	added := &source{site: int(id), group: group}
	l.sites[id], l.sources = append(l.sites[id], added), append(l.sources, added)
}

// AddUnrecordedSources gives each site a further source, which proposes for single slots and has no KindRequested records.
func (m *Model) AddUnrecordedSources() {
	for id, sources := range m.requests.sites {
		m.requests.addSource(model.NodeID(id), sources[0].group)
	}
}

// AddRequest takes a KindRequested record. All those of a controller have one source.
func (m *Model) AddRequest(record *history.Record) {
	owner := m.requests.sites[record.Controller][0]
	owner.upcoming = append(owner.upcoming, newWrite(record))
}

// AddConfirmation takes a KindRequestConfirmed record.
func (m *Model) AddConfirmation(record *history.Record) {
	upcoming := m.requests.sites[record.Controller][0].upcoming
	for index := len(upcoming) - 1; index >= 0; index-- {
		if upcoming[index].requestedAt == record.Until.Truncate(history.Resolution) {
			upcoming[index].setConfirmationTime(record.At)
			return
		}
	}
}

// ClientRequest is a proposal or withdrawal as its client knows it.
type ClientRequest struct {
	Controller model.NodeID
	// SourceIndex numbers the clients of the controller from 0.
	SourceIndex int
	Kilowatts   uint32
	// EarliestSlot and LatestSlot bound the first slot of the request.
	EarliestSlot, LatestSlot model.Slot
	// SlotCount is the lifetime, or 0 for a withdrawal.
	SlotCount         model.Slot
	HoldsUntilLowered bool
	// ConfirmedAt is the time of the reply that reported success, or 0.
	ConfirmedAt time.Duration
}

// AddClientRequest takes the requests of each source in the order in which they were sent.
func (m *Model) AddClientRequest(request ClientRequest) {
	log, id := &m.requests, request.Controller
	for len(log.sites[id]) <= request.SourceIndex {
		log.addSource(id, log.sites[id][0].group)
	}
	added := write{
		kilowatts: Range{request.Kilowatts, request.Kilowatts}, first: slotRange{request.EarliestSlot, request.LatestSlot},
		activeEnd: slotRange{request.EarliestSlot + request.SlotCount, request.LatestSlot + request.SlotCount}, crashSlot: noSlot,
	}
	added.setHoldEnd(int64(request.SlotCount), request.HoldsUntilLowered)
	if request.ConfirmedAt != 0 {
		added.setConfirmationTime(request.ConfirmedAt)
	}
	owner := log.sites[id][request.SourceIndex]
	owner.upcoming = append(owner.upcoming, added)
}

// AddCrash takes the end of a controller's process.
func (m *Model) AddCrash(id model.NodeID, slot model.Slot) {
	for _, owner := range m.requests.sites[id] {
		for _, writes := range [][]write{owner.writes, owner.upcoming} {
			for index := range writes {
				writes[index].crashSlot = min(writes[index].crashSlot, slot)
			}
		}
	}
}

func (l *requestLog) beginSlot(seen *Observation) {
	l.slot = seen.Slot
	l.updateReplicas(seen)
	if l.confirmationCount > 1 {
		l.lastMultiSiteSlot = l.slot
	}
	for _, owner := range l.sources {
		for len(owner.upcoming) > 0 && owner.upcoming[0].first.earliest <= l.slot {
			l.newestFirstSlot = max(l.newestFirstSlot, owner.upcoming[0].first.latest)
			owner.upcoming[0].mayBeDropped = l.exceedsCap(model.NodeID(owner.site), &owner.upcoming[0])
			owner.writes, owner.upcoming = append(owner.writes, owner.upcoming[0]), owner.upcoming[1:]
		}
		if len(owner.writes) > 0 {
			l.applyAdmission(owner)
			l.updateCopies(owner, seen)
		}
	}
}

func (l *requestLog) updateCopies(owner *source, seen *Observation) {
	absent, diskLost := owner.selectMembers(seen.Absent.Test), owner.selectMembers(seen.DiskLost.Test)
	reliable := owner.selectMembers(func(id uint) bool { return l.isLongReliable(id) && !l.replicas[id].isUnverified })
	mayBeLost := l.replicas[owner.site].mayHaveLostWrites(len(owner.group))
	var replicated memberSet
	for index := len(owner.writes) - 1; index >= 0; index-- {
		w := &owner.writes[index]
		if reliable&1 != 0 && l.slot-w.first.latest >= replicationSlots && l.slot < w.crashSlot && !w.mayBeDropped {
			replicated = reliable
		}
		w.stored, w.continuous = w.stored&^diskLost|replicated, w.continuous&^absent|replicated
		w.isDurable = (w.isDurable || w.confirmedSlot == l.slot || replicated.getSize() >= max(2, len(owner.group)-1)) && !mayBeLost
	}
	if current := owner.findCurrentWrite(l.slot); current != nil && seen.Decision.HasOutput {
		current.continuous |= 1 &^ absent
	}
	owner.compactWrites()
}

// adoptConfirmingRequests gives the requests that confirm a marked setpoint to the members that hold its decision. A client sees only
// the proposer, so the others are known only if no further site can have asked for as much.
func (l *requestLog) adoptConfirmingRequests(seen *Observation) {
	var candidates []model.NodeID
	for id, proposal := range seen.Proposals {
		if proposal.Present && proposal.Kilowatts >= seen.Decision.Kilowatts {
			candidates = append(candidates, model.NodeID(id))
		}
	}
	for _, id := range candidates {
		owner := l.findOnlySource(id, seen.Decision.Kilowatts)
		if owner == nil {
			continue
		}
		if current := owner.findCurrentWrite(l.slot); current != nil && (id == seen.Decision.Proposer || len(candidates) == l.confirmationCount) {
			holders := owner.getAllMembers() &^ owner.selectMembers(seen.Absent.Test)
			current.stored, current.continuous = current.stored|holders, current.continuous|holders
		}
	}
}

// findOnlySource returns the source of controller id that has proposed at least kilowatts, or nil if several can have.
func (l *requestLog) findOnlySource(id model.NodeID, kilowatts uint32) (found *source) {
	for _, owner := range l.sites[id] {
		if slices.ContainsFunc(owner.writes, func(w write) bool { return w.kilowatts.High >= kilowatts && l.slot < w.activeEnd.latest }) || len(l.sites[id]) == 1 {
			if found != nil {
				return nil
			}
			found = owner
		}
	}
	return found
}

// getSiteRequests returns the highest active and the highest recorded request among the sources of controller id.
func (l *requestLog) getSiteRequests(id int) (active Range, recorded recordedRequest) {
	for _, owner := range l.sites[id] {
		other := owner.getRecordedRequest(l.slot)
		active = active.getMaximum(owner.getActiveLevel(l.slot))
		recorded = recordedRequest{recorded.kilowatts.getMaximum(other.kilowatts), recorded.mayExist || other.mayExist, recorded.exists || other.exists}
	}
	return active, recorded
}

func (l *requestLog) getLevels(seen *Observation) (present levels) {
	var proposed, running, armed, certain, possible ConfirmedLevel
	for id := range l.sites {
		activeLevel, recorded := l.getSiteRequests(id)
		proposal := seen.Proposals[id]
		if slices.ContainsFunc(l.sites[id], func(owner *source) bool { return owner.mayPropose(l.slot) }) {
			if present.proposedSites.AddSite(proposal.Kilowatts); l.isAdmitted(id, proposal.Kilowatts) {
				proposed.AddSite(proposal.Kilowatts)
			}
		}
		present.activeSites.AddSite(min(activeLevel.High, l.getCap(id)))
		running.AddSite(activeLevel.Low)
		certain.AddSite(recorded.kilowatts.Low)
		possible.AddSite(max(recorded.kilowatts.High, activeLevel.High))
		if !seen.Absent.Test(uint(id)) && !seen.Disarmed.Test(uint(id)) {
			armed.AddSite(activeLevel.Low)
		}
		present.hasProposal = present.hasProposal || proposal.Present
		if proposal.Kilowatts > activeLevel.High {
			present.highestOneSlot = max(present.highestOneSlot, proposal.Kilowatts)
		}
		present.mayHaveStandingRequest, present.hasStandingRequest = present.mayHaveStandingRequest || recorded.mayExist, present.hasStandingRequest || recorded.exists
	}
	// An unchanged rewrite is confirmed at once, also while a lower confirmation count has yet to raise the floor.
	if l.lastMultiSiteSlot == 0 || l.slot-l.lastMultiSiteSlot > maxResponseSlots {
		for _, owner := range l.sources {
			present.confirmed = max(present.confirmed, owner.getConfirmedKilowatts(l.slot))
		}
	}
	count := l.confirmationCount
	present.proposed, present.active, present.armed = proposed.GetKilowatts(count), present.activeSites.GetKilowatts(count), armed.GetKilowatts(count)
	present.running, present.certain, present.possible = running.GetKilowatts(count), certain.GetKilowatts(l.maxFloorCount), possible.GetKilowatts(l.minFloorCount)
	return present
}
