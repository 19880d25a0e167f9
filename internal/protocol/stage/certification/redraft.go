package certification

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// redraftForSlowLink drafts again, for a later slot, if requests shows a slow link after a draft that changed nothing.
// A link can delay every acknowledgement beyond the draft but not beyond the timeout, so that no first draft ever has its request.
func (c *Certifier) redraftForSlowLink(round *certifierSlot, requests roster.Entries) {
	if round.draft == nil || round.hasSent {
		return
	}
	base, _ := c.decisions.GetNewestRoster()
	isSlower := func(request roster.Entry) bool { return request.Slowdown.Exceeds(base.GetSlowdown(request.ID)) }
	if slices.ContainsFunc(c.schedule.SelectRequests(round.anchor.GetSlot(), requests), isSlower) {
		round.draft = nil
		c.scheduleDraft(round, c.ctx.Now)
	}
}

// advanceDraft moves the draft forward once all controllers have acknowledged, and most have measured a shorter delay than the roster states
// for all links. The timeouts of that delay would postpone the draft by seconds.
func (c *Certifier) advanceDraft(round *certifierSlot) {
	members := round.anchor.Roster
	if members.Network.Delay == 0 || round.draft != nil || round.countMissing() > len(members.Unlisted) || len(c.listAwaited(round)) > 0 {
		return
	}
	if 2*int(round.tally.Merge().Votes.Delay.Faster.Count) > c.schedule.Topology.Cluster.CountMembers() {
		c.scheduleDraft(round, c.ctx.Now)
	}
}

// redraftForTimeouts drafts again, for a later slot, if more controllers have timed out than canUnlistBeforeTimeout accepts, after a draft
// that changed nothing. The later rounds inherit the timeouts, but often only after their own drafts.
func (c *Certifier) redraftForTimeouts(round *certifierSlot) {
	if round.draft != nil && !round.hasSent && len(round.timedOut) > c.schedule.Topology.Cluster.MaxFaults {
		round.draft = nil
		c.scheduleDraft(round, c.ctx.Now)
	}
}

// postponeDraft moves the draft behind the round's timeouts and reports whether it has. It does so if no later
// round may run to inherit them, and while the committee has the roles, because the draft returns them to the ring.
func (c *Certifier) postponeDraft(round *certifierSlot) bool {
	if !c.schedule.Overload.AreRolesFailing() && !round.anchor.Roster.GetName().HasCommitteeRoles() || len(c.listAwaited(round)) == 0 {
		return false
	}
	slot := round.anchor.GetSlot()
	if !c.HasTimer(timerExpiry, slot) && !c.HasTimer(timerPoll, slot) || !c.schedule.IsActive(slot-1) {
		return false
	}
	c.scheduleDraft(round, c.ctx.Now+round.layout.Timing.Hop)
	return true
}

// maxDraftAge ends the repetitions of a draft in a long outage, after which its observations are outdated.
const maxDraftAge = 240

// sentDraft holds the two messages of a draft that derives from the roster baseID.
type sentDraft struct {
	members *wire.Roster
	draft   wire.Draft
	baseID  model.RosterID
	content *roster.Roster
}

// isObsolete reports whether pending is too old, the roster has changed since, or a later round has had a certificate.
func (c *Certifier) isObsolete(pending *sentDraft) bool {
	for slot := c.ctx.Slot; slot > pending.draft.Anchor && c.schedule.IsActive(slot); slot-- {
		if entry := c.decisions.FindDecided(slot); entry != nil && entry.Level > 0 {
			return true
		}
	}
	// The repetitions can keep the controller's link too busy for it to get the roster that has replaced their base.
	if entry := c.decisions.FindDecided(c.decisions.NewestDecided); entry != nil && entry.HasValue() && entry.Roster == nil && roster.ParseID(entry.Value.Roster).Anchor > pending.draft.Anchor {
		return true
	}
	newest, _ := c.decisions.GetNewestRoster()
	return newest.ID != pending.baseID || c.ctx.Slot > pending.draft.Anchor+maxDraftAge
}

// repeatDraft offers the pending draft for the next slot. While the roster gives roles to controllers that are down, most slots stay undecided.
func (c *Certifier) repeatDraft() {
	switch target := c.ctx.Slot + 1; {
	case c.isObsolete(c.pending):
		c.pending = nil
	case target > c.pending.draft.Slot && c.schedule.Overload.AreRolesFailing() && c.schedule.GathersInStall(target) && c.decisions.IsInstance(target):
		c.pending.draft.Slot = target
		c.sendPendingDraft(nil)
	}
}
