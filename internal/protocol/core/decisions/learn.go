package decisions

import (
	"cmp"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

func (w *Writer) reportConflict(from model.NodeID, slot model.Slot, stated model.Decision) {
	w.ConflictCount++
	w.ctx.Emit(model.Event{Kind: model.EventConflict, Peer: from, Slot: slot, Decision: stated})
}

// ObserveHops records the Hops of a message of an active slot.
func (w *Writer) ObserveHops(slot model.Slot, hops uint8) {
	if entry := w.Load(slot); !entry.IsDecided {
		entry.Hops = max(entry.Hops, hops)
	}
}

// LearnValue records the decided value of an active slot. It reports whether the value is new, or has turned out to be timely.
func (w *Writer) LearnValue(from model.NodeID, decide *wire.Decide) (hasChanged bool) {
	entry, value := w.Load(decide.Slot), &decide.Value
	// No round votes for a value without a roster. It would count as new each time, and be forwarded without end.
	if value.Roster == roster.UnknownID {
		return false
	}
	decision := model.Decision{Proposal: value.Proposal, Round: decide.Round}
	if decide.IsTimely && value.Output.Present {
		decision.HasOutput, decision.OutputKilowatts = true, value.Output.Kilowatts
	}
	if entry.IsDecided && entry.Record.ConflictsWith(decision) || entry.HasValue() && entry.Value != *value {
		w.reportConflict(from, decide.Slot, decision)
		return false
	}
	w.ObserveHops(decide.Slot, decide.Hops)
	entry.SkippedCount = max(entry.SkippedCount, decide.SkippedCount)
	for skipped := decide.Slot - decide.SkippedCount; skipped < decide.Slot; skipped++ {
		w.Load(skipped).isSkipped = true
	}
	if hasChanged = !entry.HasValue() || decide.IsTimely && !entry.IsTimely || decide.ImpliesSlots && !entry.ImpliesSlots; !hasChanged {
		return false
	}
	entry.Value, entry.IsTimely, entry.IsSteady = *value, decide.IsTimely, decide.IsSteady
	entry.Record.Levels = w.DecodeOutput(decide.Slot, value).Levels
	entry.Record.HasLevels = entry.Record.Levels != "" || len(w.Topology.Cluster.Policy.Groups) > 0
	entry.ImpliesSlots = decide.IsTimely || decide.ImpliesSlots
	if entry.ImpliesSlots {
		decision.ImpliedCount = uint8(GetInstanceAfter(decide.Slot, value) - decide.Slot - 1)
	}
	entry.skipsAckRound = decide.IsSteady && !w.isAckRoundDue(decide.Slot, value)
	w.advanceReference()
	entry.StateBytes = w.CountStateBytes(*value)
	if decide.IsTimely {
		w.NewestTimely = max(w.NewestTimely, decide.Slot)
	}
	if w.recordDecision(entry, decision); value.Output.Present {
		w.updateCheckpoint(entry)
		w.newestValue.Merge(consensus.Predecessor{Slot: decide.Slot, Ballot: consensus.DecidedBallot, Value: *value})
	}
	return true
}

// LearnOutcome records a decision that came from a history or from recovery, and reports whether it is new.
func (w *Writer) LearnOutcome(from model.NodeID, slot model.Slot, decision model.Decision) (isNew bool) {
	if slot > w.ctx.Slot || slot < max(w.GetRetentionStart(), w.History.GetDeletedEnd()) {
		return false
	}
	known, isStored := w.History.GetDecision(slot)
	isKnown := isStored
	if w.IsInWindow(slot) {
		known, isKnown = w.Load(slot).Record.Decision, w.Load(slot).IsDecided
	}
	switch {
	case isKnown && known.ConflictsWith(decision):
		w.reportConflict(from, slot, decision)
	case w.IsInWindow(slot):
		// Memory can hold a decision whose stored record is corrupt.
		entry := w.Load(slot)
		if isKnown && !isStored {
			w.markDirty(entry)
		}
		w.recordDecision(entry, decision)
	case !isKnown:
		w.ctx.Effects.Records = append(w.ctx.Effects.Records, model.SlotRecord{Slot: slot, Decision: decision, DecidedAt: w.ctx.Now})
		w.ctx.Emit(model.Event{Kind: model.EventDecided, Slot: slot, Decision: decision})
	}
	return !isKnown
}

// recordDecision stores and reports a decision that is new, or that adds the output to the known one.
func (w *Writer) recordDecision(entry *Entry, decision model.Decision) {
	record := &entry.Record
	if entry.IsDecided && (record.HasOutput || !decision.HasOutput) {
		return
	}
	if entry.IsDecided {
		decision.Round = record.Round
	} else {
		record.DecidedAt = w.ctx.Now
	}
	entry.IsDecided, record.Decision, w.NewestDecided = true, decision, max(w.NewestDecided, record.Slot)
	w.updateDepth(entry)
	if record.Counts.Datagrams > 0 && record.Counts.Rounds == 0 {
		w.reportCounts(record)
	}
	w.ctx.Effects.Records = append(w.ctx.Effects.Records, *record)
	event := model.Event{Kind: model.EventDecided, Slot: record.Slot, Decision: decision, Levels: record.Levels, Hops: entry.Hops}
	if members := w.FindRoster(entry.Value.Roster); members != nil {
		event.Excluded = members.Unlisted
	}
	if entry.HasValue() {
		event.Epoch, event.DueAt = entry.Value.Epoch.GetEpoch(), entry.GetDueTime()
	}
	w.ctx.Emit(event)
}

// Mark records that the slots of a certificate are known to its levels, counting out excluded, and may be applied from actAt.
func (w *Writer) Mark(certificate *wire.Certificate, excluded roster.Set, actAt time.Duration) {
	anchor := w.Load(certificate.Anchor)
	w.adoptCertifiedReference(anchor, excluded)
	anchor.Lateness, anchor.HasLateness = certificate.Lateness.GetDuration()
	epoch := anchor.Value.Epoch.GetEpoch()
	for age := len(certificate.Levels) - 1; age >= 0; age-- {
		slot, depth := certificate.Anchor-model.Slot(age), min(certificate.Levels[age], uint8(w.Topology.Cluster.Depth))
		// Only the newest slots can get an earlier boundary from a verdict that arrives out of order.
		if depth == 0 || age > roster.MaxShortActionDelay/4 && depth < w.depths[uint64(slot)%windowSlots] && (depth > 1 || w.Load(slot).Level > 0) {
			continue
		}
		if entry := w.FindDecided(slot); entry != nil {
			w.markEntry(entry, depth, epoch, excluded, actAt)
		}
	}
}

func (w *Writer) markEntry(entry *Entry, depth uint8, epoch uint32, excluded roster.Set, actAt time.Duration) {
	if entry.Level == 0 || actAt < entry.ActAt {
		entry.ActAt = actAt
	}
	for entry.Level < depth {
		entry.Level++
		w.ctx.Emit(model.Event{Kind: model.EventKnown, Slot: entry.GetSlot(), Depth: entry.Level, Epoch: epoch, Excluded: excluded})
	}
	w.updateDepth(entry)
	if record := &entry.Record; depth > record.KnownDepth {
		if record.KnownDepth > 0 {
			record.ExcludedLater = excluded.Subtract(record.Excluded).Union(record.ExcludedLater)
		}
		record.KnownDepth, record.Excluded = depth, roster.Set(record.Excluded).Union(excluded)
		w.markDirty(entry)
	}
}

// updateDepth stores what the acknowledgements state of a decided entry: one more than the depth of its marks.
func (w *Writer) updateDepth(entry *Entry) {
	depth := entry.Level
	if entry.IsMarked() {
		depth = max(depth, 1)
	}
	w.depths[uint64(entry.GetSlot())%windowSlots] = depth + 1
}

// AllowActionWhenDue lets a slot that is marked be applied from its due slot on.
func (w *Writer) AllowActionWhenDue(slot model.Slot) {
	if entry := w.FindDecided(slot); entry != nil && entry.Level > 0 {
		entry.ActAt = min(entry.ActAt, entry.GetDueBoundary())
	}
}

// RecordApplied stores the Unix time at which a slot first became the output. It does so at once, because a restart shows that slot.
func (w *Writer) RecordApplied(entry *Entry, appliedAt time.Duration) {
	if entry.Record.AppliedAt == 0 {
		entry.Record.AppliedAt = appliedAt
		w.markDirty(entry)
		w.flushRecord(entry)
	}
}

// RecordTotal stores a slot's counts, unless the known ones leave out no more controllers.
func (w *Writer) RecordTotal(total *wire.Total) {
	members := w.GetDecidedRoster(total.Slot + 1 + total.LaterSlotCount)
	if members == nil || !w.IsInWindow(total.Slot) {
		return
	}
	entry, uncounted := w.Load(total.Slot), members.Unlisted.Toggle(total.Toggles)
	if record := &entry.Record; record.Counts.Datagrams == 0 || len(uncounted) < len(record.Uncounted) {
		if record.Counts, record.Uncounted = total.Counts, uncounted; entry.IsDecided {
			w.markDirty(entry)
		}
		record.Counts.Complete = len(uncounted) == 0
		w.reportCounts(record)
	}
}

// reportCounts emits the counts of record. A total that was summed before any controller had the decision takes its rounds from the decision.
func (w *Writer) reportCounts(record *model.SlotRecord) {
	record.Counts.Rounds = cmp.Or(record.Counts.Rounds, record.Round)
	w.ctx.Emit(model.Event{Kind: model.EventCounts, Slot: record.Slot, Counts: record.Counts, Excluded: record.Uncounted})
}
