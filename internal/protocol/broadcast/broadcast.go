// Package broadcast passes each slot's decision and verdict down the relay tree.
// One rule repairs both: a controller that lacks one when it is overdue asks two peers.
package broadcast

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/step"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

// The timers of the repairs have the kinds of their items.
const (
	timerVerdictDeadline = step.TimerKind(wire.ItemCount) + iota
	timerWithheld
)

type slotState struct {
	// isHead is set once the controller has sent the decision to group.
	isHead bool
	group  int
	// receivers are those to which the decision was last forwarded.
	hasForwarded, wasTimely bool
	receivers               []model.NodeID
	// sender is where the decision came from.
	sender model.NodeID
	// verdict is the best one received. candidate merges what the certifiers offered to this head, and issued is what it has sent.
	verdict, issued *wire.Verdict
	candidate       wire.Verdict
	repairs         [wire.ItemCount]repair
	// withheld waits for timerWithheld.
	withheld []withheldVerdict
}

// Broadcast belongs to one controller.
type Broadcast struct {
	step.Timers
	// GetLinkBacklog returns for how long the controller's link can still be busy. By default it is idle.
	GetLinkBacklog func() time.Duration

	ctx       *step.Context
	decisions *decisions.Table
	schedule  *schedule.Schedule
	slots     step.SlotStates[slotState]
	lateness  latenessEstimator
	// repairingPeer answered the last successful pull, in repairedSlot.
	repairingPeer model.NodeID
	repairedSlot  model.Slot
}

// New returns a broadcast that has forwarded nothing.
func New(ctx *step.Context, slotSchedule *schedule.Schedule) *Broadcast {
	return &Broadcast{ctx: ctx, decisions: slotSchedule.Decisions, schedule: slotSchedule, GetLinkBacklog: func() time.Duration { return 0 }}
}

// StartSlot schedules the repair of the new slot's decision.
func (b *Broadcast) StartSlot() {
	slot := b.ctx.Slot
	if b.slots.Retain(b.schedule.IsActive); b.schedule.IsStalled() || b.decisions.Load(slot).HasValue() {
		return
	}
	layout := b.schedule.GetLayout(slot)
	dueAt := slot.GetStart() + layout.Timing.GetPullOffset(layout.GetPosition(b.ctx.ID))
	if previous := b.decisions.GetPredecessor(slot); layout.Timing.HasSlack && b.decisions.HasSteadyOutput(slot, previous.Value.Output.Kilowatts) {
		dueAt += layout.Timing.Hop + 2*overlay.SkewAllowance
	}
	// A long value lengthens the votes as much as the broadcast, and the next one is probably as long.
	if previous := b.decisions.FindDecided(b.decisions.NewestDecided); previous != nil && previous.Value.Output.Encoded != "" {
		dueAt += 2 * GetExtraDelay(b.schedule, previous)
	}
	b.scheduleRepair(slot, wire.ItemDecision, dueAt)
}

// HandleTimer runs a timer that is due.
func (b *Broadcast) HandleTimer(timer step.Timer) {
	switch {
	case !b.schedule.IsActive(timer.Slot):
	case timer.Kind == timerWithheld:
		b.sendWithheld(timer.Slot)
	case timer.Kind == timerVerdictDeadline:
		b.issueVerdict(timer.Slot, b.slots.Get(timer.Slot))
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
	return &wire.Decide{Slot: entry.GetSlot(), Hops: entry.GetNextHops(), Value: entry.Value, Round: entry.Record.Round, IsTimely: entry.IsTimely, IsSteady: entry.IsSteady}
}

// GetExtraDelay returns how much longer than a typical one the broadcast of entry takes, with its roster.
func GetExtraDelay(slotSchedule *schedule.Schedule, entry *decisions.Entry) time.Duration {
	slot, extraBytes := entry.GetSlot(), 0
	if entry.Value.Output.Encoded != "" {
		extraBytes = wire.MinDatagramBytes + wire.MeasureBody(slot, BuildDecide(entry)) - overlay.TypicalPayloadBytes
	}
	if previous := slotSchedule.Decisions.GetDecidedRoster(slot - 1); previous != nil && entry.Roster != nil && previous.ID != entry.Roster.ID {
		extraBytes += wire.MeasureBody(slot, decisions.DescribeRoster(entry.Roster, previous))
	}
	return slotSchedule.GetLayout(slot).Timing.GetSpreadDelay(max(0, extraBytes))
}

// describeRoster returns the slot's roster as a change of the previous slot's, or nil if a holder of that needs none.
func (b *Broadcast) describeRoster(entry *decisions.Entry) *wire.Roster {
	source := b.schedule.FindRoundSource(entry.GetSlot())
	switch {
	case entry.Roster == nil || entry.Roster.GetName().IsInitial():
		return nil
	case source == nil:
		return decisions.DescribeRoster(entry.Roster, nil)
	case source.Roster.ID == entry.Roster.ID:
		return nil
	default:
		return decisions.DescribeRoster(entry.Roster, source.Roster)
	}
}

// sendDecision sends the decision with its roster. A roster that would delay the tree by most of a hop follows separately.
func (b *Broadcast) sendDecision(entry *decisions.Entry, layout *overlay.Layout, receivers []model.NodeID) {
	if len(receivers) == 0 {
		return
	}
	class, members, decide := b.schedule.GetClass(entry.GetSlot()), b.describeRoster(entry), BuildDecide(entry)
	if members != nil && layout.Timing.GetSpreadDelay(wire.MeasureBody(b.ctx.Slot, members)) <= layout.Timing.Hop*3/4 {
		for _, id := range receivers {
			b.ctx.Send(id, class, members)
			b.ctx.Send(id, class, decide)
		}
		return
	}
	if b.ctx.SendToAll(receivers, class, decide); members != nil {
		b.ctx.CloseBundles()
		b.ctx.SendToAll(b.listRosterReceivers(entry.GetSlot(), layout, receivers), class, members)
	}
}

// listRosterReceivers orders the receivers of a long roster. The next slot's roles wait for it and are
// on fast links, so the slow leaves are last, and get it only from their parent.
func (b *Broadcast) listRosterReceivers(slot model.Slot, layout *overlay.Layout, receivers []model.NodeID) []model.NodeID {
	var fast, slow []model.NodeID
	for _, id := range receivers {
		if position := layout.GetPosition(id); !position.IsSlow {
			fast = append(fast, id)
		} else if b.schedule.GetOccupant(slot, layout, position.Parent) == b.ctx.ID {
			slow = append(slow, id)
		}
	}
	return append(fast, slow...)
}

// listReceivers returns the occupants of positions that a decision is sent to. A steady slot has time for repairs, and needs no copies.
func listReceivers(entry *decisions.Entry, layout *overlay.Layout, sender int) (ids []model.NodeID) {
	for _, index := range layout.Positions[sender].Receivers {
		id, position := layout.GetOccupant(index), &layout.Positions[index]
		if position.Parent == sender || layout.Roster.Lists(id) && (position.IsSlow || !entry.IsSteady) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Announce starts the broadcast of a decision that this controller has found, as the receiver with index in its round.
func (b *Broadcast) Announce(entry *decisions.Entry, index int) {
	slot, layout, state := entry.GetSlot(), b.schedule.GetLayout(entry.GetSlot()), b.slots.Get(entry.GetSlot())
	heads := b.schedule.GetRoles(slot).Heads
	var receivers []model.NodeID
	switch {
	case entry.Record.Round > 2:
		// The heads may be dead, so each announcer also takes a share of the level below them. In a
		// small cluster the other announcers are often dead too, and the whole level costs little.
		receivers = slices.Clone(heads)
		for _, head := range layout.Heads {
			for rank, child := range layout.Positions[head].Children {
				if (head+rank-index)%consensus.CoordinatorsPerRound == 0 || len(layout.Positions[head].Children) <= consensus.CoordinatorsPerRound {
					receivers = append(receivers, layout.GetOccupant(child))
				}
			}
		}
	case entry.IsSteady:
		// Only the coordinators of round 2 got votes. Each other head hears from two of them.
		for group := consensus.CoordinatorsPerRound; group < len(heads); group++ {
			if group%consensus.CoordinatorsPerRound != index {
				receivers = append(receivers, heads[group])
			}
		}
	}
	if entry.Record.Round <= 2 && index < len(layout.Heads) {
		state.isHead, state.group = true, index
	}
	b.sendDecision(entry, layout, receivers)
}

// Forward passes on a decision that is new, that has turned out to be timely, or whose roster has just arrived. A decision
// does not wait for its roster: it first takes the previous roster's tree, which is nearly the same.
func (b *Broadcast) Forward(from model.NodeID, entry *decisions.Entry) {
	slot, layout, state := entry.GetSlot(), b.schedule.GetLayout(entry.GetSlot()), b.slots.Get(entry.GetSlot())
	if !state.hasForwarded {
		state.sender = from
		b.finishRepair(from, slot, wire.ItemDecision)
		if group := slices.Index(b.schedule.GetRoles(slot).Heads, b.ctx.ID); group >= 0 && !state.isHead {
			state.isHead, state.group = true, group
		}
	}
	// Those that already have the decision get only the roster.
	previous := state.receivers
	if state.wasTimely != entry.IsTimely {
		previous = nil
	}
	var receivers []model.NodeID
	if state.isHead {
		state.group %= len(layout.Heads)
		if layout.Timing.FeedsCoordinators {
			coordinators := b.schedule.GetRoles(slot + 1).Coordinators
			receivers = append(receivers, coordinators[2*state.group%len(coordinators)], coordinators[(2*state.group+1)%len(coordinators)])
		}
		receivers = append(receivers, listReceivers(entry, layout, layout.Heads[state.group])...)
	}
	receivers = append(receivers, listReceivers(entry, layout, layout.GetIndex(b.ctx.ID))...)
	state.hasForwarded, state.wasTimely, state.receivers = true, entry.IsTimely, receivers
	b.sendDecision(entry, layout, slices.DeleteFunc(slices.Clone(receivers), func(id model.NodeID) bool { return slices.Contains(previous, id) }))
	if members := b.describeRoster(entry); members != nil && len(previous) > 0 {
		b.ctx.SendToAll(slices.DeleteFunc(slices.Clone(receivers), func(id model.NodeID) bool { return !slices.Contains(previous, id) }), b.schedule.GetClass(slot), members)
	}
	b.serveSubscribers(slot, wire.ItemDecision)
	b.scheduleRosterRepair(entry, layout)
	b.awaitVerdict(entry, layout, state)
}

// scheduleRosterRepair asks for a missing roster: at once if no change of a known one can define it, and else once it is overdue.
func (b *Broadcast) scheduleRosterRepair(entry *decisions.Entry, layout *overlay.Layout) {
	slot, delay := entry.GetSlot(), time.Duration(0)
	if entry.Roster != nil {
		b.finishRepair(b.ctx.ID, slot, wire.ItemRoster)
		b.serveSubscribers(slot, wire.ItemRoster)
		return
	}
	if b.decisions.GetDecidedRoster(slot-1) != nil && b.slots.Get(slot).sender != b.ctx.ID {
		delay = 2*layout.Timing.Spread + 2*b.schedule.GetOwnPath().GetHop(layout.Timing.Core)
	}
	b.scheduleRepair(slot, wire.ItemRoster, b.ctx.Now+delay)
}
