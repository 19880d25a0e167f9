package rounds

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/epochs"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// A coordinator that no vote binds selects the value from the predecessor, this round's offers and the best draft.

// rosterSenderCount is how many coordinators pass a new roster to the announcers.
const rosterSenderCount = 2

// firstRoundWithoutCertificate is the round from which a value that is selected in an outage has no census and no feeder reports.
const firstRoundWithoutCertificate = 3

// roundOffers is what a coordinator has collected for its current round. It is not kept for the next: a
// proposal that only this coordinator holds, from a sender that died, would divide the coordinators of every round.
type roundOffers struct {
	round   int
	content shedding.Offer
	// offeredGroups has one bit for each head that has offered, and finalGroups for each whose final offer has arrived.
	offeredGroups, finalGroups uint64
	// completeGroups has one bit for each head to which all of its sites have offered. primaryContent omits its later offers.
	completeGroups uint64
	primaryContent shedding.Offer
	// raisedAt is when a head last changed content after its final offer, or 0.
	lastAt, raisedAt time.Duration
}

func (o *roundOffers) addOffer(offer *wire.Offer, cluster *model.Cluster, now time.Duration) {
	group, hasChanged := uint64(1)<<offer.Group, o.content.Merge(&offer.Content, cluster)
	o.offeredGroups, o.lastAt = o.offeredGroups|group, now
	if hasChanged && o.finalGroups&group != 0 && !offer.Complete && offer.Group != wire.MaxIndex {
		o.raisedAt = now
	}
	if !offer.IsProvisional {
		o.finalGroups |= group
	}
	if o.completeGroups&group == 0 {
		o.primaryContent.Merge(&offer.Content, cluster)
	}
	if offer.Complete && offer.Group != wire.MaxIndex {
		o.completeGroups |= group
	}
}

// selectContent returns the offers from which the value is computed. If all groupCount groups are complete, their later
// offers only repeat other groups' sites. These can be rounded differently, so they would give each coordinator another value.
func (o *roundOffers) selectContent(groupCount int) shedding.Offer {
	if o.completeGroups == uint64(1)<<groupCount-1 {
		return o.primaryContent
	}
	return o.content
}

type selection struct {
	adoption
	offers roundOffers
	// draft is the best roster offered for the slot, from the acknowledgement round of draftAnchor.
	draft       *roster.Roster
	draftAnchor model.Slot
	// proposedRoster is that of the last proposal, if it is new.
	proposedRoster *roster.Roster
	// initial is the last initial roster that the coordinator has selected.
	initial *roster.Roster
	// slowdowns are those that the acceptors of a gathered ballot have measured.
	slowdowns []roster.Slowdown
}

// HandleOffer takes a head's offer for an active slot.
func (c *Coordinator) HandleOffer(offer *wire.Offer) {
	// Only reports start a later round. A head whose windows are shorter must not end the one in progress.
	state := c.enterRound(offer.Slot, min(offer.Round, 1))
	if offer.Round > state.offers.round {
		state.offers = roundOffers{round: offer.Round}
	}
	if offer.Round == state.offers.round {
		state.offers.addOffer(offer, c.epochs.SelectOfferCluster(&c.schedule.Topology.Cluster), c.ctx.Now)
		c.tryPropose(offer.Slot, state)
	}
}

// HandleDraft prefers the newest anchor, then the draft that leaves out the fewest: a
// certifier that has heard from a controller knows better than one that has not.
func (c *Coordinator) HandleDraft(draft *wire.Draft) {
	members, state := c.decisions.FindRoster(draft.ID), c.enterRound(draft.Slot, 0)
	if members == nil {
		return
	}
	if best := state.draft; best == nil || cmp.Or(cmp.Compare(state.draftAnchor, draft.Anchor), cmp.Compare(members.CountMissing(), best.CountMissing()), cmp.Compare(best.ID, members.ID)) < 0 {
		state.draft, state.draftAnchor = members, draft.Anchor
	}
}

// raiseTimeout is how long a coordinator waits after an offer that has raised a final one.
const raiseTimeout = 2 * timeconst.SkewAllowance

// collectorsPerCrash is the number of collectors among which a single silent one counts as crashed after Timing.CrashTimeout.
const collectorsPerCrash = 8

// isCrashLikely reports whether the collectors without a bit in finalGroups have probably crashed. That is false where
// a queue can delay a few running collectors: behind a zone's trunk, or under a load at which all sites of a group offer.
func (o *roundOffers) isCrashLikely(cluster *model.Cluster, collectorCount int, finalGroups uint64) bool {
	silentCount := collectorCount - bits.OnesCount64(finalGroups)
	return silentCount*collectorsPerCrash <= collectorCount && cluster.TrunkKbitPerSecond == 0 && o.completeGroups == 0
}

// getRaiseEnd returns until when a coordinator that has the final offers waits for raises.
func (o *roundOffers) getRaiseEnd(timing *overlay.Timing) time.Duration {
	// If the collectors do not allow for every clock offset, a raise can be queued directly behind the last offer.
	if timing.CollectorWait < timeconst.SkewAllowance {
		return max(o.raisedAt+raiseTimeout, o.lastAt+timing.Core.GetSerializationTime(timing.MaxOfferBytes))
	}
	return o.raisedAt + raiseTimeout
}

// getOfferGrace returns how long a coordinator waits after an offer. Offers that arrive
// back to back come from a queue, which can hold the missing ones too.
func getOfferGrace(timing *overlay.Timing) time.Duration {
	return timing.Hop/2 + 3*timing.Core.SerializationDelay
}

// getOfferDeadline returns when the coordinator stops waiting for offers. In round 1 that is when the last outstanding offer is due:
// a head's first offer by Collect, and its final one by CollectLimit. A head counts as dead only Timing.OfferTimeout after another head's offer.
func (c *Coordinator) getOfferDeadline(slot model.Slot, state *coordinatorSlot, base *consensus.Predecessor) time.Duration {
	timing, offers := c.schedule.GetTiming(), &state.offers
	if state.round > 1 {
		return timing.GetRoundStart(slot, state.round) + timing.Reoffer
	}
	roles := c.schedule.GetRoles(slot)
	allGroups := uint64(1)<<len(roles.Collectors) - 1
	offered, final := offers.offeredGroups&allGroups, offers.finalGroups&allGroups
	refusalOffset := c.getRefusalOffset(slot, offers, base)
	if final == allGroups {
		dueOffset := timing.GetDraftEnd()
		// With an unlisted coordinator, a raise that misses one of the others leaves no majority.
		if slices.ContainsFunc(roles.Coordinators, roles.Source.Roster.Unlisted.Contains) {
			dueOffset = timing.Collect
		}
		dueOffset = max(dueOffset, refusalOffset)
		// A raise shows that senders are late. Coordinators that proposed between several raises would have no majority.
		return max(slot.GetStart()+dueOffset, offers.getRaiseEnd(timing))
	}
	// The heads keep the timing that they had at the cut-off, and address a new coordinator only once they have the previous decision.
	atCutOff := c.getRolesAtCutOff(slot)
	if atCutOff.Source.Timing.Collect > timing.Collect {
		timing = &atCutOff.Source.Timing
	}
	dueAt, timeout := slot.GetStart()+timing.CollectLimit, timing.OfferTimeout
	if offered != 0 && final == offered {
		dueAt = slot.GetStart() + timing.Collect
		// Late hosts would silence more collectors, or delay the others. The new offers to a crashed one have backups at the others.
		cluster := &c.schedule.Topology.Cluster
		areOthersOnTime := offers.lastAt <= slot.GetStart()+timing.IdleCollect+timeconst.HostAllowance
		if areOthersOnTime && offers.isCrashLikely(cluster, len(roles.Collectors), final) && offers.content.HasSetpoint(cluster) {
			dueAt, timeout = max(slot.GetStart()+timing.IdleCollect, offers.getRaiseEnd(timing)), timing.CrashTimeout
		}
	}
	if previous := c.decisions.FindDecided(slot - 1); previous != nil && !slices.Contains(atCutOff.Coordinators, c.ctx.ID) {
		dueAt = max(dueAt, previous.Record.DecidedAt+timing.Spread+timing.Hop)
	}
	// In a gathered round 1, offers also queue behind the acceptors' reports, unless those were sent after them.
	queuedUntil := min(state.lastReportAt, slot.GetStart()+timing.Collect+timing.Hop)
	return max(dueAt, max(offers.lastAt, queuedUntil)+timeout, slot.GetStart()+refusalOffset)
}

// getRefusalOffset returns the offset before which no coordinator proposes a refusal after a setpoint in base, or 0.
// That is Collect, or CollectLimit after a standing setpoint, because silence can be lateness, as on a starved host.
// The wait must not end the leases.
func (c *Coordinator) getRefusalOffset(slot model.Slot, offers *roundOffers, base *consensus.Predecessor) time.Duration {
	timing, topology := c.schedule.GetTiming(), c.schedule.Topology
	if base.Slot != c.decisions.GetPreviousInstance(slot) || !base.Value.Present || offers.content.HasSetpoint(&topology.Cluster) {
		return 0
	}
	if previous := shedding.DecodeState(base.Slot, base.Value); !previous.IsStanding() {
		return timing.Collect
	}
	// CollectLimit leaves round 1 the time for a typical value. This one also changes the bounds and the floor,
	// so it can be twice as long as that of base.
	sizeDelay := 2 * c.getVoteDelay(base.Value) * time.Duration(timing.ProposeFanOut) / time.Duration(topology.Quorums.Majority)
	limit := min(timing.CollectLimit, timing.GetLastRenewingProposal())
	return max(timing.Collect, limit-max(0, sizeDelay-timeconst.HostAllowance))
}

// getRolesAtCutOff returns the roles of slot under the newest roster that this controller had at the slot's start.
func (p *participant) getRolesAtCutOff(slot model.Slot) *overlay.Roles {
	for source := p.schedule.FindRoundSource(slot); source != nil; source = p.schedule.FindRoundSource(source.GetSlot()) {
		if source.Record.DecidedAt <= slot.GetStart() {
			return p.schedule.Topology.GetRoles(slot, source.Roster)
		}
	}
	return p.schedule.GetRoles(slot)
}

// selectValueOrWait returns what to propose if no vote forces a value, or false while offers can still arrive.
func (c *Coordinator) selectValueOrWait(slot model.Slot, state *coordinatorSlot) (model.Value, bool) {
	base := state.GetPredecessor()
	// A report has passed on what a coordinator of the prepared ballot selected.
	if base.Slot == slot {
		return base.Value, true
	}
	base.Merge(c.decisions.GetPredecessor(slot))
	// If base is timely, it has refused slot.
	if slot < decisions.GetInstanceAfter(base.Slot, &base.Value) {
		return model.Value{}, false
	}
	base = resolveAppliedOutput(base)
	if deadline := c.getOfferDeadline(slot, state, &base); c.ctx.Now < deadline {
		c.SetTimer(timerPropose, slot, deadline)
		return model.Value{}, false
	}
	epoch := c.epochs.SelectEpoch(slot, base, c.selectDraft(slot, state, base.Slot, base.Value.Roster))
	if epoch.Topology == nil || epoch.State.GetEpoch() != base.Value.Epoch.GetEpoch() && c.lacksTransitions(&base) {
		return model.Value{}, false
	}
	value := model.Value{Roster: c.selectRoster(slot, state, &epoch, &base), Epoch: epoch.State}
	parent := shedding.Base{
		Slot: base.Slot, Value: base.Value, HasOtherEpoch: epoch.State.GetEpoch() != base.Value.Epoch.GetEpoch(),
		Cluster: epoch.PredecessorCluster, NextCluster: &epoch.Topology.Cluster,
	}
	content := state.offers.selectContent(len(c.schedule.GetRoles(slot).Collectors))
	value.Proposal, value.Output = shedding.Decide(epoch.Cluster, slot, parent, content, c.collectEvidence(slot, state.round, value.Roster, base.Value.Roster, epoch.Topology))
	// The previous committee has adopted a vote before it handed that over. No other committee may run a ballot for its slot.
	if base.Slot >= state.term.FirstSlot && c.inheritsUndecidedSetpoint(slot, base, value) && !c.isAdoptionComplete(state) {
		value.Output = model.OutputState{}
		return value, !c.awaitPredecessor(slot, state, base)
	}
	return value, true
}

// collectEvidence returns what this controller's certificates and marks show to the value of slot, whose roster is rosterID.
// baseRosterID is that of its predecessor.
func (c *Coordinator) collectEvidence(slot model.Slot, round int, rosterID, baseRosterID model.RosterID, topology *overlay.Topology) *shedding.Evidence {
	markedSlot, dueSlot := c.decisions.FindArmingMark(slot)
	evidence, name := c.evidence.GetEvidence(dueSlot), roster.ParseID(rosterID)
	// A state cannot apply the census of a slot that has overtaken it.
	if evidence.Anchor >= slot {
		evidence, markedSlot = c.evidence.GetEvidence(slot), 0
	}
	// An outage brings no new certificate. Coordinators with different last ones would propose different values until those expire.
	if markedSlot == 0 && round >= firstRoundWithoutCertificate {
		evidence = &shedding.Evidence{Unlisted: evidence.Unlisted, InMaintenance: evidence.InMaintenance, TotalSkippedSlots: evidence.TotalSkippedSlots}
	}
	evidence.ActionDelay, evidence.Stride, evidence.MarkedSlot = name.ActionDelay, name.Stride, markedSlot
	evidence.TotalSkippedSlots = cmp.Or(evidence.TotalSkippedSlots, c.slots.Get(slot).clockSteps.getLowerMedian())
	evidence.IsDueWithinSlot = name.GetActionTime() < model.SlotDuration
	if topology.Fleet != nil {
		unlisted := evidence.Unlisted
		if members := c.decisions.FindRoster(rosterID); members != nil {
			unlisted = members.Unlisted
		}
		evidence.FeederOrder, evidence.RegisterDrafts = topology.Fleet.ExcludeSites(unlisted), c.evidence.ListRegisterDrafts(slot)
		if members := c.decisions.FindRoster(baseRosterID); members != nil {
			evidence.FeederOrder.PreviousUnlisted = members.Unlisted
		} else if baseRosterID != rosterID {
			evidence.FeederOrder.PreviousUnlisted = nil
		}
	}
	return evidence
}

// getMinLookback returns the lookback with which slot covers that of its predecessor.
func getMinLookback(slot, baseSlot model.Slot, baseID model.RosterID) model.Slot {
	return roster.ParseID(baseID).GetMinLookback() - (slot - 1 - baseSlot)
}

// selectDraft returns the ID of the draft if that may follow the predecessor's roster, and else roster.UnknownID.
func (c *Coordinator) selectDraft(slot model.Slot, state *coordinatorSlot, baseSlot model.Slot, baseID model.RosterID) model.RosterID {
	base := roster.ParseID(baseID)
	isCurrent := state.draftAnchor >= base.Anchor
	if base.IsInitial() {
		// An initial roster has no anchor. A draft from before it would revert the slowdown of all links, or the stride, that it states.
		anchor := c.decisions.FindDecided(state.draftAnchor)
		keepsStride := state.draft != nil && state.draft.GetName().Stride >= base.Stride
		isCurrent = base.GetInitial().Network == roster.Slowdown{} && keepsStride || anchor != nil && anchor.Value.Roster == baseID
	}
	if state.draft != nil && state.round <= c.schedule.GetLastDraftRound(slot, state.draftAnchor, state.draft) && state.draft.GetName().Lookback >= getMinLookback(slot, baseSlot, baseID) && isCurrent {
		return state.draft.ID
	}
	return roster.UnknownID
}

// selectRoster returns the draft, or else the predecessor's roster, or else an initial one. It belongs to the slot's epoch.
func (c *Coordinator) selectRoster(slot model.Slot, state *coordinatorSlot, epoch *epochs.Selection, base *consensus.Predecessor) model.RosterID {
	// A certifier that no decision reaches repeats a draft that is already in force.
	if epoch.IsDraftUsable && !c.schedule.NeedsCommitteeRoster(state.draft) {
		return state.draft.ID
	}
	baseID, lookback := base.Value.Roster, getMinLookback(slot, base.Slot, base.Value.Roster)
	if epoch.State.GetEpoch() != base.Value.Epoch.GetEpoch() {
		baseID = roster.UnknownID
	}
	members := c.decisions.FindRoster(baseID)
	// A list that this coordinator lacks may be one that has only just been voted for.
	if members == nil && baseID != roster.UnknownID && (c.schedule.FindRoundSource(slot) != nil || c.awaitsHolder(slot, baseID)) {
		return baseID
	}
	// If the committee is far slower than the roster says, no acknowledgement round may ever end in time to correct that.
	// The few promises that reach a prepared ballot come from the slowest acceptors, and say nothing about the rest.
	needsCommittee := c.schedule.NeedsCommitteeRoster(members) || c.schedule.HasMissedFailedRoster(members, base.Slot)
	measured, hasQuorum := c.getCommitteeSlowdown(state.slowdowns), len(state.slowdowns) >= c.schedule.Topology.Quorums.Majority
	if members != nil && members.Digest == epoch.Topology.Initial.Digest && (!hasQuorum || !c.isScheduleWrong(slot, members, measured)) {
		if !needsCommittee {
			return baseID
		}
		// An initial roster has no entries, so it states the rate of the committee for all links.
		measured = members.Network
		measured.Serialization = max(measured.Serialization, roster.GetMedian(c.listRecordedSlowdowns(members)).Serialization)
	}
	timing := &epoch.Topology.GetTree(slot, &roster.Roster{Network: measured}).Timing
	stride := max(roster.ParseID(base.Value.Roster).Stride, epoch.Topology.GetMinStride(), timing.GetRequiredStride())
	stride = max(stride, c.schedule.Overload.GetMinStride())
	kept := c.getKeptTransitions(epoch.Topology, base.Slot, &base.Value)
	state.initial = roster.NewInitial(epoch.Topology.Initial.Digest, measured, timing.ActionDelay, max(lookback, 0)).AddStride(stride).
		AddTransitions(kept.IDs, kept.InMaintenance...)
	// Coordinators that lack the predecessor's roster must agree, or with one that holds it they propose three values for good.
	lacksRosterInStall := members == nil && c.schedule.IsStalled() && c.schedule.Overload.HasStartedBy(c.ctx.Slot)
	if needsCommittee || lacksRosterInStall || c.decisions.NewestDecided == 0 && c.schedule.GetRoles(slot).Source.Roster.GetName().HasCommitteeRoles() {
		state.initial = state.initial.AddCommitteeRoles()
	}
	return state.initial.ID
}

// lacksTransitions reports whether the coordinator cannot know the transitions of base, and must leave the first roster
// of an epoch to others. An acceptor has asked all controllers for them while it caught up, so it never waits.
func (c *Coordinator) lacksTransitions(base *consensus.Predecessor) bool {
	_, newestSlot := c.decisions.GetNewestRoster()
	_, isKnown := c.decisions.FindTransitions(base.Value.Roster, base.Slot)
	return roster.ParseID(base.Value.Roster).HasTransitions && !isKnown && newestSlot == 0 && !c.log.IsAcceptor()
}

// awaitsHolder reports whether the unknown roster id records transitions that are not stored here, and too few decisions have named it for a pull to have found a holder.
func (c *Coordinator) awaitsHolder(slot model.Slot, id model.RosterID) bool {
	decidedCount := 0
	for earlier := slot - 1; c.decisions.IsInWindow(earlier); earlier-- {
		if entry := c.decisions.FindDecided(earlier); entry != nil && entry.Value.Roster == id {
			decidedCount++
		}
	}
	_, isStored := c.decisions.FindTransitions(id, slot)
	return roster.ParseID(id).HasTransitions && !isStored && decidedCount < 2*timeconst.ReactionSlots
}

// getKeptTransitions returns the members of topology that were added and never listed, or are in maintenance.
// If the newest known roster is much older than that of base, it uses the stored transitions.
func (c *Coordinator) getKeptTransitions(topology *overlay.Topology, baseSlot model.Slot, base *model.Value) model.Transitions {
	members, slot := c.decisions.GetNewestRoster()
	name, previous := roster.ParseID(base.Roster), topology.GetTopologyOf(members)
	if isOutdated := name.IsSelfContained() || !name.IsInitial() && slot < name.Anchor-timeconst.StaleSlots; slot == 0 || members.ID != base.Roster && isOutdated {
		// Without a roster, base can be far older than the epoch of topology.
		if base.Roster == roster.UnknownID {
			return model.Transitions{}
		}
		members, previous = &roster.Roster{}, topology
		stored, _ := c.decisions.FindTransitions(base.Roster, baseSlot)
		members.RestoreTransitions(stored)
		if base.Epoch.Stage == model.StageSealing || base.Epoch.Stage == model.StageScheduled {
			previous = cmp.Or(c.decisions.FindTopology(base.Epoch), topology)
		}
	}
	return topology.ConvertRoster(&previous.Cluster, members).GetTransitions()
}

// getCommitteeSlowdown returns the median of the acceptors' slowdowns. In a stall it returns the
// largest that a quorum needs, because a slow minority stalls the rounds while other acceptors are down.
func (c *Coordinator) getCommitteeSlowdown(slowdowns []roster.Slowdown) roster.Slowdown {
	if c.schedule.IsStalled() {
		return roster.GetSmallest(slowdowns, c.schedule.Topology.Quorums.Majority)
	}
	return roster.GetMedian(slowdowns)
}

// listRecordedSlowdowns returns the slowdowns that members states for its listed acceptors.
func (c *Coordinator) listRecordedSlowdowns(members *roster.Roster) (recorded []roster.Slowdown) {
	for _, id := range c.schedule.Topology.Committee {
		if members.Lists(id) {
			recorded = append(recorded, members.GetSlowdown(id))
		}
	}
	return recorded
}

// isScheduleWrong reports whether a slowdown of all links makes the rounds much longer than members has them or, while slots are late, much shorter.
func (c *Coordinator) isScheduleWrong(slot model.Slot, members *roster.Roster, measured roster.Slowdown) bool {
	getRound := func(links *roster.Roster) time.Duration { return c.schedule.Topology.GetTree(slot, links).Timing.Round }
	if measured.Exceeds(members.Network) {
		recorded := c.listRecordedSlowdowns(members)
		// An initial roster would take the roles from the only links that can carry them.
		if roster.NeedsFastLinks(&c.schedule.Topology.Cluster, c.getCommitteeSlowdown(recorded).Serialization) && members.Network.Serialization < measured.Serialization/2 {
			return false
		}
		return measured.Exceeds(c.getCommitteeSlowdown(recorded)) && getRound(&roster.Roster{Network: measured}) > getRound(members)*3/2
	}
	timing := &c.schedule.Topology.GetTree(slot, members).Timing
	return (timing.AlwaysGathers || timing.Core.HasTightBudget()) && c.schedule.Backoff.IsCongested() && members.Network.Exceeds(measured) && getRound(&roster.Roster{Network: members.Network}) > 2*getRound(&roster.Roster{Network: measured})
}

// isSteady reports whether value changes neither the output nor the roster, and nothing waits for its certificate.
func (c *Coordinator) isSteady(slot model.Slot, value model.Value) bool {
	state := shedding.DecodeState(slot, value)
	if state.IsAwaitingCensus() || state.IsTestSlot() || state.GetAllocation().IsAwaitingReports() {
		return false
	}
	// The slot after a suspended one can change the output that equipment sees.
	previous := c.decisions.GetPredecessor(slot)
	if state := shedding.DecodeState(previous.Slot, previous.Value); state.IsSuspended() {
		return false
	}
	members := c.decisions.FindRoster(value.Roster)
	if members == nil || members.GetName().Stride > model.Stride1 || !c.schedule.GetTiming().AllowsSteadySlots {
		return false
	}
	return value.Output.Present && members == c.decisions.GetDecidedRoster(slot-1) && c.decisions.HasSteadyOutput(slot, state.GetOutput())
}

// passOnRoster gives a roster that the previous slot did not have to those who announce the decision.
func (c *Coordinator) passOnRoster(slot model.Slot, state *coordinatorSlot, propose *wire.Propose) {
	members := c.decisions.FindRoster(propose.Value.Roster)
	if members == nil && state.initial != nil && state.initial.ID == propose.Value.Roster {
		members = state.initial
		c.sendRoster(slot, members, []model.NodeID{c.ctx.ID})
	}
	if members == nil || members == c.decisions.GetDecidedRoster(slot-1) || members.GetName().IsSelfContained() {
		return
	}
	roles, timing := c.schedule.GetRoles(slot), c.schedule.GetTiming()
	state.proposedRoster = members
	announcers := roles.Heads
	if state.round > 1 {
		announcers = roles.GetCoordinators(state.round + 1)
	} else {
		c.SetTimer(timerRoster, slot, c.ctx.Now+c.schedule.Backoff.StretchRoundTimeout(timing.VoteTime+timing.Spread+timing.Hop))
	}
	if propose.Index < rosterSenderCount {
		c.sendRoster(slot, members, announcers)
	}
}

// repeatRoster gives the roster of round 1's proposal to the announcers of rounds 2 and 3, once the decision is
// overdue. Round 2 can choose the proposal of a single surviving coordinator, which may be the roster's only holder.
func (c *Coordinator) repeatRoster(slot model.Slot, state *coordinatorSlot) {
	roles := c.schedule.GetRoles(slot)
	c.sendRoster(slot, state.proposedRoster, roster.NewSet(slices.Concat(roles.Heads, roles.GetCoordinators(3))))
}

func (c *Coordinator) sendRoster(slot model.Slot, members *roster.Roster, receivers []model.NodeID) {
	c.ctx.CloseBundles()
	c.ctx.SendToAll(receivers, c.schedule.GetClass(slot), decisions.DescribeRoster(members, c.decisions.GetDecidedRoster(slot-1)))
}
