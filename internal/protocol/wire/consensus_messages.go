package wire

import (
	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// In these messages, Hops is the length of the longest causal chain of the
// slot's datagrams that ends with this one.

// Offer carries the highest proposal of a subtree toward the coordinators.
type Offer struct {
	Slot     model.Slot
	Hops     uint8
	Proposal model.Proposal
	// ToCoordinator is set by a top-level relay. Round is then the round that the receiver coordinates.
	ToCoordinator bool
	Round         int
	// Complete states that every controller of the subtree has offered.
	Complete bool
	// Backup marks the second copy of a proposal, sent outside the sender's subtree.
	Backup bool
	// HoldsCertificate acknowledges the previous slot's certificate.
	HoldsCertificate bool
}

func (m *Offer) code(c *coder) {
	c.codeFlags(&m.ToCoordinator, &m.Complete, &m.Backup, &m.HoldsCertificate)
	c.codeSlot(&m.Slot)
	c.codeByte(&m.Hops)
	c.codeProposal(&m.Proposal)
	if m.ToCoordinator {
		c.codeRound(&m.Round)
	}
}

// Propose is a coordinator's broadcast to the acceptors.
type Propose struct {
	Slot   model.Slot
	Hops   uint8
	Ballot model.Ballot
	Value  model.Value
}

func (m *Propose) code(c *coder) {
	c.codeSlot(&m.Slot)
	c.codeByte(&m.Hops)
	codeUnsigned(c, &m.Ballot, uint64(consensus.GetGatheredBallot(consensus.MaxRound-1)))
	c.require(m.Ballot != 0)
	c.codeValue(&m.Value)
}

// Report is an acceptor's vote and promise.
type Report struct {
	Slot model.Slot
	Hops uint8
	consensus.Report
	// Unmatched is the highest proposal of round 1, from an acceptor that has accepted nothing.
	Unmatched model.Proposal
}

func (m *Report) code(c *coder) {
	// The vote of a fault-free slot needs no round or ballot.
	isFirstVote := m.Round == 2 && m.Accepted == consensus.PreparedBallot
	hasSameRoster := m.Accepted != 0 && m.Roster == m.Value.Roster
	c.codeFlags(&m.Binding, &isFirstVote, &hasSameRoster)
	c.codeSlot(&m.Slot)
	c.codeByte(&m.Hops)
	if !isFirstVote {
		c.codeRound(&m.Round)
		c.codeBallot(&m.Accepted)
	} else if c.isDecoding {
		m.Round, m.Accepted = 2, consensus.PreparedBallot
	}
	if m.Accepted != 0 {
		c.codeValue(&m.Value)
	} else {
		c.codeProposal(&m.Unmatched)
	}
	if !hasSameRoster {
		c.codeRosterID(&m.Roster)
	} else if c.isDecoding {
		m.Roster = m.Value.Roster
	}
}

// Horizon tells the acceptors that a quorum has stored a horizon that includes Slot.
type Horizon struct{ Slot model.Slot }

func (m *Horizon) code(c *coder) { c.codeSlot(&m.Slot) }

// Decide carries a decision down the tree, or to a controller that asked for it.
type Decide struct {
	Slot  model.Slot
	Hops  uint8
	Value model.Value
	Round uint8
	// Poll asks for an Ack to the sender. Retry marks a parent's second attempt.
	Poll, Retry bool
	// RosterFollows announces a second Decide with a delta that is too large for this one.
	RosterFollows bool
	// FollowsCertificate states that the previous slot's certificate has been spread. A receiver without it pulls it.
	FollowsCertificate bool
	// If HasDelta, Delta turns the roster BaseID into the roster of Value.
	HasDelta bool
	BaseID   model.RosterID
	Delta    roster.Delta
}

func (m *Decide) code(c *coder) {
	c.codeFlags(&m.Poll, &m.Retry, &m.HasDelta, &m.RosterFollows, &m.FollowsCertificate)
	c.codeSlot(&m.Slot)
	c.codeByte(&m.Hops)
	c.codeValue(&m.Value)
	c.codeByte(&m.Round)
	if m.HasDelta {
		c.codeRosterID(&m.BaseID)
		codeSet(c, &m.Delta.UnlistedToggles)
		codeSet(c, &m.Delta.Suspect)
		codeSet(c, &m.Delta.WeakToggles)
	}
}

// Pull asks a peer for what the tree did not deliver.
type Pull struct {
	Slot model.Slot
	// RequestsRoster asks for the roster decided in Slot, and RequestsCertificate for a
	// certificate with an anchor from Slot on or, if Slot has not started, one that acts at its start.
	// Without either it asks for the decision.
	RequestsRoster, RequestsCertificate bool
}

func (m *Pull) code(c *coder) {
	c.codeFlags(&m.RequestsRoster, &m.RequestsCertificate)
	c.codeSlot(&m.Slot)
}
