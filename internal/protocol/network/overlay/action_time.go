package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// ActionTiming is the schedule of an action certificate. Offsets count from the slot's start.
type ActionTiming struct {
	// HeadsCertify is set if the budgets let the heads acknowledge a change to each other, and issue its certificate.
	HeadsCertify bool
	// ActionDeadline is the offset from which the issuers of a certificate wait for no further acknowledgement.
	ActionDeadline time.Duration
	// ActionSpread is the time from the issue of a certificate until it has reached everyone, if no datagram is lost.
	ActionSpread time.Duration
	// ActionTime is the offset by which the certificate is repaired, and the leases that were not renewed have ended.
	ActionTime time.Duration
}

// deriveActionTime sets Timing.ActionTiming, once Timing.ActionDelay is known. The certifiers have the acknowledgements at
// the offset ackEnd. The heads need spreadTime to deliver a certificate, and tailTime to repair it too. With an action
// time of leaseTime, a controller with the widest frame renews its lease in time, even if it must pull the decision.
func (b *builder) deriveActionTime(ackEnd, spreadTime, tailTime, leaseTime time.Duration) {
	timing := &b.Timing
	timing.HeadsCertify = timing.HasDirectAnswers && len(b.Heads) > 1
	if timing.HeadsCertify {
		// Each head acknowledges to the others in turn.
		ackEnd += b.core.getBurst(len(b.Heads)-1) / 2
	} else {
		// The order of the heads is part of both Timing.CertificateHop and Position.Arrival.
		hop := timing.CertificateHop - min(b.core.getBurst(len(b.Heads)-1), b.voter.getBurst(len(b.Heads)-1))
		spreadTime, tailTime = spreadTime+hop, tailTime+hop
	}
	// A frame is usually half as wide as its bound. A collection that waits until its limit must not end every lease.
	lateDecision := timing.CollectLimit - timing.Collect + timing.Announce + timing.lastArrival
	leaseTime = max(leaseTime, lateDecision+timing.Uncertainty+timing.GetLeaseMargin()) - timing.Uncertainty/2
	actionTime := max(ackEnd+tailTime, leaseTime, timeconst.MinLeaseEnd+timing.GetLeaseMargin())
	advance := min(max(0, timing.ActionDelay.GetStart()-actionTime), roster.MaxAdvance).Truncate(time.Millisecond)
	timing.ActionTime, timing.ActionSpread = timing.ActionDelay.GetStart()-advance, spreadTime
	// Half of any time that is left goes to the acknowledgements, and half to the repair.
	leftTime := max(0, timing.ActionTime-tailTime-ackEnd)
	timing.ActionDeadline = min(ackEnd+leftTime/2, timing.ActionTime-spreadTime)
}

// GetLastRenewingProposal returns the last offset for round 1's proposal whose decision renews every lease in time.
func (t *Timing) GetLastRenewingProposal() time.Duration {
	leaseEnd := t.ActionTime - t.GetLeaseMargin() - t.Uncertainty
	return leaseEnd - timeconst.SkewAllowance - t.VoteTime - t.lastArrival
}

// GetAdvance returns by how much ActionTime is shorter than ActionDelay.
func (t *Timing) GetAdvance() time.Duration { return t.ActionDelay.GetStart() - t.ActionTime }

// GetLastAckTime returns the offset by which the certifiers have all acknowledgements, even if a parent has had to poll.
func (t *Timing) GetLastAckTime() time.Duration {
	return t.Announce + t.getQueueAllowance() + t.AckTimeout + t.RoundTrip
}

// GetSpareTime returns by how much actionTime exceeds the one that the links need.
func (t *Timing) GetSpareTime(actionTime time.Duration) time.Duration {
	return max(0, actionTime-t.ActionTime)
}

// GetReportDeadline returns the last offset at which a report of position reaches the issuers by Timing.ActionDeadline.
func (t *Tree) GetReportDeadline(position *Position) time.Duration {
	deadline := t.Timing.ActionDeadline - t.Timing.Hop - t.Timing.Core.getBurst(len(t.Heads))
	for ; !position.IsHead(); position = t.Positions[position.Parent] {
		deadline -= position.Hop + t.Timing.Core.getBurst(timeconst.QueuedDatagrams)
	}
	return deadline
}

// GetActionRepairOffset returns when the occupant of position first asks its peers for the action certificate of a slot
// with actionTime. That is once the certificate is overdue, and early enough for the scheduled attempts.
func (t *Timing) GetActionRepairOffset(actionTime time.Duration, position *Position) time.Duration {
	overdue := t.ActionDeadline + t.ActionSpread - t.VerdictSpread + max(position.Arrival, t.Spread)*9/8 + position.Hop + t.GetSpareTime(actionTime)/2
	return min(overdue, actionTime-t.GetActionRepair(position))
}

// GetActionRepair returns how long before a slot is due the occupant of position must start the repair of its action certificate.
func (t *Timing) GetActionRepair(position *Position) time.Duration {
	return getRepairTime(t.RepairAttempts, position) + t.expiryLead
}
