// Package consensus holds the rules that keep a slot from deciding two values:
// rotating coordinators with the quorums of Multicoordinated Paxos (Camargos,
// Schmidt and Pedone, PODC 2007). No rule here depends on time.
package consensus

import "github.com/mistral-grid/gridpact/internal/protocol/model"

const (
	// PreparedBallot is round 1 without a gather. It is the lowest ballot, and
	// the previous slot's decision fixes its coordinators, so it needs no promises.
	PreparedBallot model.Ballot = 1
	// MaxRound bounds the rounds of a slot. Later attempts use recovery ballots.
	MaxRound = 254
	// CoordinatorsPerRound is the size of the coordinator set after round 1.
	CoordinatorsPerRound = 3

	firstAdoptionBallot model.Ballot = 1 << 59
	firstRecoveryBallot model.Ballot = 1 << 60
	// rewindBallotStep exceeds the slot and the leader of any recovery ballot.
	rewindBallotStep model.Ballot = 1 << 52
	// maxBallotLeadSlots exceeds the difference between the clocks of two leaders.
	maxBallotLeadSlots = 16
)

// GetGatheredBallot returns the ballot that a round uses after a quorum of promises.
func GetGatheredBallot(round int) model.Ballot { return model.Ballot(round) + 1 }

// GetRound returns the round of a prepared or gathered ballot.
func GetRound(ballot model.Ballot) int { return max(1, int(ballot)-1) }

// IsRoundBallot reports whether ballot is below every adoption and recovery ballot.
func IsRoundBallot(ballot model.Ballot) bool { return ballot < firstAdoptionBallot }

// GetAdoptionBallot returns the ballot in which a round of slot proposes a vote of an earlier slot again.
func GetAdoptionBallot(slot model.Slot, round int) model.Ballot {
	return firstAdoptionBallot | model.Ballot(slot)<<8 | model.Ballot(round)
}

// GetRecoveryBallot returns a ballot above every adoption ballot. It is unique if the
// leader makes one attempt per slot, and only in slots above its floor.
func GetRecoveryBallot(attemptSlot model.Slot, leader model.NodeID) model.Ballot {
	return firstRecoveryBallot | model.Ballot(attemptSlot)<<16 | model.Ballot(leader)
}

// GetNextRecoveryBallot is GetRecoveryBallot for the acceptor's own attempt. Its high bits count
// the rewinds, so that it exceeds a promise that was made while the clocks ran ahead.
func (a *Acceptor) GetNextRecoveryBallot(attemptSlot model.Slot, leader model.NodeID) model.Ballot {
	promised := max(a.recoveryPromise.Ballot, firstRecoveryBallot)
	offset := (promised - firstRecoveryBallot) / rewindBallotStep * rewindBallotStep
	if promised > offset+GetRecoveryBallot(attemptSlot+maxBallotLeadSlots, leader) {
		offset += rewindBallotStep
	}
	// The sum wraps only after a promise that no correct leader has asked for.
	ballot := GetRecoveryBallot(attemptSlot, leader)
	return max(ballot, offset+ballot)
}

// IsRecoveryBallot reports whether ballot is above every adoption ballot.
func IsRecoveryBallot(ballot model.Ballot) bool { return ballot >= firstRecoveryBallot }
