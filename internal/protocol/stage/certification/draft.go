package certification

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// maxRosterAge is the age at which an unchanged roster gets a new ID, which keeps the ID short on the wire.
const maxRosterAge = 4000

// drafting is a certifier's one draft of a later slot's roster.
type drafting struct {
	// target is the slot for which it drafts at draftAt.
	target  model.Slot
	draftAt time.Duration
	// draft is nil until the certifier has drafted. It is sent only if it changes the roster, or contradicts another's.
	draft   *roster.Roster
	hasSent bool
	// baseID names the roster from which draft derives.
	baseID model.RosterID
	// nextEpoch is the epoch state to which draft belongs.
	nextEpoch model.EpochState
	// competingMissing is the most controllers that another certifier's draft leaves out.
	competingMissing int
}

// scheduleDraft drafts for the first slot whose coordinators the draft can reach from earliest on, as late as helps.
func (c *Certifier) scheduleDraft(round *certifierSlot, earliest time.Duration) {
	timing := &round.layout.Timing
	// A contradicting draft takes a second hop, and both must precede the earliest proposal.
	offset := timing.GetDraftEnd() - 2*timing.Hop - timeconst.SkewAllowance
	round.target = c.decisions.GetNextInstance(max(round.anchor.GetSlot(), model.GetSlot(max(earliest, c.ctx.Now)-offset)))
	// On a narrow link, the answers to the polls of the parent and of the certifiers queue behind each other.
	// A link that has just become slower answers after the verdict's end.
	useful := max(earliest+time.Duration(4*timing.RepairAttempts)*timing.SlowestHop, round.anchor.GetDueSlot().GetStart()-timing.Hop)
	round.draftAt = min(round.target.GetStart()+offset, useful)
	if round.layout.Roster.GetName().Stride > model.Stride1 {
		// The coordinators ignore a slot that is more than one ahead.
		round.draftAt = max(round.draftAt, (round.target-1).GetStart()+timeconst.ClockTolerance)
	}
	c.SetTimer(timerDraft, round.anchor.GetSlot(), round.draftAt)
}

// canUnlistBeforeTimeout reports whether the draft unlists a position that ignores its polls. That takes the roles
// from a crashed controller a slot sooner, but a controller that was merely late loses its lease.
func (c *Certifier) canUnlistBeforeTimeout(round *certifierSlot, index int) bool {
	members, timing := round.anchor.Roster, &round.layout.Timing
	areCrashesLikely := round.countMissing()-len(members.Unlisted) <= max(c.schedule.Topology.Cluster.MaxFaults, 1)
	// While the roster gains slow links, it probably lacks some.
	previous := c.decisions.GetDecidedRoster(round.anchor.GetSlot() - timing.ActionDelay)
	areLinksChanging := previous != nil && len(members.Conditions) > len(previous.Conditions)+maxLostLeaves
	mayBeLate := areLinksChanging || round.layout.Positions[index].IsNarrow || !members.IsPreferred(round.layout.GetOccupant(index))
	// On lossy links, one burst can take all polls of a schedule that starts them shortly before the draft.
	// Loss is discovered one link at a time, so several discoveries suggest more.
	isLossy := round.layout.Positions[index].IsLossy || len(members.ListAbsent(roster.DefectLoss)) >= minLossyCount
	// A lease that outlasts an outage of such a link would gain nothing if the polls within that outage ended it.
	position := round.layout.Positions[index]
	mayHaveLostPolls := isLossy && timing.ActionDelay > 1 || position.CanHaveOutages && !position.IsSlow
	// After a change of its address, no poll reaches an edge site until it pulls the next decision. It has no role to lose.
	mayHaveLostPolls = mayHaveLostPolls || position.IsEdge
	// A pause that spans two rounds with later targets would unlist a controller twice in a row, and no round would wait for it.
	return areCrashesLikely && !mayBeLate && !mayHaveLostPolls && round.target == round.getNextInstance()
}

// observeRound returns what the round has shown about the controllers.
func (c *Certifier) observeRound(round *certifierSlot, base *roster.Roster) roster.Observation {
	statement, missing := round.tally.Merge(), round.listMissing()
	observation := roster.Observation{LinkReports: roster.LinkReports{Requests: c.schedule.SelectRequests(round.anchor.GetSlot(), statement.Requests), Votes: statement.Votes, Committee: c.schedule.Topology.Committee}, Damped: c.Flaps.ListDamped()}
	for _, id := range missing {
		// The second condition holds for a controller that a later round has listed again.
		if statement.Returning.Contains(id) || base.Lists(id) && !round.anchor.Roster.Lists(id) {
			continue
		}
		index := round.layout.GetIndex(id)
		hasIgnoredPolls := c.ctx.Now >= round.getAnswerTime(index) && (round.hasParentReported(index) || round.polls[index].count > 1)
		observation.Missing = append(observation.Missing, id)
		if round.hasConclusiveTimeout(index) || hasIgnoredPolls && c.canUnlistBeforeTimeout(round, index) {
			observation.Failed = append(observation.Failed, id)
		}
	}
	// Where tight links are congested, so many timeouts show queues. Unlisting the controllers would add long rosters to those.
	// Up to maxPolledCount of them have been polled by some round.
	cluster, maxPolledCount := &c.schedule.Topology.Cluster, round.layout.Timing.Core.Budget/8
	if len(observation.Failed) > max(cluster.MaxExcluded, cluster.MaxFaults, maxPolledCount) ||
		len(observation.Failed) > cluster.MaxFaults && round.layout.Timing.Core.HasTightBudget() && c.schedule.Overload.AreRolesFailing() {
		observation.Failed = slices.DeleteFunc(observation.Failed, func(id model.NodeID) bool {
			// No round polls for an inherited timeout, so the relays that silence the others would stay listed for good.
			index := round.layout.GetIndex(id)
			return round.polls[index].count == 0 && (round.layout.Positions[index].IsLeaf() || !round.hasParentReported(index))
		})
	}
	// The committee's draft returns the roles to a ring that has failed, and on narrow links no round can poll all of that. So it unlists
	// every silent controller outside the committee, unless they are far too many for a certificate. One that runs is listed again.
	if silent := slices.DeleteFunc(slices.Clone(observation.Missing), c.schedule.Topology.IsAcceptor); round.anchor.Roster.GetName().HasCommitteeRoles() && len(silent) <= 2*cluster.MaxExcluded {
		observation.Failed = observation.Failed.Union(silent)
	}
	observation.Requests = c.listSilent(round, base, observation.Missing).Override(observation.Requests)
	return observation
}

// listSilent returns the requests that end the slowdowns of those of missing that have been unlisted for
// timeconst.ConditionPeriod. A controller that is down cannot request that, and its link would lengthen everyone's action delay.
func (c *Certifier) listSilent(round *certifierSlot, base *roster.Roster, missing roster.Set) (requests roster.Entries) {
	slot := round.anchor.GetSlot()
	earlier := c.decisions.GetDecidedRoster(slot - timeconst.ConditionPeriod)
	if slot%timeconst.ConditionPeriod != 0 || earlier == nil {
		return nil
	}
	for _, entry := range base.Conditions {
		if entry.Slowdown != (roster.Slowdown{}) && missing.Contains(entry.ID) && !base.Lists(entry.ID) && !earlier.Lists(entry.ID) && earlier.Conditions.Find(entry.ID) == entry.Condition {
			requests = append(requests, roster.Entry{ID: entry.ID, Condition: roster.Condition{Defects: entry.Defects}})
		}
	}
	return requests
}

// awaitsLongLeases reports whether a lease of the previous epoch can outlast both the draft's target and
// roster.MaxShortActionDelay. Without the first decision of the starting epoch, it presumes the longest lease.
func (c *Certifier) awaitsLongLeases(round *certifierSlot) bool {
	epoch, lookback := round.anchor.Value.Epoch, model.Slot(roster.MaxActionDelay)
	if first := c.decisions.FindDecided(epoch.Since); first != nil && first.HasValue() {
		lookback = roster.ParseID(first.Value.Roster).Lookback
	}
	age := round.target - epoch.Since
	return epoch.Stage == model.StageStarting && lookback > roster.MaxShortActionDelay && age >= 0 && age <= lookback
}

// draftRoster derives a roster from the newest one and what the round has shown.
func (c *Certifier) draftRoster(round *certifierSlot) {
	if round.hasSent {
		panic(fmt.Sprintf("certification: second draft of anchor=%d, expected one roster per ID", round.anchor.GetSlot()))
	}
	slot, cluster := round.anchor.GetSlot(), &c.schedule.Topology.Cluster
	base, _ := c.decisions.GetNewestRoster()
	// On slow links, the coordinators take drafts for longer than a slot.
	isOverdue := c.ctx.Now >= round.target.GetStart()+max(model.SlotDuration, round.layout.Timing.GetDraftEnd())
	// The guard keeps a restarted certifier from giving one ID to a second roster.
	if !c.log.Guard.Permits(slot) || isOverdue || !c.decisions.MatchesSchedule(base) || base.Topology != round.anchor.Roster.Topology {
		return
	}
	if c.postponeDraft(round) {
		return
	}
	// If the schedule has become faster since the anchor, the draft would reach only some of the target's coordinators in time.
	if timing := c.schedule.GetTiming(); c.ctx.Now+timing.Hop > round.target.GetStart()+timing.GetDraftEnd() {
		round.target = c.decisions.GetNextInstance(round.target)
	}
	observation := c.observeRound(round, base)
	draft, baseName := roster.Draft(base, cluster, &observation), base.GetName()
	if round.nextEpoch = round.anchor.Value.Epoch; round.nextEpoch.Stage != model.StageStable && !c.awaitsLongLeases(round) {
		round.nextEpoch = c.concludeRound(round.anchor, round.target, round.tally.Merge().Readiness, cluster.CountMembers()-round.countMissing(), base, draft)
	}
	name := roster.Name{Anchor: slot, Author: round.index}
	name.SetTransitions(draft.ListAbsent(roster.DefectInTransition), draft.ListAbsent(roster.DefectMaintenance)...)
	c.setActionTime(&name, round, base, draft)
	// The next instance is a whole stride after the last one that has decided base.
	name.Lookback = max(name.ActionDelay, baseName.GetMinLookback()-(baseName.Stride.CountSlots()-1))
	draft.ID, round.draft, round.baseID = name.GetID(), draft, base.ID
	hasSameTiming := draft.GetName().GetActionTime() == baseName.GetActionTime() && name.Lookback == baseName.Lookback && name.Stride == baseName.Stride
	if !draft.HasSameContent(base) || round.nextEpoch != round.anchor.Value.Epoch || !hasSameTiming || baseName.IsInitial() || slot-baseName.Anchor > maxRosterAge || round.competingMissing > draft.CountMissing() {
		c.sendDraft(round)
	}
}

func (c *Certifier) sendDraft(round *certifierSlot) {
	round.hasSent = true
	// The coordinators of a later slot than the next may lack the newest roster, but they hold the anchor's.
	c.pending = &sentDraft{
		members: decisions.DescribeRoster(round.draft, round.anchor.Roster), baseID: round.baseID, content: round.draft,
		draft: wire.Draft{Slot: round.target, Anchor: round.anchor.GetSlot(), ID: round.draft.ID, BaseEpoch: round.anchor.Value.Epoch, NextEpoch: round.nextEpoch},
	}
	c.sendPendingDraft(c.schedule.GetRoles(round.anchor.GetSlot() + 1).GetCertifiers())
}

// sendPendingDraft addresses the coordinators of the draft's slot, and certifiers.
func (c *Certifier) sendPendingDraft(certifiers []model.NodeID) {
	members, draft := c.pending.members, new(c.pending.draft)
	roles, class := c.schedule.GetRoles(draft.Slot), c.schedule.GetClass(draft.Slot)
	receivers := roles.Coordinators
	for later := 2; later <= c.schedule.GetLastDraftRound(draft.Slot, draft.Anchor, c.pending.content); later++ {
		receivers = slices.Concat(receivers, roles.GetCoordinators(later))
	}
	// A draft that overtook its roster in another datagram would be ignored.
	c.ctx.CloseBundles()
	for _, id := range roster.NewSet(slices.Concat(receivers, certifiers)) {
		c.ctx.Send(id, class, members)
		c.ctx.Send(id, class, draft)
	}
}

// RefutesDraft reports whether this controller has evidence that draft only reflects the link or the host of its author.
// A small cluster has too few controllers to keep a degraded one from certifying.
func (c *Certifier) RefutesDraft(author model.NodeID, draft *wire.Draft) bool {
	members := c.decisions.FindRoster(draft.ID)
	newest, _ := c.decisions.GetNewestRoster()
	// The acknowledgements of a slow link can miss every other certifier's draft, so only its own can record the slowdown.
	if members == nil || members.GetSlowdown(author).Exceeds(newest.GetSlowdown(author)) {
		return false
	}
	// While slots are marked, the listed certifiers work, and can unlist a crashed controller themselves.
	unlistsPeers := !newest.Lists(author) && slices.ContainsFunc(members.Unlisted, newest.Lists)
	return unlistsPeers && c.schedule.HasRecentMark() || c.refutesStride(draft.Anchor, members)
}

// HandleDraft contradicts another certifier's draft that leaves out controllers from which this one has heard.
func (c *Certifier) HandleDraft(draft *wire.Draft) {
	round, competing := c.slots.Find(draft.Anchor), c.decisions.FindRoster(draft.ID)
	if round == nil || competing == nil {
		return
	}
	// A competing draft that was postponed is for a later slot, whose coordinators have not seen this draft.
	round.competingMissing = max(round.competingMissing, competing.CountMissing())
	if round.draft != nil && (!round.hasSent || draft.Slot > round.target) && competing.CountMissing() > round.draft.CountMissing() {
		round.target = max(round.target, draft.Slot)
		c.sendDraft(round)
	}
}
