package broadcast

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overload"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	maxSubscribers = 8
	// peersPerAttempt lets an attempt succeed despite one lost datagram or failed peer.
	peersPerAttempt = 2
)

// repair is the state of one item of one slot.
type repair struct {
	// dueAt is when the schedule expects the item. It is 0 if no repair was scheduled, and model.Never once the item has arrived.
	dueAt        time.Duration
	attemptCount int
	// answerDueAt is when a peer of the last attempt has answered, if it held the item.
	answerDueAt time.Duration
	// peers were asked for the item.
	peers []model.NodeID
	// hasAskedHolder is set once one of them is known to hold it.
	hasAskedHolder bool
	// requestCount is how many controllers have asked this one for the item.
	requestCount int
	// subscribers asked for the item before this controller held it.
	subscribers []model.NodeID
}

// latenessEstimator keeps a schedule that is too tight, or a clock that is ahead, from causing a repair in every slot.
type latenessEstimator struct {
	// samples are how long after they were due the tree delivered the last decisions, newest first.
	samples [16]time.Duration
}

func (e *latenessEstimator) addSample(lateness time.Duration) {
	copy(e.samples[1:], e.samples[:])
	e.samples[0] = lateness
}

// getDelay returns how long after a decision is due the first attempt is made. One late decision does not start a long delay, and one on time ends it.
func (e *latenessEstimator) getDelay(hop time.Duration, getsCopies bool) time.Duration {
	if lateness := min(e.samples[0], e.samples[1]); lateness > 0 {
		return lateness + hop
	}
	// Without copies, a late decision is often a lost one, whose repair must meet the deadline.
	if !getsCopies {
		return 0
	}
	return e.getJitter(hop)
}

// getJitter returns the longest lateness of up to three hops, if that is frequent. The collection's duration varies by as much when many sites offer.
func (e *latenessEstimator) getJitter(hop time.Duration) (longest time.Duration) {
	const minLateCount = 3
	lateCount := 0
	for _, lateness := range e.samples {
		if lateness > 0 && lateness <= 3*hop {
			lateCount, longest = lateCount+1, max(longest, lateness)
		}
	}
	if lateCount < minLateCount {
		return 0
	}
	return longest
}

func (b *Broadcast) scheduleRepair(slot model.Slot, item wire.Item, dueAt time.Duration) {
	if state := &b.slots.Get(slot).repairs[item]; state.dueAt == 0 {
		state.dueAt = dueAt
		// A later repair of the verdict would make the outputs differ.
		if item == wire.ItemDecision {
			measuredDelay := b.lateness.getDelay(b.schedule.GetTiming().Hop, b.schedule.GetLayout(slot).GetPosition(b.ctx.ID).IsLossy)
			dueAt = min(dueAt+max(measuredDelay, b.schedule.GetDecisionSizeDelay()), b.getLatestFirstPull(slot))
		}
		b.SetTimer(step.TimerKind(item), slot, dueAt)
	}
}

// RequestDecision pulls the decision of a slot that a verdict names, at once. It has
// passed while the controller was absent, or the intervals of its repair have become long.
func (b *Broadcast) RequestDecision(slot model.Slot) {
	if b.schedule.IsActive(slot) && !b.decisions.Load(slot).HasValue() {
		b.scheduleRepair(slot, wire.ItemDecision, b.ctx.Now)
		b.SetTimer(step.TimerKind(wire.ItemDecision), slot, b.ctx.Now+b.getReorderingWait(slot))
	}
}

// resumeRepairs schedules the repair of the decisions that are not due yet. A controller schedules none while it is absent.
// It needs those that catch-up has only recorded too, because it can neither apply a record nor repair its verdict.
func (b *Broadcast) resumeRepairs(layout *overlay.Layout) {
	offset, isListed := layout.Timing.GetPullOffset(layout.GetPosition(b.ctx.ID)), layout.Roster.Lists(b.ctx.ID)
	for slot := b.ctx.Slot; getDueSlot(slot, layout) > b.ctx.Slot && b.schedule.IsActive(slot); slot-- {
		entry := b.decisions.Load(slot)
		if !entry.HasValue() && (entry.Record.HasOutput || !isListed && slot > b.ctx.Slot-layout.Timing.ActionDelay) {
			b.scheduleRepair(slot, wire.ItemDecision, max(slot.GetStart()+offset, b.ctx.Now))
		}
	}
}

// Origin is how a decision reached a controller.
type Origin uint8

const (
	// OriginPush is any sender that was not asked for it.
	OriginPush Origin = iota
	// OriginPull is a peer of the first attempt of a repair.
	OriginPull
	// OriginMassPull is a peer of a repair that many controllers need: the first attempt failed, or several others have asked too.
	OriginMassPull
)

// GetOrigin returns the origin of the decision of an active slot that sender has sent.
func (b *Broadcast) GetOrigin(sender model.NodeID, slot model.Slot) Origin {
	switch state := &b.slots.Get(slot).repairs[wire.ItemDecision]; {
	case !slices.Contains(state.peers, sender):
		return OriginPush
	case state.attemptCount == 1 && state.requestCount <= 1:
		return OriginPull
	default:
		return OriginMassPull
	}
}

func (b *Broadcast) finishRepair(from model.NodeID, slot model.Slot, item wire.Item) {
	state := &b.slots.Get(slot).repairs[item]
	if state.dueAt == 0 || state.dueAt == model.Never {
		return
	}
	lateness := b.ctx.Now - state.dueAt
	// The lateness of a pulled item includes the delay of the pull, which would then grow with each loss.
	if slices.Contains(state.peers, from) {
		lateness, b.repairingPeer, b.repairedSlot = 0, from, b.ctx.Slot
		b.observeLivePeer(from)
	}
	if item == wire.ItemDecision {
		if b.GetOrigin(from, slot) != OriginPull {
			b.arrivals.addSample(b.ctx.Now - slot.GetStart())
		}
		b.slots.Get(slot).wasDecidedLate = lateness > 0 || state.attemptCount > 0 && b.ctx.Now > state.answerDueAt
		b.lateness.addSample(min(lateness, (2 + b.schedule.GetAddedDelay()).GetStart()))
	}
	state.dueAt = model.Never
	b.CancelTimer(step.TimerKind(item), slot)
}

// choosePeers returns count leaves, whose links are idle, in other groups than the controller's and in different groups and zones.
// It avoids those of asked, because a small cluster can have only one such leaf.
func (b *Broadcast) choosePeers(layout *overlay.Layout, count int, asked []model.NodeID) (peers []model.NodeID) {
	cluster := &b.schedule.Topology.Cluster
	for rank := range count {
		if peer, isFound := b.chooseZonePeer(layout, rank, slices.Concat(asked, peers)); isFound {
			peers = append(peers, peer)
			continue
		}
		peers = append(peers, b.schedule.ChooseRepairPeer(func(peer model.NodeID) bool {
			position := layout.GetPosition(peer)
			return !slices.Contains(asked, peer) && position.IsLeaf() && position.Group != layout.GetPosition(b.ctx.ID).Group && !slices.ContainsFunc(peers, func(chosen model.NodeID) bool {
				return layout.GetPosition(chosen).Group == position.Group || cluster.AreInSameZone(chosen, peer)
			})
		}))
	}
	return slices.Compact(peers)
}

// listRosterHolders returns the controllers that have the roster of a slot that this one has announced.
func (b *Broadcast) listRosterHolders(slot model.Slot) []model.NodeID {
	roles, round := b.schedule.GetRoles(slot), int(b.decisions.Load(slot).Record.Round)
	proposers := roles.GetCoordinators(max(1, round-1))
	holders := []model.NodeID{proposers[0], proposers[2]}
	// A later round can decide the one proposal of a coordinator of round 1 that has not passed on its roster.
	if round > 2 {
		holders = append(holders, roles.Coordinators...)
	}
	return holders
}

// wasRepaired reports whether the controller has pulled any item of slot.
func (b *Broadcast) wasRepaired(slot model.Slot) bool {
	state := b.slots.Find(slot)
	return state != nil && slices.ContainsFunc(state.repairs[:], func(item repair) bool { return item.attemptCount > 0 })
}

// sendPull asks peer for an item. With subscribes, a peer that lacks the item sends it later.
func (b *Broadcast) sendPull(peer model.NodeID, slot model.Slot, item wire.Item, subscribes bool) {
	pull, state := &wire.Pull{Slot: slot, Item: item, Subscribes: subscribes}, &b.slots.Get(slot).repairs[item]
	class := b.schedule.GetClass(b.ctx.Slot)
	if item == wire.ItemRoster {
		base, _ := b.decisions.GetNewestRoster()
		pull.Roster, pull.Base, class = b.decisions.Load(slot).Value.Roster, base.ID, b.schedule.GetEssentialClass(b.ctx.Slot)
		if !b.decisions.MatchesSchedule(base) {
			pull.Base = roster.UnknownID
		}
	}
	state.peers = append(state.peers, peer)
	b.ctx.Send(peer, class, pull)
}

// pullEarlierDecisions asks a peer that has answered the pull of slot for the earlier decisions whose repairs are
// still open. After a mass failure, all peers of those repairs can be dead, and their intervals have become long.
func (b *Broadcast) pullEarlierDecisions(peer model.NodeID, slot model.Slot) {
	for earlier := slot - 1; earlier >= slot-1-b.decisions.GetActionDelay() && b.schedule.IsActive(earlier); earlier-- {
		if state := &b.slots.Get(earlier).repairs[wire.ItemDecision]; state.attemptCount > 1 && state.dueAt != model.Never && !slices.Contains(state.peers, peer) {
			b.sendPull(peer, earlier, wire.ItemDecision, true)
		}
	}
}

// ObserveProposal asks a coordinator of the prepared ballot for the previous decision, which it must have, if the repair of that is still open.
func (b *Broadcast) ObserveProposal(from model.NodeID, propose *wire.Propose) {
	previous := b.decisions.GetPreviousInstance(propose.Slot)
	if propose.Ballot != consensus.PreparedBallot || propose.IsReproposal || !b.schedule.IsActive(previous) {
		return
	}
	if state := &b.slots.Get(previous).repairs[wire.ItemDecision]; state.attemptCount > 0 && state.dueAt != model.Never && !state.hasAskedHolder {
		state.hasAskedHolder = true
		b.sendPull(from, previous, wire.ItemDecision, true)
	}
}

// findTimelyRetry returns the last time at which the second attempt for a decision meets model.DecisionDeadline. It
// returns model.Never for any other attempt, and if the first one leaves no such time. After the loss of many
// relays, the subscription of the first attempt can be at a dead peer, while nearly all others have the decision.
func (b *Broadcast) findTimelyRetry(slot model.Slot, item wire.Item) time.Duration {
	state, path := &b.slots.Get(slot).repairs[item], b.schedule.GetOwnPath()
	deadline := slot.GetStart() + model.DecisionDeadline
	retryAt := deadline - 2*path.GetHop(path)
	if item != wire.ItemDecision || state.attemptCount != 1 || state.answerDueAt > retryAt || b.ctx.Now >= deadline {
		return model.Never
	}
	return retryAt
}

// pullItem makes one attempt to get an item, and schedules the next. One peer of the first attempt is asked to send the item later. So is
// one of each attempt after the intervals have begun to double, in case that peer has failed.
func (b *Broadcast) pullItem(slot model.Slot, item wire.Item) {
	layout, state := b.schedule.GetLayout(slot), &b.slots.Get(slot).repairs[item]
	if b.decisions.IsSkipped(slot) || !b.decisions.IsInstance(slot) && slot > b.decisions.NewestDecided {
		return
	}
	if waiting := b.slots.Get(slot); item == wire.ItemDecision && state.attemptCount == 0 {
		pullAt := b.getFirstPullTime(slot)
		if waiting.isPullWaiting = pullAt > b.ctx.Now; waiting.isPullWaiting {
			b.SetTimer(step.TimerKind(item), slot, min(pullAt, b.ctx.Now+timeconst.MaxRetryDelay))
			return
		}
	}
	// The slot waits for an earlier one. The first attempt has subscribed, and more would take the budget of that slot's rounds.
	if item == wire.ItemDecision && state.attemptCount > 0 && b.schedule.IsInGatherChain(slot) && !b.schedule.MayGather(slot) {
		b.SetTimer(step.TimerKind(item), slot, b.ctx.Now+model.SlotDuration)
		return
	}
	// Others lack the decision too, so round 1 may have waited for offers. The first attempt has subscribed.
	timelyRetryAt := b.findTimelyRetry(slot, item)
	limit := min(state.dueAt+layout.Timing.CollectLimit-layout.Timing.Collect, timelyRetryAt)
	if item == wire.ItemDecision && state.attemptCount > 0 && state.requestCount > 0 && b.ctx.Now < limit {
		b.SetTimer(step.TimerKind(item), slot, limit)
		return
	}
	scheduledAttempts, policy := layout.Timing.RepairAttempts, b.schedule.Backoff
	isCertificate := item == wire.ItemVerdict || item == wire.ItemAction
	if item == wire.ItemVerdict {
		scheduledAttempts = layout.Timing.VerdictAttempts
	}
	isNarrow := b.schedule.GetOwnPath().IsNarrow()
	// The duties under an outdated roster can keep the link busy for good.
	endsBacklog := item == wire.ItemRoster && state.attemptCount == 0 && slot%timeconst.StaleSlots == 0 && b.schedule.FindRoundSource(slot) == nil
	if isCertificate && state.attemptCount < scheduledAttempts || item == wire.ItemVerdict && b.ctx.Slot < getDueSlot(slot, layout) {
		// Any delay of these attempts would make the outputs differ.
		policy = overload.Backoff{}
	} else if backlog := b.schedule.GetLinkBacklog(); backlog > 0 && !endsBacklog && (isNarrow || state.attemptCount > 0 || policy.GetLevel() > 0) {
		// The item, or the last attempt, can be in a queue of the controller's own link, which further attempts would lengthen.
		b.SetTimer(step.TimerKind(item), slot, b.ctx.Now+backlog)
		return
	}
	peerCount, subscriptionCount := policy.LimitCount(peersPerAttempt), 0
	if state.attemptCount == 0 || state.attemptCount > scheduledAttempts {
		subscriptionCount = 1
	}
	// The schedule can rely on copies of the verdict for a long link.
	if state.attemptCount == 0 && isCertificate && layout.GetPosition(b.ctx.ID).AckCopies > 0 {
		subscriptionCount = peersPerAttempt
	}
	if isCertificate && state.attemptCount == 0 && b.isVerdictRetryTooLate(slot, &layout.Timing) {
		peerCount *= 2
	}
	// The answers to earlier pulls can have made this item late.
	if isNarrow && (b.wasRepaired(slot-1) || b.wasRepaired(slot)) || item == wire.ItemAction && b.isActionProbablyLate(slot, layout) {
		peerCount = 1
	}
	var peers []model.NodeID
	switch {
	case b.schedule.IsEdge() && (item != wire.ItemRoster || b.knowsPosition(slot)):
		peers = b.chooseHubPeers(slot, item, peerCount)
	case timelyRetryAt != model.Never:
		peers = b.choosePeers(layout, peerCount, state.peers)
	case state.attemptCount > 0:
		// Each request from another controller shows that the item is late there too, and replaces one that does not subscribe.
		peers = b.choosePeers(layout, max(subscriptionCount, peerCount-state.requestCount), state.peers)
		if isCertificate {
			b.preferLivePeer(peers, state.peers)
		}
	case item == wire.ItemRoster && b.slots.Get(slot).sender == b.ctx.ID:
		peers = b.listRosterHolders(slot)
	case item == wire.ItemRoster && b.slots.Get(slot).hasForwarded && !b.knowsPosition(slot):
		// The peers under an outdated roster can all have been absent too. The sender of the decision has a recent one.
		peers = b.choosePeers(layout, peerCount, []model.NodeID{b.slots.Get(slot).sender})
		peers[0] = b.slots.Get(slot).sender
	default:
		// Until the roster shows a mass failure, a random peer is often dead.
		if peers = b.choosePeers(layout, peerCount, nil); b.ctx.Slot <= b.repairedSlot+b.schedule.GetStaleAge() && !slices.Contains(peers, b.repairingPeer) {
			peers[0] = b.repairingPeer
		}
	}
	for index, peer := range peers {
		b.sendPull(peer, slot, item, index < subscriptionCount)
	}
	roundTrip := 2 * b.schedule.GetOwnPath().GetHop(layout.Timing.Core)
	state.answerDueAt = b.ctx.Now + roundTrip
	state.attemptCount++
	retryAt := model.Never
	// From one slot after it is due, a decision is left to catch-up.
	if state.attemptCount <= scheduledAttempts || b.ctx.Slot <= slot+layout.Timing.ActionDelay {
		retryCount := max(0, state.attemptCount-scheduledAttempts)
		if retryCount > 1 {
			// Two subscriptions stand. Further attempts gain little if others lack the item too.
			retryCount += state.requestCount
		}
		retryAt = b.ctx.Now + policy.GetDelay(roundTrip, retryCount)
		// If nothing shows that the slot is late, the own link can be down. One attempt then comes as late as can still renew the lease.
		lastChance := b.getLeaseEnd() - roundTrip - b.getStateTransferTime(slot)
		if !isCertificate && state.requestCount == 0 && policy.GetLevel() == 0 && lastChance > b.ctx.Now {
			retryAt = min(retryAt, lastChance)
		}
	}
	switch item {
	case wire.ItemVerdict:
		retryAt = min(retryAt, b.getLatestVerdictRetry(slot, layout, state.answerDueAt))
	case wire.ItemAction:
		retryAt = b.getActionRetry(slot, layout, retryAt)
	}
	if retryAt != model.Never {
		b.SetTimer(step.TimerKind(item), slot, retryAt)
	}
}

// HandlePull answers a request for an item of an active slot.
func (b *Broadcast) HandlePull(from model.NodeID, pull *wire.Pull) {
	if members := b.decisions.FindRoster(pull.Roster); pull.Item == wire.ItemRoster && members != nil {
		b.ctx.Reply(from, b.schedule.GetClass(b.ctx.Slot), decisions.DescribeRoster(members, b.decisions.FindRoster(pull.Base)))
		return
	}
	if pull.Item == wire.ItemDecision {
		b.observeLivePeer(from)
	}
	if b.slots.Get(pull.Slot).repairs[pull.Item].requestCount++; pull.Subscribes {
		b.serveSubscriber(from, pull.Slot, pull.Item)
	} else {
		b.SendItem(from, pull.Slot, pull.Item)
	}
}

// AnswerLateReport sends the decision to an acceptor that reports for a later round than the deciding one. Only one coordinator answers a narrow link.
func (b *Broadcast) AnswerLateReport(from model.NodeID, report *wire.Report) {
	if members, _ := b.decisions.GetNewestRoster(); report.Index == 0 || !b.schedule.Topology.GetPath(from, members.GetSlowdown(from)).IsNarrow() {
		b.SendItem(from, report.Slot, wire.ItemDecision)
	}
}

// serveSubscriber sends an item now, or once it arrives. A subscription to the decision includes
// its roster and its verdict, which the subscriber's parent would probably not deliver either.
func (b *Broadcast) serveSubscriber(id model.NodeID, slot model.Slot, item wire.Item) {
	if !b.SendItem(id, slot, item) {
		b.addSubscriber(slot, item, id)
	} else if item == wire.ItemDecision && b.schedule.Backoff.GetLevel() == 0 {
		if b.addSubscriber(slot, wire.ItemVerdict, id); b.decisions.Load(slot).Roster == nil {
			b.addSubscriber(slot, wire.ItemRoster, id)
		}
	}
}

// replyWithVerdict subscribes the receiver to a second verdict too, which its parent would probably not deliver either.
func (b *Broadcast) replyWithVerdict(to model.NodeID, verdict *wire.Verdict) {
	b.ctx.Reply(to, b.schedule.GetClass(b.ctx.Slot), verdict)
	b.addSubscriber(verdict.Slot, wire.ItemVerdict, to)
}

func (b *Broadcast) serveSubscribers(slot model.Slot, item wire.Item) {
	state := &b.slots.Get(slot).repairs[item]
	subscribers := state.subscribers
	state.subscribers = nil
	for _, id := range subscribers {
		// A child has just been sent the item.
		if layout := b.schedule.GetLayout(slot); item == wire.ItemRoster || layout.GetPosition(id).Parent != layout.GetIndex(b.ctx.ID) {
			b.serveSubscriber(id, slot, item)
		}
	}
}

// SendItem replies with an item of an active slot, and reports false if the controller lacks it.
func (b *Broadcast) SendItem(to model.NodeID, slot model.Slot, item wire.Item) bool {
	entry, verdict, class := b.decisions.Load(slot), b.slots.Get(slot).verdict, b.schedule.GetClass(b.ctx.Slot)
	action := b.slots.Get(slot).action
	switch {
	case item == wire.ItemAction && action != nil:
		b.replyWithAction(to, action)
	case item == wire.ItemDecision && entry.HasValue() && !entry.IsDerived:
		if members := b.describeRoster(entry); members != nil {
			b.ctx.Reply(to, class, members)
		}
		if b.ctx.Reply(to, class, BuildDecide(entry)); verdict != nil {
			b.replyWithVerdict(to, verdict)
		}
	case item == wire.ItemVerdict && verdict != nil:
		b.replyWithVerdict(to, verdict)
	case item == wire.ItemRoster && b.describeRoster(entry) != nil:
		b.ctx.Reply(to, class, b.describeRoster(entry))
	default:
		return false
	}
	if action != nil && (item == wire.ItemDecision || item == wire.ItemVerdict) {
		b.replyWithAction(to, action)
	}
	return true
}
