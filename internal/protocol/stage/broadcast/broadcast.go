// Package broadcast passes each slot's decision, action certificate and verdict down the relay tree.
// One rule repairs them all: a controller that lacks one when it is overdue asks two peers.
package broadcast

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/core/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
)

// The timers of the repairs have the kinds of their items.
const timerVerdictDeadline = step.TimerKind(wire.ItemCount)

type slotState struct {
	// isHead is set once the controller has sent the decision to group.
	isHead bool
	group  int
	// receivers are those to which the decision was last forwarded.
	hasForwarded, wasTimely bool
	receivers               []model.NodeID
	// wasDecidedLate is set if the decision arrived late, and not because it was lost. isPullWaiting is set while getFirstPullTime postpones its repair.
	wasDecidedLate, isPullWaiting bool
	// sender is where the decision came from.
	sender model.NodeID
	// verdict is the best one received. candidate merges what the certifiers offered to this head, and issued is what it has sent.
	verdict, issued *wire.Verdict
	candidate       wire.Verdict
	repairs         [wire.ItemCount]repair
	actionState
}

// Lease tells the monotonic time at which the controller's lease ends.
type Lease interface {
	GetEnd() time.Duration
}

// Broadcast belongs to one controller.
type Broadcast struct {
	step.Timers

	ctx       *step.Context
	decisions *decisions.Table
	schedule  *schedule.Schedule
	lease     Lease
	slots     step.SlotStates[slotState]
	lateness  latenessEstimator
	arrivals  arrivalHistory
	// repairingPeer answered the last successful pull, in repairedSlot.
	repairingPeer model.NodeID
	repairedSlot  model.Slot
	// livePeers is ordered newest first.
	livePeers []livePeer
	// expectedChangeSlot is the slot of the last call of ExpectChange.
	expectedChangeSlot model.Slot
}

// New returns a broadcast that has forwarded nothing.
func New(ctx *step.Context, slotSchedule *schedule.Schedule, lease Lease) *Broadcast {
	return &Broadcast{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, lease: lease}
}

// getLeaseEnd returns the protocol time at which the controller's lease ends.
func (b *Broadcast) getLeaseEnd() time.Duration { return b.ctx.ConvertToProtocolTime(b.lease.GetEnd()) }

// ExpectChange precedes StartSlot if the controller has changed its proposal for the new slot.
func (b *Broadcast) ExpectChange() { b.expectedChangeSlot = b.ctx.Slot }

// StartSlot schedules the repair of the new slot's decision.
func (b *Broadcast) StartSlot() {
	slot := b.ctx.Slot
	b.slots.Retain(b.schedule.IsActive)
	if b.schedule.IsStalled() {
		b.searchHub()
		return
	}
	if b.decisions.Load(slot).HasValue() {
		return
	}
	layout := b.schedule.GetLayout(slot)
	dueAt := slot.GetStart() + layout.Timing.GetPullOffset(layout.GetPosition(b.ctx.ID))
	predecessor := b.decisions.GetPredecessor(slot)
	mayBeSteady := b.decisions.HasSteadyOutput(slot, b.decisions.DecodeOutput(predecessor.Slot, &predecessor.Value))
	if layout.Timing.RelaysSteadyDecision && mayBeSteady {
		dueAt += layout.Timing.Hop
		// The margin for the verdict in its datagrams must not cost a lease that the repair could renew.
		margin := 2 * timeconst.SkewAllowance
		if leaseEnd := b.getLeaseEnd(); leaseEnd > dueAt {
			margin = min(margin, max(0, leaseEnd-2*layout.GetPosition(b.ctx.ID).Hop-dueAt))
		}
		dueAt += margin
	}
	// Round 1 can wait for offers until CollectLimit without any fault, and tight budgets have no room for a pull by every controller.
	if layout.Timing.Core.HasTightBudget() {
		dueAt += layout.Timing.CollectLimit - layout.Timing.Collect
	}
	// A long value lengthens the votes as much as the broadcast, and the next one is probably as long.
	if previous := b.decisions.FindDecided(b.decisions.NewestDecided); previous != nil && previous.Value.Output.Encoded != "" {
		dueAt += 2 * GetExtraDelay(b.schedule, previous)
	}
	// If the output changes, copies cover a loss. A missing decision is then late, as on busy hosts, and
	// pulls by all controllers would delay it further. So they wait for as long as two attempts still meet the deadline.
	position, previous := layout.GetPosition(b.ctx.ID), b.decisions.FindDecided(slot-1)
	expectsChange := b.expectedChangeSlot == slot || previous != nil && b.hasChangedOutput(previous)
	if position.HasCopies && position.CopyUrgency == overlay.UrgencyChanged && expectsChange {
		dueAt = max(dueAt, slot.GetStart()+model.DecisionDeadline-4*position.Hop)
	}
	b.scheduleRepair(slot, wire.ItemDecision, dueAt)
}

// HandleTimer runs a timer that is due.
func (b *Broadcast) HandleTimer(timer step.Timer) {
	switch {
	case !b.schedule.IsActive(timer.Slot):
	case wire.Item(timer.Kind) == wire.ItemAction && !b.needsAction(timer.Slot):
	case timer.Kind == timerVerdictDeadline:
		b.issueVerdict(timer.Slot, b.slots.Get(timer.Slot))
	case wire.Item(timer.Kind) == wire.ItemVerdict && b.hasUnreceivedCertificate(timer.Slot):
		b.ctx.Send(b.ctx.ID, b.schedule.GetClass(timer.Slot), b.slots.Get(timer.Slot).issued)
	default:
		b.pullItem(timer.Slot, wire.Item(timer.Kind))
	}
}

// GetGroup returns the group of which the controller is the head in slot, or -1.
func (b *Broadcast) GetGroup(slot model.Slot) int {
	if state := b.slots.Get(slot); state.isHead {
		return state.group
	}
	return -1
}

// BuildDecide returns the decision of entry. Its value must be known.
func BuildDecide(entry *decisions.Entry) *wire.Decide {
	return &wire.Decide{
		Slot: entry.GetSlot(), Hops: entry.GetNextHops(), Value: entry.Value, Round: entry.Record.Round, IsTimely: entry.IsTimely,
		ImpliesSlots: entry.ImpliesSlots && !entry.IsTimely, IsSteady: entry.IsSteady, SkippedCount: entry.SkippedCount,
	}
}

// GetExtraDelay returns how much longer than a typical one the broadcast of entry takes, with its roster.
func GetExtraDelay(slotSchedule *schedule.Schedule, entry *decisions.Entry) time.Duration {
	slot, extraBytes := entry.GetSlot(), 0
	if entry.Value.Output.Encoded != "" {
		extraBytes = wire.MinDatagramBytes + wire.MeasureBody(slot, BuildDecide(entry)) - model.TypicalPayloadBytes
		extraBytes += entry.StateBytes - len(entry.Value.Output.Encoded)
	}
	if previous := slotSchedule.Decisions.GetDecidedRoster(slot - 1); previous != nil && entry.Roster != nil && previous.ID != entry.Roster.ID {
		extraBytes += wire.MeasureBody(slot, decisions.DescribeRoster(entry.Roster, previous))
	}
	return slotSchedule.GetLayout(slot).Timing.GetSpreadDelay(max(0, extraBytes))
}

// sendDecision sends the decision, after members in the same datagram unless that is nil.
func (b *Broadcast) sendDecision(entry *decisions.Entry, members *wire.Roster, receivers []model.NodeID) {
	if len(receivers) == 0 {
		return
	}
	class, decide := b.schedule.GetClass(entry.GetSlot()), BuildDecide(entry)
	for _, id := range receivers {
		if b.isInOutbox(id, decide) {
			continue
		}
		if members != nil {
			b.ctx.Send(id, class, members)
		}
		b.ctx.Send(id, class, decide)
		b.repeatAction(id, entry.GetSlot())
	}
}

// isInOutbox reports whether this call already sends decide to receiver. In a small cluster, up to four roles address the same controller.
func (b *Broadcast) isInOutbox(receiver model.NodeID, decide *wire.Decide) bool {
	return slices.ContainsFunc(b.ctx.Outbox, func(bundle step.Bundle) bool {
		return bundle.To == receiver && slices.ContainsFunc(bundle.GetMessages(), func(message wire.Message) bool {
			queued, isDecide := message.(*wire.Decide)
			return isDecide && *queued == *decide
		})
	})
}

// hasChangedOutput reports whether entry is known to have another output than the instance before it.
func (b *Broadcast) hasChangedOutput(entry *decisions.Entry) bool {
	return b.decisions.FindDecided(b.decisions.GetPreviousInstance(entry.GetSlot())) != nil && b.getUrgency(entry) == overlay.UrgencyChanged
}

// getUrgency returns the urgency of a decided slot. Without the previous decision, the output counts as changed.
func (b *Broadcast) getUrgency(entry *decisions.Entry) overlay.Urgency {
	previous := b.decisions.FindDecided(b.decisions.GetPreviousInstance(entry.GetSlot()))
	switch {
	case entry.IsSteady:
		return overlay.UrgencySteady
	case previous != nil && previous.Record.OutputKilowatts == entry.Record.OutputKilowatts &&
		previous.GetOutput().Levels == entry.GetOutput().Levels:
		return overlay.UrgencyUnchanged
	default:
		return overlay.UrgencyChanged
	}
}

// listReceivers returns who gets the decision of entry from the position sender: its children, and the copies for the slot's urgency.
func (b *Broadcast) listReceivers(entry *decisions.Entry, layout *overlay.Layout, sender int) (ids []model.NodeID) {
	urgency := b.getUrgency(entry)
	// On a host that lacks CPU time, a second copy delays more decisions than it repairs.
	omitsOptionalCopy := urgency == overlay.UrgencySteady || b.schedule.GetHostDelay() > timeconst.HostAllowance/2
	for _, index := range layout.Positions[sender].Receivers {
		id, position := layout.GetOccupant(index), layout.Positions[index]
		needsCopy := urgency >= position.CopyUrgency && (!omitsOptionalCopy || !position.IsOptionalCopy(sender))
		if position.Parent == sender || needsCopy && layout.Roster.Lists(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Announce starts the broadcast of a decision that this controller has found, as the receiver with index in its round.
func (b *Broadcast) Announce(entry *decisions.Entry, index int, directReceivers ...model.NodeID) {
	slot, layout, state := entry.GetSlot(), b.schedule.GetLayout(entry.GetSlot()), b.slots.Get(entry.GetSlot())
	heads := b.schedule.GetRoles(slot).Heads
	var receivers []model.NodeID
	switch {
	case entry.Record.Round > 2:
		// The heads may be dead, so each announcer also takes a share of the level below them. In a
		// small cluster the other announcers are often dead too, and the whole level costs little.
		receivers = slices.Clone(heads)
		// The shares take at most half of the budget.
		maxChildCount := consensus.CoordinatorsPerRound * max(1, layout.Timing.Core.Budget/2/len(layout.Heads))
		for _, head := range layout.Heads {
			children := layout.Positions[head].Children
			for rank, child := range children[:min(len(children), maxChildCount)] {
				if (head+rank-index)%consensus.CoordinatorsPerRound == 0 || len(children) <= consensus.CoordinatorsPerRound {
					receivers = append(receivers, layout.GetOccupant(child))
				}
			}
		}
	case entry.IsSteady && layout.Timing.RelaysSteadyDecision:
		// Only the coordinators of round 2 got votes. Each other head hears from two of them.
		for group := consensus.CoordinatorsPerRound; group < len(heads); group++ {
			if group%consensus.CoordinatorsPerRound != index {
				receivers = append(receivers, heads[group])
			}
		}
	}
	// The tree can be broken, and nobody pulls in a stall. Acceptors that lacked the decision would name other coordinators for the next slots.
	followsGap := b.decisions.FindDecided(slot-1) == nil && b.schedule.Overload.AreRolesFailing()
	if index < consensus.CoordinatorsPerRound && (followsGap || b.hasLostTree(slot, layout)) && b.schedule.Overload.HasStartedBy(b.ctx.Slot) {
		for _, id := range b.schedule.GetRoles(slot + 1).GetAcceptors() {
			if layout.Roster.Lists(id) && !slices.Contains(receivers, id) {
				receivers = append(receivers, id)
			}
		}
	}
	if entry.Record.Round <= 2 && index < len(layout.Heads) {
		state.isHead, state.group = true, index
	}
	short, long := b.classifyRoster(entry, layout)
	for _, id := range directReceivers {
		if !slices.Contains(receivers, id) {
			receivers = append(receivers, id)
		}
	}
	b.sendDecision(entry, short, receivers)
	b.sendLongRoster(slot, long, receivers)
}

// hasLostTree reports whether slot is decided a slot late, with a roster that unlists one of its heads and a quarter of the acceptors.
func (b *Broadcast) hasLostTree(slot model.Slot, layout *overlay.Layout) bool {
	roles, isUnlisted := b.schedule.GetRoles(slot), layout.Roster.Unlisted.Contains
	listedCount := len(slices.DeleteFunc(slices.Clone(roles.GetAcceptors()), isUnlisted))
	return b.ctx.Now > (slot+1).GetStart()+layout.Timing.Announce && slices.ContainsFunc(roles.Heads, isUnlisted) && 4*listedCount <= 3*len(roles.GetAcceptors())
}

// Forward passes on a decision that is new, that has turned out to be timely, or whose roster has just arrived. A decision
// does not wait for its roster: it first takes the previous roster's tree, which is nearly the same.
func (b *Broadcast) Forward(from model.NodeID, entry *decisions.Entry) {
	slot, layout, state := entry.GetSlot(), b.schedule.GetLayout(entry.GetSlot()), b.slots.Get(entry.GetSlot())
	if !state.hasForwarded {
		state.sender = from
		b.resumeWaitingPulls()
		b.resumeActionRepairs(slot-1, layout)
		if b.finishRepair(from, slot, wire.ItemDecision); b.GetOrigin(from, slot) != OriginPush {
			b.pullEarlierDecisions(from, slot)
		}
		group := slices.Index(b.schedule.GetRoles(slot).Heads, b.ctx.ID)
		if group >= 0 && !state.isHead && b.knowsPosition(slot) {
			state.isHead, state.group = true, group
		}
	}
	if state.hasForwarded = true; b.knowsPosition(slot) {
		b.forwardToChildren(entry, layout, state)
	}
	b.serveSubscribers(slot, wire.ItemDecision)
	b.scheduleRosterRepair(entry, layout)
	b.awaitAction(entry, layout, state)
	if b.awaitVerdict(entry, layout, state); b.GetOrigin(state.sender, slot) == OriginPull {
		b.advanceVerdictRepairs(slot, &layout.Timing)
	}
}

// knowsPosition reports whether the controller has announced slot, or holds its roster or a recent one.
// Otherwise its layout is that of the initial roster, which records no slowdown. A relay's duties in that layout can
// saturate its link, and so delay the repair of the roster that ends them.
func (b *Broadcast) knowsPosition(slot model.Slot) bool {
	return b.slots.Get(slot).isHead || b.schedule.FindRoundSource(slot+1) != nil
}

// forwardToChildren sends the decision and the roster of entry from each of the controller's positions in layout.
func (b *Broadcast) forwardToChildren(entry *decisions.Entry, layout *overlay.Layout, state *slotState) {
	slot := entry.GetSlot()
	// Those that already have the decision get only the roster.
	previous := state.receivers
	if state.wasTimely != entry.IsTimely {
		previous = nil
	}
	var receivers, fedCoordinators []model.NodeID
	if state.isHead {
		state.group %= len(layout.Heads)
		if layout.Timing.FeedsCoordinators {
			coordinators := b.schedule.GetRoles(slot + 1).Coordinators
			fedCoordinators = []model.NodeID{coordinators[2*state.group%len(coordinators)], coordinators[(2*state.group+1)%len(coordinators)]}
		}
		receivers = slices.Concat(fedCoordinators, b.listReceivers(entry, layout, layout.Heads[state.group]))
	}
	receivers = slices.Concat(receivers, b.listReceivers(entry, layout, layout.GetIndex(b.ctx.ID)), b.listStandbyReceivers(entry, layout))
	state.wasTimely, state.receivers = entry.IsTimely, receivers
	short, long := b.classifyRoster(entry, layout)
	// Behind the schedule, the next proposals wait for the roster, which must not queue behind the tree.
	if long != nil && b.ctx.Now > (slot+1).GetStart()+layout.Timing.Collect-layout.Timing.Spread {
		b.ctx.SendToAll(fedCoordinators, b.schedule.GetClass(slot), long)
		fedCoordinators = nil
	}
	b.sendDecision(entry, short, slices.DeleteFunc(slices.Clone(receivers), func(id model.NodeID) bool { return slices.Contains(previous, id) }))
	if short != nil {
		b.ctx.SendToAll(slices.DeleteFunc(slices.Clone(receivers), func(id model.NodeID) bool { return !slices.Contains(previous, id) }), b.schedule.GetClass(slot), short)
	} else if long != nil {
		b.sendLongRoster(slot, long, append(fedCoordinators, b.listRosterReceivers(layout, state, long)...))
	}
}
