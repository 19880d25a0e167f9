package wire

import (
	"math"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// Probe asks an acceptor for its clock and its horizon. It is accepted at any clock offset.
type Probe struct {
	// Token is returned in the reply. It is unique to one start of the sender.
	Token uint64
	// Term is the sender's current one. The reply to IsTermQuery has no token, and states only the term, the configuration and, as Horizon, the newest decided slot.
	Term        model.TermID
	IsTermQuery bool
	// ForCommittee asks for what a majority holds. RequestsFloor also asks for a horizon read that starts after this probe.
	// Without ForCommittee, it only states that the sender has restarted.
	ForCommittee, RequestsFloor bool
	// RequestsPreviousFrame asks for ProbeReply.PreviousFrame.
	RequestsPreviousFrame bool
	// IsWaitingForDisks is that of ProbeReply, as the sender's own reads have shown it.
	IsWaitingForDisks bool
	// Origin is the sender's oldest stored decision, or 0 if the committee is known to have one as old.
	Origin model.Slot
	// Announced is zero unless the probe announces the sender's data to a controller that may be starting from older data.
	Announced model.DataVersion
	// AnnouncedHash is the ConfigurationID.ShortHash of that epoch, whose number a restore can have reused.
	AnnouncedHash uint32
}

func (m *Probe) code(c *coder) {
	hasTerm, hasOrigin, isAnnouncement := m.Term != 0, m.Origin != 0, m.Announced != model.DataVersion{}
	if c.codeFlags(&m.ForCommittee, &m.RequestsFloor, &m.IsWaitingForDisks, &m.IsTermQuery, &hasTerm, &hasOrigin, &m.RequestsPreviousFrame,
		&isAnnouncement); hasTerm {
		codeUnsigned(c, &m.Term, math.MaxUint32)
	}
	codeUnsigned(c, &m.Token, math.MaxUint64)
	codeOptional(hasOrigin, &m.Origin, c.codeSlot)
	codeOptional(isAnnouncement, &m.Announced, c.codeDataVersion)
	codeOptional(isAnnouncement, &m.AnnouncedHash, c.codeUint32)
}

// TermFrame states that the clocks of a majority of the committee of Term read from Time to Time+Width. It is absent if Validity is 0.
type TermFrame struct {
	Term                  model.TermID
	Time, Width, Validity time.Duration
}

// ProbeReply answers a Probe. It is accepted at any clock offset.
type ProbeReply struct {
	Token uint64
	// Hold is the time between the probe's arrival and this reply.
	Hold time.Duration
	// If HasClock, the clocks read from Time to Time+Width, and may verify another for Validity.
	// Between acceptors, a Validity above 0 states only that the sender has a current frame.
	HasClock, HasHorizon  bool
	Time, Width, Validity time.Duration
	// LowInset and HighInset are the clock.Insets of a frame. They are sent in whole milliseconds, rounded down.
	LowInset, HighInset time.Duration
	// FrameTermAge is Term minus the term whose committee the frame describes.
	FrameTermAge  model.TermID
	PreviousFrame TermFrame
	Horizon       model.Slot
	// LastVoteSlot is a slot after which the sender had cast no vote when the probe arrived, or 0 if it can state none.
	// In the reply to ForCommittee, that holds for a majority of the committee.
	LastVoteSlot model.Slot
	// Origin is the oldest stored decision, or 0 if there is none.
	Origin model.Slot
	// SyncDuration is that of the sender's last vote if it was slow, and else 0.
	SyncDuration  time.Duration
	HasDiskFailed bool
	Disk          model.DiskStatus
	// IsWaitingForDisks states that nothing is decided, and that too few of the acceptors that the sender reaches have current disks.
	IsWaitingForDisks bool
	Configuration     ConfigurationID
	// ConfirmedSlot is the newest slot in which Configuration is known to have been in force. It is 0 in a clock reading
	// while the decisions name that epoch.
	ConfirmedSlot model.Slot
	// Term is the sender's current one, and Seal its seal in that term.
	Term model.TermID
	Seal model.Seal
}

func (m *ProbeReply) code(c *coder) {
	hasTerm, hasSeal, hasEarlierFrame, hasInsets := m.Term != 0, m.Seal.IsPresent(), m.FrameTermAge != 0, max(m.LowInset, m.HighInset) >= time.Millisecond
	hasPreviousFrame, hasLastVoteSlot, hasConfirmedSlot := m.PreviousFrame.Validity >= time.Millisecond, m.LastVoteSlot != 0, m.ConfirmedSlot != 0
	c.codeFlags(&m.HasClock, &m.HasHorizon, &m.HasDiskFailed, &hasTerm, &hasLastVoteSlot, &hasEarlierFrame, &hasInsets,
		&hasPreviousFrame, &hasSeal, &hasConfirmedSlot)
	if hasTerm {
		codeUnsigned(c, &m.Term, math.MaxUint32)
	}
	if hasEarlierFrame {
		codeUnsigned(c, &m.FrameTermAge, uint64(m.Term))
	}
	if hasPreviousFrame {
		codeUnsigned(c, &m.PreviousFrame.Term, uint64(m.Term))
		c.codeDuration(&m.PreviousFrame.Time)
		c.codeDuration(&m.PreviousFrame.Width)
		c.codeMilliseconds(&m.PreviousFrame.Validity)
		c.require(m.PreviousFrame.Validity > 0)
	}
	if hasInsets {
		c.codeMilliseconds(&m.LowInset)
		c.codeMilliseconds(&m.HighInset)
	}
	if hasSeal {
		c.codeSeal(&m.Seal)
		c.require(m.Seal.Term == m.Term)
	}
	codeUnsigned(c, &m.Token, math.MaxUint64)
	c.codeDuration(&m.Hold)
	c.codeDuration(&m.Time)
	c.codeDuration(&m.Width)
	c.codeDuration(&m.Validity)
	c.codeSlot(&m.Horizon)
	codeOptional(hasLastVoteSlot, &m.LastVoteSlot, c.codeSlot)
	c.codeSlot(&m.Origin)
	c.codeDuration(&m.SyncDuration)
	c.codeDiskStatus(&m.Disk, &m.IsWaitingForDisks)
	c.codeUint32(&m.Configuration.Epoch)
	c.codeUint32(&m.Configuration.ShortHash)
	codeOptional(hasConfirmedSlot, &m.ConfirmedSlot, c.codeSlot)
}

// Fetch asks a peer for its decisions of Count slots, from Last downward.
type Fetch struct {
	Last  model.Slot
	Count int
}

func (m *Fetch) code(c *coder) {
	c.codeSlot(&m.Last)
	codeUnsigned(c, &m.Count, consensus.MaxRecoverySlots)
}

// MaxBatchRuns keeps a Batch near 200 bytes, so that it delays a current datagram only briefly.
const MaxBatchRuns = 20

// DecisionRun is Count slots, from Last downward, that have the same decision.
type DecisionRun struct {
	Last     model.Slot
	Count    int
	Decision model.Decision
}

// Batch carries past decisions, newest first.
type Batch struct{ Runs []DecisionRun }

func (m *Batch) code(c *coder) {
	slotCount := 0
	codeList(c, &m.Runs, MaxBatchRuns, func(run *DecisionRun) {
		c.codeSlot(&run.Last)
		c.baseSlot = run.Last
		codeUnsigned(c, &run.Count, min(uint64(run.Last), consensus.MaxRecoverySlots))
		c.codeDecision(&run.Decision)
		slotCount += run.Count
	})
	c.require(slotCount <= consensus.MaxRecoverySlots)
}

// Recover is a request of a recovery attempt: to promise Ballot for Count slots
// from First, or, if it has Runs, to accept them.
type Recover struct {
	Ballot model.Ballot
	First  model.Slot
	Count  int
	Runs   []consensus.Run
}

func (m *Recover) code(c *coder) {
	c.codeBallot(&m.Ballot)
	c.require(consensus.IsRecoveryBallot(m.Ballot))
	c.codeSlot(&m.First)
	codeUnsigned(c, &m.Count, consensus.MaxRecoverySlots)
	c.codeRuns(&m.Runs)
}

// RecoverReply is a promise, with the sender's votes in Runs, or without Runs an acceptance.
type RecoverReply struct {
	Ballot model.Ballot
	consensus.Reply
	// IsWitness makes the reply state only that the sender's history lacks the range.
	IsWitness bool
	// First is the slot at which Runs start.
	First model.Slot
	Runs  []consensus.Run
}

func (m *RecoverReply) code(c *coder) {
	c.codeFlags(&m.Restarted, &m.IsWitness)
	c.codeBallot(&m.Ballot)
	c.codeSlot(&m.LostThrough)
	c.codeSlot(&m.First)
	c.codeRuns(&m.Runs)
}
