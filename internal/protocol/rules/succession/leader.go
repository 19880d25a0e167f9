package succession

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// randomBallotBits make a ballot unique without durable state or a clock.
const randomBallotBits = 40

// GetNextBallot returns a ballot above highest. randomBits must be drawn anew for each ballot.
func GetNextBallot(highest model.Ballot, randomBits uint64) model.Ballot {
	return (highest>>randomBallotBits+1)<<randomBallotBits | model.Ballot(randomBits>>(64-randomBallotBits))
}

// Leader leads one attempt to choose a term's successor.
type Leader struct {
	// IsQuorumWaived makes a majority suffice, after an operator's resume command.
	IsQuorumWaived bool
	// MayLackAcceptors is set while more than MaxFaults acceptors can be down. Any value of it is safe while no more
	// disks are lost than Quorums.GetOldDiskLimit.
	MayLackAcceptors bool

	request         Request
	quorums         consensus.Quorums
	hasReplied      map[model.NodeID]bool
	restartedCount  int
	highestAccepted model.Seal
	latestSeal      model.Slot
}

// NewLeader starts an attempt that seals the committee from candidate.StartSlot on.
func NewLeader(quorums consensus.Quorums, ballot model.Ballot, candidate model.Successor) *Leader {
	return &Leader{request: Request{Phase: PhaseSeal, Ballot: ballot, Successor: candidate}, quorums: quorums, hasReplied: map[model.NodeID]bool{}}
}

// GetRequest returns the request of the current phase. In PhaseChosen it holds the choice.
func (l *Leader) GetRequest() Request { return l.request }

// HasReplied reports whether acceptor has answered the current phase.
func (l *Leader) HasReplied(acceptor model.NodeID) bool { return l.hasReplied[acceptor] }

// hasQuorum requires a majority, and one more reply for each restarted replier whose disk may be lost. While all but
// MaxFaults acceptors can reply, it waits for those, so that the seals outlast further lost disks.
func (l *Leader) hasQuorum() bool {
	q := l.quorums
	if l.IsQuorumWaived {
		return len(l.hasReplied) >= q.Majority
	}
	return len(l.hasReplied) >= q.Majority+min(l.restartedCount, q.GetOldDiskLimit()) &&
		(l.MayLackAcceptors || len(l.hasReplied) >= q.GetHorizonQuorum())
}

// HandleReply counts a committee member's reply, and reports whether that ends the phase.
// A successor that no earlier ballot forces starts no earlier than earliestStart.
func (l *Leader) HandleReply(acceptor model.NodeID, reply *Reply, earliestStart model.Slot) (hasAdvanced bool) {
	request := &l.request
	if reply.Phase != request.Phase || request.Phase == PhaseChosen || reply.Ballot != request.Ballot || reply.Seal.Promised > request.Ballot || l.hasReplied[acceptor] {
		return false
	}
	if l.hasReplied[acceptor] = true; reply.IsRestarted {
		l.restartedCount++
	}
	if request.Phase == PhasePrepare {
		if l.latestSeal = max(l.latestSeal, reply.SealedFrom); reply.Seal.Accepted > l.highestAccepted.Accepted {
			l.highestAccepted = reply.Seal
		}
	}
	if !l.hasQuorum() {
		return false
	}
	if request.Phase == PhasePrepare && l.highestAccepted.Accepted != 0 {
		request.Successor = l.highestAccepted.Successor
	} else if request.Phase == PhasePrepare {
		request.Successor.StartSlot = model.MaxStride.RoundUp(max(l.latestSeal, earliestStart))
	}
	clear(l.hasReplied)
	request.Phase++
	l.restartedCount = 0
	return true
}
