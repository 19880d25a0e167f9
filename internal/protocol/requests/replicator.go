package requests

import (
	"github.com/mistral-grid/gridpact/internal/protocol/budget"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule"
	"github.com/mistral-grid/gridpact/internal/protocol/schedule/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/step"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

const timerSend step.TimerKind = 0

// Replicator connects Replicas to the network and the disk. It sends between two decisions, from spare budget.
type Replicator struct {
	step.Timers
	ctx      *step.Context
	schedule *schedule.Schedule
	replicas *Replicas
}

// NewReplicator returns the replicator of replicas.
func NewReplicator(ctx *step.Context, slotSchedule *schedule.Schedule, replicas *Replicas) *Replicator {
	return &Replicator{ctx: ctx, schedule: slotSchedule, replicas: replicas}
}

// StartSlot schedules the slot's messages.
func (r *Replicator) StartSlot() {
	hasSpareCapacity := r.hasSpareCapacity()
	if r.replicas.StartSlot(hasSpareCapacity); hasSpareCapacity && r.canSustainBursts() {
		r.replicas.allowSustainedBurst()
	}
	if r.observeRoster() && r.replicas.HasPendingMessages() && r.ctx.Slot%r.getPeriod() == 0 {
		r.SetTimer(timerSend, 0, r.schedule.DrawQuietTime())
	}
}

// getPeriod returns the distance between the slots with messages. The links have no spare capacity while decisions are late,
// so it doubles with each overdue slot and each level of the backoff. A verification does not wait, because falls wait for it.
func (r *Replicator) getPeriod() model.Slot {
	if r.replicas.IsVerifying() {
		return 1
	}
	layout := r.schedule.GetLayout(r.ctx.Slot)
	overdueSlots := max(0, model.GetSlot(r.ctx.Now-layout.Timing.GetPullOffset(layout.GetPosition(r.ctx.ID)))-r.schedule.Decisions.NewestDecided)
	level := r.ctx.Backoff.GetLevel()
	if r.hasLongLinks() {
		// One slot in timeconst.StaleSlots ends the backlog and is on time, which keeps the backoff at level 1 or below.
		overdueSlots, level = max(0, overdueSlots-timeconst.StaleSlots), max(0, level-1)
	}
	return 1 << min(int(overdueSlots)+level, timeconst.MaxBackoffLevel)
}

// hasLongLinks reports whether the round of one slot takes longer than a slot, although the links are not narrow. Decisions are then late without any queue.
func (r *Replicator) hasLongLinks() bool {
	timing := r.schedule.GetTiming()
	return timing.AlwaysGathers && timing.Gather+timing.VoteHop > model.SlotDuration && !timing.Core.HasTightRate() && !r.schedule.GetOwnPath().HasTightRate()
}

// observeRoster reports false if no roster is current. An old one must verify no copy, and a stalled cluster needs its links.
func (r *Replicator) observeRoster() bool {
	source := r.schedule.FindRoundSource(r.ctx.Slot + 1)
	if source != nil {
		r.replicas.ObserveRoster(source.Roster, r.ctx.Slot)
	}
	return source != nil
}

// HandleTimer runs a timer that is due.
func (r *Replicator) HandleTimer(step.Timer) {
	class := budget.Replication
	// Long links count as overloaded, and the recovery of their skipped slots uses up the few requests that the governor then admits.
	if r.replicas.IsConfirming() && r.hasLongLinks() && r.getPeriod() == 1 {
		class = budget.Reply
	}
	r.replicas.SendMessages(r.ctx.Governor.GetRemaining(class), func(to model.NodeID, message *wire.Replicate) { r.ctx.Send(to, class, message) })
}

// HandleMessage takes a peer's records.
func (r *Replicator) HandleMessage(from model.NodeID, message *wire.Replicate) {
	hasQuery := r.replicas.HandleMessage(from, message)
	if r.observeRoster(); hasQuery && r.ctx.Governor.GetRemaining(budget.Reply) > 0 {
		if answer := r.replicas.BuildMessage(from); answer != nil {
			r.sendReply(from, answer)
		}
	}
	r.sendAcknowledgements()
}

// HandleSync confirms the writes up to sequence.
func (r *Replicator) HandleSync(sequence uint64) {
	r.replicas.HandleSync(sequence)
	r.sendAcknowledgements()
}

func (r *Replicator) hasSpareCapacity() bool {
	return !r.schedule.GetOwnPath().HasTightBudget() && r.getPeriod() == 1
}

// canSustainBursts requires the reference budget. A trunk would have to carry the bursts of its whole zone.
func (r *Replicator) canSustainBursts() bool {
	return r.schedule.GetOwnPath().Budget >= model.GetReferenceLink().BudgetPerSlot && r.schedule.Topology.Cluster.TrunkKbitPerSecond == 0
}

// sendAcknowledgements does not wait for the quiet time, unless decisions are late.
func (r *Replicator) sendAcknowledgements() {
	if r.getPeriod() == 1 {
		r.replicas.SendAcknowledgements(r.ctx.Governor.GetRemaining(budget.Reply), r.sendReply)
	}
}

func (r *Replicator) sendReply(to model.NodeID, message *wire.Replicate) {
	r.ctx.Reply(to, budget.Reply, message)
}

// FlushWrites moves the changed records into the effects.
func (r *Replicator) FlushWrites() {
	if writes, sequence := r.replicas.TakeWrites(); len(writes) > 0 {
		r.ctx.Effects.Requests, r.ctx.Effects.RequestSequence = append(r.ctx.Effects.Requests, writes...), sequence
	}
}
