package consensus

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// wideSetCommitteeSize is the committee size from which round 1 has five coordinators. In
// a smaller committee, a second round is short enough to replace two that die.
const wideSetCommitteeSize = 17

// Quorums holds the committee's thresholds.
type Quorums struct {
	CommitteeSize int
	// Majority is the quorum for promises and votes.
	Majority  int
	MaxFaults int
}

// NewQuorums sizes the committee: 2t+1, plus slack so that a lost datagram
// does not cost a round while t members are down. The size is odd.
func NewQuorums(controllerCount, maxFaults int) Quorums {
	size := model.GetCommitteeSize(controllerCount, maxFaults)
	return Quorums{CommitteeSize: size, Majority: size/2 + 1, MaxFaults: maxFaults}
}

// GetPreparedSetSize returns the number of coordinators of PreparedBallot. Acceptors that
// disagree on it can accept two values in that ballot, so a change needs a new wire version.
func (q Quorums) GetPreparedSetSize() int {
	if q.CommitteeSize >= wideSetCommitteeSize {
		return 5
	}
	return CoordinatorsPerRound
}

// GetSlack returns how many members beyond MaxFaults a majority can do without.
func (q Quorums) GetSlack() int { return q.CommitteeSize - q.Majority - q.MaxFaults }

// GetOldDiskLimit returns how many old disks the output chain survives. Without slack, the one costs availability:
// while MaxFaults members are down, a further one that restarts stops the cluster.
func (q Quorums) GetOldDiskLimit() int { return max(q.GetSlack(), 1) }

// GetHorizonQuorum returns the replies that a horizon read needs at least: as many as
// are available with t members down. It shares GetSlack()+1 members with every
// majority, so it tolerates GetSlack() old or empty disks.
func (q Quorums) GetHorizonQuorum() int { return q.CommitteeSize - q.MaxFaults }

// GetRecoveryQuorum returns the replies that each phase of recovery needs when restartedCount of the repliers may have lost their vote,
// and lostCount of those know that they have. A majority of the repliers is then intact if at most MaxFaults disks are lost, or none is old.
func (q Quorums) GetRecoveryQuorum(restartedCount, lostCount int) int {
	return q.Majority + max(lostCount, min(restartedCount, q.MaxFaults))
}

// Integrity is what a controller knows about its vote and its decision of a slot. The values are part of the wire format.
type Integrity uint8

const (
	// IntegrityIntact means that the running process has seen every write for the slot.
	IntegrityIntact Integrity = iota
	// IntegrityRestarted means that the disk can be an old copy.
	IntegrityRestarted
	// IntegrityLost means that the disk has been empty or corrupt since the slot, or has lost the slot's record.
	IntegrityLost
)

// integrityTally counts the replies to one phase of recovery or adoption.
type integrityTally struct{ replyCount, restartedCount, lostCount int }

func (t *integrityTally) addReply(integrity Integrity) {
	if t.replyCount++; integrity != IntegrityIntact {
		t.restartedCount++
	}
	if integrity == IntegrityLost {
		t.lostCount++
	}
}

func (t *integrityTally) removeReply(integrity Integrity) {
	var removed integrityTally
	removed.addReply(integrity)
	*t = integrityTally{t.replyCount - 1, t.restartedCount - removed.restartedCount, t.lostCount - removed.lostCount}
}

func (t *integrityTally) hasQuorum(quorums Quorums) bool {
	return t.replyCount >= quorums.GetRecoveryQuorum(t.restartedCount, t.lostCount)
}
