package wire

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/allocation"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// MaxTotals bounds the Totals in one message.
const MaxTotals = 2 * model.MaxStrideSlots

// Ack is a statement about the sender, its subtree, its group or a range of leaves, in the layout that Anchor decided.
type Ack struct {
	Anchor model.Slot
	// ForGroup makes it the statement of the head of Group.
	ForSubtree, ForGroup bool
	Group                int
	// IsBypass is set if the sender passes over its parent, because that has not sent the decision.
	IsBypass bool
	// ForIssuer is set if the statement holds only Missing, which is all that an action certificate needs.
	ForIssuer bool
	// Leaves, unless it is empty, makes it the statement of those positions.
	Leaves LeafRange
	knowledge.Statement
}

func (m *Ack) code(c *coder) {
	hasMissing, hasUncounted, hasVotes := len(m.Missing) > 0, len(m.Uncounted) > 0, m.Votes != roster.Votes{}
	hasRequests, hasReturning, hasCensus := len(m.Requests) > 0, len(m.Returning) > 0, m.Census.IsPresent()
	hasEarlierCounts, hasFeeders := m.EarlierSlotCount > 0, m.Feeders != allocation.Report{}
	hasSyncedHolders, hasLeaves := len(m.Readiness.SyncedHolders) > 0, m.Leaves != LeafRange{}
	c.codeFlags(&m.ForSubtree, &m.ForGroup, &hasEarlierCounts, &hasMissing, &hasCensus, &hasUncounted, &hasVotes, &hasRequests, &hasReturning, &m.IsBypass,
		&m.Readiness.HasUnready, &hasSyncedHolders, &m.Readiness.HasOutdatedBuild, &hasFeeders, &hasLeaves,
		&m.Readiness.HasRefusal, &m.Readiness.HasRecentChunk, &m.ForIssuer)
	c.codeSlot(&m.Anchor)
	if m.ForGroup {
		codeUnsigned(c, &m.Group, MaxIndex)
	}
	codeOptional(hasLeaves, &m.Leaves, c.codeLeafRange)
	if m.ForIssuer {
		codeOptional(hasMissing, &m.Missing, c.codeOffsets)
		return
	}
	c.codeLevels(&m.Levels)
	if hasEarlierCounts {
		codeUnsigned(c, &m.EarlierSlotCount, uint64(len(m.EarlierCounts)))
	}
	c.codeCountSeries(1+min(m.EarlierSlotCount, len(m.EarlierCounts)), func(index int) *model.Counts {
		if index == 0 {
			return &m.Counts
		}
		return &m.EarlierCounts[index-1]
	})
	codeOptional(hasMissing, &m.Missing, c.codeOffsets)
	codeOptional(hasUncounted, &m.Uncounted, c.codeOffsets)
	codeOptional(hasVotes, &m.Votes, c.codeVotes)
	codeOptional(hasRequests, &m.Requests, c.codeEntries)
	codeOptional(hasReturning, &m.Returning, c.codeMembers)
	codeOptional(hasSyncedHolders, &m.Readiness.SyncedHolders, c.codeMembers)
	codeOptional(hasFeeders, &m.Feeders, c.codeFeederReport)
	if hasCensus {
		c.codeCensus(&m.Census, m.Anchor)
	}
}

// Total is the exact cost of one slot, over all controllers but the uncounted.
type Total struct {
	Slot   model.Slot
	Counts model.Counts
	// LaterSlotCount is the number of slots between Slot and the anchor of the round that has summed Counts.
	LaterSlotCount model.Slot
	// Toggles turns the unlisted of that anchor's roster into the uncounted.
	Toggles roster.Set
}

// Certificate states that every controller but the excluded acknowledged Levels. Anchor is 0 for "none".
type Certificate struct {
	Anchor model.Slot
	Levels knowledge.Levels
	// Toggles turns the unlisted of the anchor's roster into the excluded.
	Toggles roster.Set
	// NotBefore is the offset from the anchor's start, in whole milliseconds of the
	// committee's time, at which the last lease of an excluded controller has ended.
	NotBefore time.Duration
	// Census, if it is present, merges the statements of every controller but the excluded.
	Census shedding.Census
	// Feeders is the sum of the same controllers' reports.
	Feeders allocation.Report
	// Lateness is that of the anchor's round. The spare time follows it.
	Lateness Lateness
}

// Supersedes reports whether c has a newer anchor than other.
func (c *Certificate) Supersedes(other *Certificate) bool { return c.Anchor > other.Anchor }

// Verdict is the one broadcast that follows the decision of Slot: the newest certificate,
// or that there is none. Its marks take effect on the output at the boundary by which Slot is due.
type Verdict struct {
	Slot model.Slot
	// ToHead is set by a certifier, which offers the content to the heads of Slot.
	ToHead      bool
	Certificate Certificate
	Totals      []Total
	// FollowsCertificate is set if the previous slot's verdict held that slot's certificate, and
	// FollowsLateCertificate if it held the one before, although that slot was not steady.
	FollowsCertificate, FollowsLateCertificate bool
	// IsUrgent asks a head not to wait for a newer certificate, because the links are slower than scheduled.
	IsUrgent bool
}

func (m *Verdict) code(c *coder) {
	certificate := &m.Certificate
	isOwn, isPrevious := certificate.Anchor == m.Slot, certificate.Anchor != 0 && certificate.Anchor < m.Slot
	impliedCount := m.Slot - 1 - certificate.Anchor
	hasImpliedSlots := isPrevious && impliedCount > 0
	hasToggles, hasNotBefore, hasCensus := len(certificate.Toggles) > 0, certificate.NotBefore > 0, certificate.Census.IsPresent()
	hasUsualTotals, hasFeeders := m.hasUsualTotals(), certificate.Feeders != allocation.Report{}
	hasLateness := certificate.Lateness != 0
	c.codeFlags(&m.ToHead, &isOwn, &isPrevious, &hasToggles, &hasNotBefore, &hasUsualTotals, &m.FollowsCertificate, &hasCensus, &m.IsUrgent, &m.FollowsLateCertificate,
		&hasImpliedSlots, &hasFeeders, &hasLateness)
	c.codeSlot(&m.Slot)
	codeDefault(c, !hasImpliedSlots, &impliedCount, 0, func(count *model.Slot) { codeUnsigned(c, count, model.MaxStrideSlots-1) })
	if c.isDecoding && isOwn {
		certificate.Anchor = m.Slot
	} else if c.isDecoding && isPrevious {
		certificate.Anchor = m.Slot - 1 - impliedCount
	}
	codeOptional(isOwn || isPrevious, &certificate.Levels, c.codeLevels)
	codeOptional(hasToggles, &certificate.Toggles, c.codeMembers)
	if hasNotBefore {
		c.codeMilliseconds(&certificate.NotBefore)
	}
	if hasCensus {
		c.codeCensus(&certificate.Census, certificate.Anchor)
	}
	codeOptional(hasFeeders, &certificate.Feeders, c.codeFeederReport)
	if hasLateness {
		codeUnsigned(c, &certificate.Lateness, uint64(LatenessUnknown))
	}
	c.codeTotals(m, hasUsualTotals)
}

// Roster defines the roster ID as a change of BaseID or, if that is roster.UnknownID, of the initial roster with Digest.
type Roster struct {
	ID, BaseID model.RosterID
	Digest     uint32
	// Conversion, unless 0, is the short hash of a later configuration to which the base is converted first.
	Conversion uint32
	// Part, unless it is zero, is the range of controllers whose toggles and changes the message holds. See FitMessage.
	Part IDRange
	roster.Delta
}

func (m *Roster) code(c *coder) {
	hasBase, hasTiming := m.BaseID != roster.UnknownID, hasRosterTiming(m.ID) || m.BaseID != roster.UnknownID && hasRosterTiming(m.BaseID)
	hasToggles, hasChanges, hasNetwork := len(m.UnlistedToggles) > 0, len(m.Changes) > 0, m.Network != roster.Slowdown{}
	hasConversion, isPart := m.Conversion != 0, m.Part != IDRange{}
	c.codeFlags(&hasBase, &hasTiming, &hasToggles, &hasChanges, &hasNetwork, &hasConversion, &isPart)
	c.codeRosterID(&m.ID, hasTiming)
	if hasBase {
		c.codeRosterID(&m.BaseID, hasTiming)
	}
	codeOptional(!hasBase || hasConversion, &m.Digest, c.codeUint32)
	codeOptional(hasConversion, &m.Conversion, c.codeUint32)
	codeOptional(isPart, &m.Part, c.codeIDRange)
	codeOptional(hasToggles, &m.UnlistedToggles, c.codeMembers)
	codeOptional(hasChanges, &m.Changes, c.codeEntries)
	codeOptional(hasNetwork, &m.Network, c.codeSlowdown)
}

// Draft asks a coordinator of Slot to propose the roster ID, which follows from the acknowledgement round of Anchor.
// With roster.UnknownID it is an origin's request for a change of the configuration.
type Draft struct {
	Slot, Anchor model.Slot
	ID           model.RosterID
	// NextEpoch is the epoch state that should follow BaseEpoch. The roster belongs to it.
	BaseEpoch, NextEpoch model.EpochState
}

func (m *Draft) code(c *coder) {
	c.codeSlot(&m.Slot)
	c.codeSlot(&m.Anchor)
	hasTiming, hasEpochs := hasRosterTiming(m.ID), m.BaseEpoch != model.EpochState{} || m.NextEpoch != m.BaseEpoch
	c.codeFlags(&hasTiming, &hasEpochs)
	c.codeRosterID(&m.ID, hasTiming)
	codeOptional(hasEpochs, &m.BaseEpoch, c.codeEpochState)
	codeOptional(hasEpochs, &m.NextEpoch, c.codeEpochState)
}
