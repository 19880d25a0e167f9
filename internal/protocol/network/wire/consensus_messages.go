package wire

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// In these messages, Hops is the length of the longest causal chain of the
// slot's datagrams that ends with this one.

// MaxIndex bounds the index of a coordinator or a head.
const MaxIndex = 63

// OfferTarget is the role in which the receiver gets an offer.
type OfferTarget uint8

// Offer targets.
const (
	ToRelay OfferTarget = iota
	ToHead
	ToCoordinator
)

// Offer carries the highest proposals of a subtree toward the coordinators.
type Offer struct {
	Slot    model.Slot
	Hops    uint8
	Content shedding.Offer
	Target  OfferTarget
	// Group is the sender's index as a head, and Round the round that the receiver coordinates. They are set with ToCoordinator.
	Group, Round int
	// Complete states that every controller of the subtree has offered.
	Complete bool
	// IsProvisional states that offers of the subtree are still queued. Content is empty, and the sender's final offer follows.
	IsProvisional bool
}

func (m *Offer) code(c *coder) {
	isForHead, isForCoordinator, isFirstRound := m.Target == ToHead, m.Target == ToCoordinator, m.Round <= 1
	c.codeFlags(&isForHead, &isForCoordinator, &isFirstRound, &m.Complete, &m.IsProvisional)
	c.codeSlotAndHops(&m.Slot, &m.Hops)
	if isForCoordinator {
		codeUnsigned(c, &m.Group, MaxIndex)
		codeDefault(c, isFirstRound, &m.Round, 1, c.codeRound)
	}
	if c.isDecoding && isForCoordinator {
		m.Target = ToCoordinator
	} else if c.isDecoding && isForHead {
		m.Target = ToHead
	}
	c.codeOffer(&m.Content, m.Slot)
}

// Propose is a coordinator's broadcast to the acceptors.
type Propose struct {
	Slot   model.Slot
	Hops   uint8
	Index  int
	Ballot model.Ballot
	Value  model.Value
	// IsReproposal states that an acceptor has accepted Value in Ballot, so that one such message suffices.
	IsReproposal bool
	// IsSteady states that the output has long been what Value makes it, so that nobody waits for the slot's certificate.
	IsSteady bool
}

func (m *Propose) code(c *coder) {
	isPrepared := m.Ballot == consensus.PreparedBallot
	c.codeIndexAndFlags(&m.Index, &isPrepared, &m.IsReproposal, &m.IsSteady)
	c.codeSlotAndHops(&m.Slot, &m.Hops)
	codeDefault(c, isPrepared, &m.Ballot, consensus.PreparedBallot, c.codeBallot)
	c.require(m.Ballot != 0 && m.Ballot < consensus.GetGatheredBallot(consensus.MaxRound))
	c.codeVotedValue(m.Slot, &m.Value, m.IsSteady)
}

// Report is an acceptor's vote and promise.
type Report struct {
	Slot model.Slot
	Hops uint8
	consensus.Report
	// Slowdown is what an acceptor without a vote has measured of its own link. It enters only the roster that the coordinator proposes.
	Slowdown roster.Slowdown
	// TotalSkippedSlots is shedding.ClockStep.TotalSlots if an acceptor without a vote has measured a step that its newest state lacks, and else 0.
	TotalSkippedSlots model.Slot
	// IsSteady repeats that of the proposal.
	IsSteady bool
	// Addressee is 0, or 1 plus the committee index of an acceptor that has synced the same vote of the prepared ballot, and not late.
	Addressee int
}

func (m *Report) code(c *coder) {
	// The vote of a fault-free slot needs no round or ballot.
	isFirstVote := m.Round == 2 && m.Accepted == consensus.PreparedBallot && m.Binding && !m.IsLate && m.SkippedCount == 0
	hasAddressee := m.Addressee != 0
	c.codeIndexAndFlags(&m.Index, &isFirstVote, &m.IsSteady, &hasAddressee)
	c.codeSlotAndHops(&m.Slot, &m.Hops)
	if hasAddressee {
		codeUnsigned(c, &m.Addressee, uint64(c.clusterSize))
	}
	if !isFirstVote {
		hasPredecessor := m.Predecessor.Slot != 0 && m.Accepted == 0
		isDecided := m.Predecessor.Ballot == consensus.DecidedBallot
		hasApplied := m.Predecessor.Applied.Slot != 0
		hasSlowdown := m.Slowdown != roster.Slowdown{}
		hasSkipped, hasClockStep := m.SkippedCount != 0, m.TotalSkippedSlots != 0
		c.codeFlags(&m.Binding, &m.IsLate, &hasPredecessor, &isDecided, &m.IsUninformed, &hasSlowdown, &hasApplied, &hasSkipped, &m.PrecedesImplied,
			&hasClockStep)
		if hasClockStep {
			codeUnsigned(c, &m.TotalSkippedSlots, uint64(m.Slot))
		}
		codeOptional(hasSkipped, &m.SkippedCount, c.codeSkippedCount)
		codeOptional(hasSlowdown, &m.Slowdown, c.codeSlowdown)
		c.codeRound(&m.Round)
		c.codeBallot(&m.Accepted)
		if hasPredecessor {
			c.codeSlot(&m.Predecessor.Slot)
			c.require(m.Predecessor.Slot <= m.Slot && m.Accepted == 0)
			codeDefault(c, isDecided, &m.Predecessor.Ballot, consensus.DecidedBallot, c.codeBallot)
			c.codeValue(&m.Predecessor.Value)
		}
		if hasPredecessor && m.Predecessor.Ballot != consensus.DecidedBallot {
			c.codeHolding(&m.Holding)
		}
		codeOptional(hasApplied, &m.Predecessor.Applied, c.codeAppliedOutput)
		c.require(!hasApplied || m.Predecessor.Applied.Slot < m.Slot)
	} else if c.isDecoding {
		m.Round, m.Accepted, m.Binding = 2, consensus.PreparedBallot, true
	}
	if m.Accepted != 0 {
		c.codeVotedValue(m.Slot, &m.Value, m.IsSteady)
	}
}

func (c *coder) codeSkippedCount(count *model.Slot) { codeUnsigned(c, count, roster.MaxActionDelay) }

// Horizon tells the acceptors that a quorum has stored a horizon that includes Slot.
type Horizon struct{ Slot model.Slot }

func (m *Horizon) code(c *coder) { c.codeSlot(&m.Slot) }

// Decide carries a decision down the tree, or to a controller that asked for it.
type Decide struct {
	Slot  model.Slot
	Hops  uint8
	Value model.Value
	Round uint8
	// IsTimely states that a quorum accepted Value before any later slot passed it over.
	IsTimely bool
	// ImpliesSlots states that a decision which is not timely still refuses the slots before the next instance.
	ImpliesSlots bool
	IsSteady     bool
	// IsPoll asks for an Ack to the sender and, with AsksForDirectAnswer, to the certifiers.
	IsPoll, AsksForDirectAnswer bool
	// SkippedCount is how many slots directly before this one can never be timely.
	SkippedCount model.Slot
}

func (m *Decide) code(c *coder) {
	// The receiver of a poll can be silent because it has restarted.
	c.reference.IsUnconfirmed = c.reference.IsUnconfirmed || m.IsPoll
	isUnchanged := c.codeUnchangedDecide(m)
	if isUnchanged {
		return
	}
	isSecondRound, hasSkipped := m.Round == 2, m.SkippedCount != 0
	c.codeFlags(&isUnchanged, &m.IsTimely, &m.IsSteady, &m.IsPoll, &isSecondRound, &hasSkipped, &m.ImpliesSlots,
		&m.AsksForDirectAnswer)
	codeOptional(hasSkipped, &m.SkippedCount, c.codeSkippedCount)
	c.codeSlotAndHops(&m.Slot, &m.Hops)
	c.codeValue(&m.Value)
	codeDefault(c, isSecondRound, &m.Round, 2, c.codeByte)
}

// Item is one of the things that are broadcast for a slot.
type Item uint8

// Items.
const (
	ItemDecision Item = iota
	ItemVerdict
	ItemRoster
	ItemAction
	ItemCount
)

// Pull asks a peer for what the tree did not deliver.
type Pull struct {
	Slot model.Slot
	Item Item
	// Roster names the list that ItemRoster asks for, and Base one that the sender holds.
	Roster, Base model.RosterID
	// Subscribes asks a peer that lacks the item too to send it once it arrives.
	Subscribes bool
}

func (m *Pull) code(c *coder) {
	c.codeFlags(&m.Subscribes)
	c.codeSlot(&m.Slot)
	codeUnsigned(c, &m.Item, uint64(ItemCount-1))
	if m.Item == ItemRoster {
		c.codeRosterID(&m.Roster, true)
		c.codeRosterID(&m.Base, true)
	}
}
