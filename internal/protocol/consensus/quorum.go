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

// GetRecoveryQuorum returns the replies that each phase of recovery needs when
// restartedCount of the repliers have restarted since the slot. It intersects
// every majority in an intact disk if at most MaxFaults disks are old or empty.
func (q Quorums) GetRecoveryQuorum(restartedCount int) int {
	return q.Majority + min(restartedCount, q.MaxFaults)
}
