package bounds

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// replica is a controller, and the members of its own replica group.
type replica struct {
	// reliableSince is the first of the consecutive slots in which it has been armed, listed and free of faults.
	// disturbedSlot is the last slot in which a listed member was not.
	reliableSince, disturbedSlot model.Slot
	// isUnverified is set from a start until it must have verified its own record. isCrashLooping adds that it has started again meanwhile.
	isUnverified, isCrashLooping bool
	// verified holds the members that must have verified their copy since their last start. diskLost holds those of the others that have lost a disk.
	verified, diskLost memberSet
	// diskOld holds those of diskLost whose disk can pass for intact, and incoming those that have only joined the group.
	diskOld, incoming memberSet
}

// mayHaveLostWrites reports whether the group is beyond the assumptions: since they last verified their copies, two members have got old disks, or all but one have lost theirs.
func (r *replica) mayHaveLostWrites(groupSize int) bool {
	return r.diskOld.getSize() >= 2 || r.diskLost != r.incoming && r.diskLost.getSize() >= groupSize-1
}

// hasReadQuorum reports whether s has the site or two replicas.
func (s memberSet) hasReadQuorum() bool { return s&1 != 0 || s.getSize() >= 2 }

// canVerify reports whether members can verify their copies by exchanging them.
func (r *replica) canVerify(members, group memberSet) bool {
	return (members & r.verified).hasReadQuorum() || members == group || (members&^r.diskLost).getSize() >= 3
}

func (l *requestLog) updateReplicas(seen *Observation) {
	unreliable := seen.Absent.Union(seen.Disarmed).Union(seen.Impaired)
	for id := range unreliable.EachSet() {
		l.replicas[id].reliableSince = l.slot + 1
	}
	for id := range l.replicas {
		site, owner := &l.replicas[id], l.sites[id][0]
		group, absent := owner.getAllMembers(), owner.selectMembers(seen.Absent.Test)
		if owner.selectMembers(unreliable.Test)&^absent != 0 {
			site.disturbedSlot = l.slot
		}
		site.verified, site.diskLost = site.verified&^owner.selectMembers(seen.Started.Test), site.diskLost|owner.selectMembers(seen.DiskLost.Test)
		if reliable := owner.selectMembers(l.isLongReliable); site.canVerify(reliable, group) {
			site.verified, site.diskLost = site.verified|reliable, site.diskLost&^reliable
		}
		site.diskOld = (site.diskOld | owner.selectMembers(seen.DiskOld.Test)) & site.diskLost
		site.incoming &= site.diskLost &^ owner.selectMembers(seen.DiskLost.Test)
		if seen.Started.Test(uint(id)) {
			site.isUnverified, site.isCrashLooping = true, site.isUnverified
		} else if site.verified&1 != 0 && l.slot-site.disturbedSlot >= replicationSlots {
			site.isUnverified, site.isCrashLooping = false, false
		}
	}
}

func (l *requestLog) isLongReliable(id uint) bool {
	return l.slot-l.replicas[id].reliableSince >= replicationSlots
}

func (l *requestLog) hasRestarted(id uint) bool { return l.replicas[id].isUnverified }

// mayMajorityLackCensus reports whether a listed controller has a fault, and most listed ones are disarmed. In a one-way
// partition, the side that receives everything marks each slot, but its certificates do not reach the other side's coordinators.
func (l *requestLog) mayMajorityLackCensus(seen *Observation) bool {
	listedCount, disarmedCount, hasFault := 0, 0, false
	for id := range uint(len(l.sites)) {
		if len(l.sites[id][0].group) > 0 && !seen.Absent.Test(id) {
			listedCount, hasFault = listedCount+1, hasFault || seen.Impaired.Test(id)
			if seen.Disarmed.Test(id) {
				disarmedCount++
			}
		}
	}
	return hasFault && 2*disarmedCount > listedCount
}

// canStateAllSites reports as isComplete that each site has verified its record, or is absent and has two listed replicas whose copies are verified, or need only one exchange.
// isVerifiable also allows sites that have restarted once, and have such replicas and no member with a fault.
func (l *requestLog) canStateAllSites(seen *Observation) (isComplete, isVerifiable bool) {
	if l.mayMajorityLackCensus(seen) {
		return false, false
	}
	isComplete = true
	for id := range l.sites {
		site, owner := &l.replicas[id], l.sites[id][0]
		present := owner.getAllMembers() &^ owner.selectMembers(seen.Absent.Test)
		isImpaired := present&owner.selectMembers(seen.Impaired.Test) != 0
		// A controller that restarts quickly is absent in the slot, and yet listed.
		switch isListed := present&1 != 0 || seen.Started.Test(uint(id)); {
		case len(owner.group) == 0, isListed && !site.isUnverified:
		case !isListed && !isImpaired && site.canVerify(present, owner.getAllMembers()) && present&owner.selectMembers(l.hasRestarted) == 0:
		case !(present & site.verified).hasReadQuorum() || isListed && (site.isCrashLooping || isImpaired):
			return false, false
		case isListed:
			isComplete = false
		}
	}
	return isComplete, true
}
