package certification

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// A round waits for a missing controller until its timeout: the time by which its acknowledgement arrives even after a
// pause as long as the allowance. The next rounds inherit the timeout, and later ones find the controller unlisted.

// isRecentlyListed reports whether the roster of slot or the one before can list id. A controller that was only just unlisted can still be within a tolerated pause.
func isRecentlyListed(table *decisions.Table, slot model.Slot, id model.NodeID) bool {
	members, previous := table.GetDecidedRoster(slot), table.GetDecidedRoster(slot-1)
	if members == nil || members.Lists(id) || isLeaving(table, slot, members, id) {
		return true
	}
	return members.Conditions.Find(id).Defects&roster.DefectInTransition == 0 && (previous == nil || previous.Lists(id))
}

// isAwaited reports whether the round waits for the occupant of a position.
func (c *Certifier) isAwaited(round *certifierSlot, index int) bool {
	id := round.layout.GetOccupant(index)
	return !round.layout.Positions[index].IsHead() && !round.timedOut.Contains(id) && isRecentlyListed(c.decisions, round.anchor.GetSlot(), id)
}

// listAwaited returns the positions that have not acknowledged, and for which the round waits.
func (c *Certifier) listAwaited(round *certifierSlot) []int {
	return slices.DeleteFunc(round.tally.ListMissing(), func(index int) bool { return !c.isAwaited(round, index) })
}

// mayHaveLostAcks reports whether the children of a missing position can have acknowledged to it alone.
func (r *certifierSlot) mayHaveLostAcks(index int) bool {
	return r.anchor.IsSteady || slices.Contains(r.failedCollectors, index) && !slices.Contains(r.bypassedCollectors, index)
}

// hasBypassPath reports whether the bypass of a position whose parent is missing would have arrived.
func (r *certifierSlot) hasBypassPath(index int) bool {
	parentIndex := r.layout.Positions[index].Parent
	parent := r.layout.Positions[parentIndex]
	switch {
	case parent.IsHub:
		// The certifier cannot tell which candidate of the cell would have received it.
		return false
	case r.mayHaveLostAcks(parentIndex) || !parent.IsHead() && !r.hasParentReported(parentIndex):
		return false
	case r.layout.Positions[index].IsLeaf():
		_, aggregatorIndex := findSiblingRange(r.layout, index)
		return r.tally.Covers(aggregatorIndex)
	default:
		return slices.ContainsFunc(parent.Children, r.tally.Covers)
	}
}

// getTimeout returns the timeout of a missing position. It is model.Never while no
// path is known on which an acknowledgement of the position would have arrived.
func (r *certifierSlot) getTimeout(index int) time.Duration {
	position, sent := r.layout.Positions[index], r.polls[index]
	hasParentReported := r.hasParentReported(index)
	if !hasParentReported && sent.count == 0 && !r.hasBypassPath(index) {
		return model.Never
	}
	// askedAt is the last time at which a pause can begin before the acknowledgement has left.
	askedAt := r.announcedAt + position.GetLastAckOffset()
	switch {
	case !hasParentReported && r.mayHaveLostAcks(position.Parent):
		askedAt = sent.firstAt + position.Hop
	case !hasParentReported && position.IsLeaf():
		// The leaf pulls the decision, and acknowledges to its grandparent.
		askedAt = r.announcedAt + r.layout.Timing.GetPullOffset(position) - r.layout.Timing.Announce + 2*position.Hop
	case position.IsLeaf() && !position.IsNarrow:
		// A leaf acknowledges on arrival, so the margin need not grow with the delay of its link.
		askedAt = r.announcedAt + position.Arrival + min(position.Hop, r.layout.Timing.Hop)
	}
	return max(askedAt+r.pauseAllowance, sent.firstAt+position.Hop) + position.Hop + r.getQueueAllowance()
}

// hasConclusiveTimeout reports whether a timeout justifies unlisting the occupant of a missing position. If its round
// trip exceeds the pause allowance, the timeout can expire before a certifier's poll is answered, so two lost
// datagrams cause it. The occupant must then be missing from a second round too.
func (r *certifierSlot) hasConclusiveTimeout(index int) bool {
	id := r.layout.GetOccupant(index)
	if 2*r.layout.Positions[index].Hop > r.pauseAllowance {
		return r.inheritedTimeouts.Contains(id)
	}
	return r.timedOut.Contains(id)
}

// mayBeCutOff reports whether silentCount is twice the number of acknowledgements, and these include no majority of the acceptors.
func (c *Certifier) mayBeCutOff(round *certifierSlot, silentCount int) bool {
	topology := c.schedule.Topology.GetTopologyOf(round.anchor.Roster)
	return silentCount >= 2*(topology.Cluster.CountMembers()-round.countMissing()) &&
		len(slices.DeleteFunc(slices.Clone(topology.Committee), round.listMissing().Contains)) < topology.Quorums.Majority
}

// findExpiry returns the awaited positions whose timeouts expire next, and when the round stops waiting for them. That can be model.Never.
func (c *Certifier) findExpiry(round *certifierSlot) (silent []int, expiresAt time.Duration) {
	// Another certifier has heard from the missing controllers, or has reported their timeouts.
	if round.anchor.Level > 0 {
		return nil, model.Never
	}
	awaited, earliest := c.listAwaited(round), model.Never
	for _, index := range awaited {
		earliest = min(earliest, round.getTimeout(index))
	}
	for _, index := range awaited {
		if timeout := round.getTimeout(index); timeout != model.Never && timeout <= max(earliest+timeconst.ExpiryBatchTime, c.ctx.Now) {
			silent, expiresAt = append(silent, index), max(expiresAt, timeout)
		}
	}
	if len(silent) == 0 || c.mayBeCutOff(round, len(silent)) {
		return nil, model.Never
	}
	timing := &round.layout.Timing
	if c.schedule.Overload.AreRolesFailing() {
		// The queues that have made the decision late also delay the polls and the acknowledgements.
		expiresAt += c.schedule.Backoff.StretchRoundTimeout(timing.AckTime) - timing.AckTime
	}
	if round.isSlow() {
		// The missing acknowledgements can be in the same queues as those that are still arriving.
		expiresAt = max(expiresAt, round.lastLateAckAt+timing.AckTime)
	}
	// One more round trip allows for a lost datagram. It is cut short where it would make the next round miss its verdict.
	if target, ok := c.selectVerdict(round, max(expiresAt, c.ctx.Now)); ok {
		retryEnd := expiresAt + 2*timing.SlowestHop
		// A poll for which the budget has had no room needs that of the next slot.
		if slices.ContainsFunc(silent, func(index int) bool { return round.polls[index].count == 0 }) {
			retryEnd += model.SlotDuration
		}
		expiresAt = max(expiresAt, min(retryEnd, target.getEnd()-timing.CertificateHop))
	}
	return silent, expiresAt
}

// scheduleExpiry sets the timer of the round's timeouts. Only a timer lets them
// expire, so that a certifier that was paused first reads the queued acknowledgements.
func (c *Certifier) scheduleExpiry(round *certifierSlot) {
	// No timeout expires within the pause allowance, during which
	// findExpiry would visit most positions for each acknowledgement.
	expiresAt := round.anchor.GetSlot().GetStart() + round.pauseAllowance
	if c.ctx.Now >= expiresAt {
		_, expiresAt = c.findExpiry(round)
	}
	if expiresAt != model.Never {
		c.SetTimer(timerExpiry, round.anchor.GetSlot(), expiresAt)
	}
}

func (c *Certifier) expireTimeouts(round *certifierSlot) {
	silent, expiresAt := c.findExpiry(round)
	if c.ctx.Now < expiresAt {
		c.scheduleExpiry(round)
		return
	}
	round.timedOut = round.timedOut.Union(round.listOccupants(silent))
	c.redraftForTimeouts(round)
	c.tryCertify(round)
	for later := round.anchor.GetSlot() + 1; later <= c.ctx.Slot; later++ {
		if entry := c.decisions.FindDecided(later); entry != nil && entry.Roster != nil && !entry.IsDerived && isCurrent(c.ctx, c.schedule, entry) {
			c.sendTimeouts(round, later)
		}
	}
}

// hasReturned reports whether id has acknowledged the anchor of round or, as a certificate shows, a later slot.
func (c *Certifier) hasReturned(round *certifierSlot, id model.NodeID) bool {
	return c.isCertifiedSince(round.anchor.GetSlot(), id) || round.tally.Covers(round.layout.GetIndex(id))
}

// isCertifiedSince reports whether a certificate shows that id has acknowledged firstSlot or a later slot.
func (c *Certifier) isCertifiedSince(firstSlot model.Slot, id model.NodeID) bool {
	for slot := firstSlot; slot <= c.decisions.NewestDecided && slot <= c.ctx.Slot; slot++ {
		if entry := c.decisions.FindDecided(slot); entry != nil && entry.Level > 0 && !roster.Set(entry.Record.Excluded).Contains(id) {
			return true
		}
	}
	return false
}

// sendTimeouts tells the certifiers of a later slot which of the controllers that they would wait for have timed out.
func (c *Certifier) sendTimeouts(round *certifierSlot, later model.Slot) {
	ids := slices.DeleteFunc(slices.Clone(round.timedOut), func(id model.NodeID) bool {
		return c.hasReturned(round, id) || !isRecentlyListed(c.decisions, later, id)
	})
	if len(ids) > 0 {
		c.ctx.SendToAll(c.schedule.GetRoles(later+1).GetCertifiers(), c.schedule.GetClass(later), &wire.Timeout{Anchor: later, IDs: ids})
	}
}

// passOnTimeouts sends the timeouts of the controller's recent rounds to the certifiers of anchor, whom only its roster names.
func (c *Certifier) passOnTimeouts(anchor *decisions.Entry) {
	for slot := c.decisions.GetPreviousInstance(anchor.GetSlot()) - c.schedule.GetTiming().ActionDelay; slot < anchor.GetSlot(); slot++ {
		// Until its acknowledgements are due, a round cannot tell who has returned.
		if round := c.slots.Find(slot); round != nil && round.anchor != nil && c.ctx.Now >= round.announcedAt+round.layout.Timing.AckTimeout {
			c.sendTimeouts(round, anchor.GetSlot())
		}
	}
}

// HandleTimeout takes the timeouts that the round of an active anchor inherits.
func (c *Certifier) HandleTimeout(timeout *wire.Timeout) {
	round := c.slots.Get(timeout.Anchor)
	// A sender on a lossy link can have missed both an acknowledgement and the certificate that includes it.
	// Its own certificate can be the one that this controller has, so the acknowledgements of that round count too.
	previousSlot := c.decisions.GetPreviousInstance(timeout.Anchor)
	ids := slices.DeleteFunc(slices.Clone(timeout.IDs), func(id model.NodeID) bool {
		if previous := c.slots.Find(previousSlot); previous != nil && previous.anchor != nil {
			return c.hasReturned(previous, id)
		}
		return c.isCertifiedSince(previousSlot, id)
	})
	round.inheritedTimeouts = round.inheritedTimeouts.Union(ids)
	if round.timedOut = round.timedOut.Union(ids); round.anchor != nil {
		c.redraftForTimeouts(round)
		c.tryCertify(round)
	}
}
