package bounds

import (
	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// replicationSlots is the time within which two armed controllers without a fault must have exchanged and stored their copies: 5 s.
const replicationSlots = 20

// levels holds, for one slot, the values that confirmation_count sites reach.
type levels struct {
	// proposed counts every proposal for the slot. active counts the standing requests that can be active,
	// running those that certainly are, and armed those of them whose controllers are armed and listed.
	proposed, active, running, armed uint32
	// certain and possible bound the standing requests on record, active or not.
	certain, possible uint32
	// highestOneSlot is the highest proposal that is not standing, of any one site.
	highestOneSlot uint32

	hasProposal, mayHaveStandingRequest, hasStandingRequest bool
}

// replica is a controller as a member of replica groups.
type replica struct {
	// reliableSince is the first of the consecutive slots in which it has been armed, listed and free of faults.
	reliableSince model.Slot
	// isUnverified is set from a start until it must have compared its copies with those of the other members.
	isUnverified bool
}

// requestLog follows each site's requests, and which members of its replica group must have them.
type requestLog struct {
	confirmationCount int
	sites             []site
	replicas          []replica
	// slot is the present slot. No write that has begun by then has a first slot after newestFirstSlot.
	slot, newestFirstSlot model.Slot
	// disturbedSlot is the last slot in which a listed controller was not reliable.
	disturbedSlot model.Slot
}

func newRequestLog(groups [][]model.NodeID, confirmationCount int) requestLog {
	log := requestLog{confirmationCount: max(confirmationCount, 1), sites: make([]site, len(groups)), replicas: make([]replica, len(groups))}
	for id, group := range groups {
		log.sites[id].group = group
	}
	return log
}

// AddRequest takes a KindRequested record.
func (m *Model) AddRequest(record *history.Record) {
	owner := &m.requests.sites[record.Controller]
	owner.upcoming = append(owner.upcoming, newWrite(record))
}

// AddCrash takes the end of a controller's process.
func (m *Model) AddCrash(id model.NodeID, slot model.Slot) {
	for _, writes := range [][]write{m.requests.sites[id].writes, m.requests.sites[id].upcoming} {
		for index := range writes {
			writes[index].crashSlot = min(writes[index].crashSlot, slot)
		}
	}
}

func (l *requestLog) beginSlot(seen *Observation) {
	l.slot = seen.Slot
	l.updateReplicas(seen)
	for id := range l.sites {
		owner := &l.sites[id]
		for len(owner.upcoming) > 0 && owner.upcoming[0].first.earliest <= l.slot {
			l.newestFirstSlot = max(l.newestFirstSlot, owner.upcoming[0].first.latest)
			owner.writes, owner.upcoming = append(owner.writes, owner.upcoming[0]), owner.upcoming[1:]
		}
		if len(owner.writes) > 0 {
			l.updateCopies(owner, seen)
		}
	}
}

func (l *requestLog) updateReplicas(seen *Observation) {
	for id := range seen.Absent.Union(seen.Disarmed).Union(seen.Impaired).EachSet() {
		if l.replicas[id].reliableSince = l.slot + 1; !seen.Absent.Test(id) {
			l.disturbedSlot = l.slot
		}
	}
	for id := range l.replicas {
		member := &l.replicas[id]
		isVerified := l.slot-max(member.reliableSince, l.disturbedSlot) >= replicationSlots
		member.isUnverified = seen.Started.Test(uint(id)) || member.isUnverified && !isVerified
	}
}

func (l *requestLog) updateCopies(owner *site, seen *Observation) {
	absent, diskLost := owner.selectMembers(seen.Absent.Test), owner.selectMembers(seen.DiskLost.Test)
	reliable := owner.selectMembers(func(id uint) bool {
		return l.slot-l.replicas[id].reliableSince >= replicationSlots && !l.replicas[id].isUnverified
	})
	var replicated memberSet
	for index := len(owner.writes) - 1; index >= 0; index-- {
		w := &owner.writes[index]
		if reliable&1 != 0 && l.slot-w.first.latest >= replicationSlots && l.slot < w.crashSlot {
			replicated = reliable
		}
		w.stored, w.continuous = w.stored&^diskLost|replicated, w.continuous&^absent|replicated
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
		owner := &l.sites[id]
		if current := owner.findCurrentWrite(l.slot); current != nil && (id == seen.Decision.Proposer || len(candidates) == l.confirmationCount) {
			current.continuous |= owner.getAllMembers() &^ owner.selectMembers(seen.Absent.Test)
		}
	}
}

func (l *requestLog) getLevels(seen *Observation) (present levels) {
	var proposed, active, running, armed, certain, possible ConfirmedLevel
	for id := range l.sites {
		activeLevel, recorded, proposal := l.sites[id].getActiveLevel(l.slot), l.sites[id].getRecordedRequest(l.slot), seen.Proposals[id]
		proposed.AddSite(proposal.Kilowatts)
		active.AddSite(activeLevel.High)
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
	count := l.confirmationCount
	present.proposed, present.active, present.armed = proposed.GetKilowatts(count), active.GetKilowatts(count), armed.GetKilowatts(count)
	present.running, present.certain, present.possible = running.GetKilowatts(count), certain.GetKilowatts(count), possible.GetKilowatts(count)
	return present
}

// canStateAllSites reports whether each replica group has a listed member, and no listed controller can have an unverified copy.
func (l *requestLog) canStateAllSites(seen *Observation) bool {
	for id := range l.sites {
		owner := &l.sites[id]
		if owner.selectMembers(seen.Absent.Test) == owner.getAllMembers() || l.replicas[id].isUnverified && !seen.Absent.Test(uint(id)) {
			return false
		}
	}
	return true
}
