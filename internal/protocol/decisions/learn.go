package decisions

import (
	"cmp"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/consensus"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
	"github.com/mistral-grid/gridpact/internal/protocol/wire"
)

func (t *Table) reportConflict(from model.NodeID, slot model.Slot, stated model.Decision) {
	t.ConflictCount++
	t.ctx.Emit(model.Event{Kind: model.EventConflict, Peer: from, Slot: slot, Decision: stated})
}

// LearnValue records the decided value of an active slot. It reports whether the value is new, or has turned out to be timely.
func (t *Table) LearnValue(from model.NodeID, decide *wire.Decide) (hasChanged bool) {
	entry, value := t.Load(decide.Slot), &decide.Value
	// No round votes for a value without a roster. It would count as new each time, and be forwarded without end.
	if value.Roster == roster.UnknownID {
		return false
	}
	decision := model.Decision{Proposal: value.Proposal, Round: decide.Round}
	if decide.IsTimely && value.Output.Present {
		decision.HasOutput, decision.OutputKilowatts = true, value.Output.Kilowatts
	}
	if entry.IsDecided && entry.Record.ConflictsWith(decision) || entry.HasValue() && entry.Value != *value {
		t.reportConflict(from, decide.Slot, decision)
		return false
	}
	entry.ObserveHops(decide.Hops)
	if hasChanged = !entry.HasValue() || decide.IsTimely && !entry.IsTimely; !hasChanged {
		return false
	}
	entry.Value, entry.IsTimely, entry.IsSteady = *value, decide.IsTimely, decide.IsSteady
	if decide.IsTimely {
		t.NewestTimely = max(t.NewestTimely, decide.Slot)
	}
	if value.Output.Present {
		t.newestValue.Merge(consensus.Predecessor{Slot: decide.Slot, Ballot: consensus.DecidedBallot, Value: *value})
	}
	t.recordDecision(entry, decision)
	return true
}

// LearnOutcome records a decision that came from a history or from recovery, and reports whether it is new.
func (t *Table) LearnOutcome(from model.NodeID, slot model.Slot, decision model.Decision) (isNew bool) {
	if slot > t.ctx.Slot || slot < t.GetRetentionStart() {
		return false
	}
	known, isStored := t.History.GetDecision(slot)
	isKnown := isStored
	if t.IsInWindow(slot) {
		known, isKnown = t.Load(slot).Record.Decision, t.Load(slot).IsDecided
	}
	switch {
	case isKnown && known.ConflictsWith(decision):
		t.reportConflict(from, slot, decision)
	case t.IsInWindow(slot):
		// Memory can hold a decision whose stored record is corrupt.
		entry := t.Load(slot)
		if isKnown && !isStored {
			t.markDirty(entry)
		}
		t.recordDecision(entry, decision)
	case !isKnown:
		t.ctx.Effects.Records = append(t.ctx.Effects.Records, model.SlotRecord{Slot: slot, Decision: decision, DecidedAt: t.ctx.Now})
		t.ctx.Emit(model.Event{Kind: model.EventDecided, Slot: slot, Decision: decision})
	}
	return !isKnown
}

// recordDecision stores and reports a decision that is new, or that adds the output to the known one.
func (t *Table) recordDecision(entry *Entry, decision model.Decision) {
	record := &entry.Record
	if entry.IsDecided && (record.HasOutput || !decision.HasOutput) {
		return
	}
	if entry.IsDecided {
		decision.Round = record.Round
	} else {
		record.DecidedAt = t.ctx.Now
	}
	entry.IsDecided, record.Decision, t.NewestDecided = true, decision, max(t.NewestDecided, record.Slot)
	t.depths[uint64(record.Slot)%windowSlots] = entry.Level + 1
	if record.Counts.Datagrams > 0 && record.Counts.Rounds == 0 {
		t.reportCounts(record)
	}
	t.ctx.Effects.Records = append(t.ctx.Effects.Records, *record)
	event := model.Event{Kind: model.EventDecided, Slot: record.Slot, Decision: decision, Hops: entry.Hops}
	if members := t.FindRoster(entry.Value.Roster); members != nil {
		event.Excluded = members.Unlisted
	}
	if entry.HasValue() {
		event.Epoch = entry.Value.Epoch.GetEpoch()
	}
	t.ctx.Emit(event)
}

// Mark records that the slots of a certificate are known to its levels, counting out excluded, and may be applied from the start of actSlot.
func (t *Table) Mark(certificate *wire.Certificate, excluded roster.Set, actSlot model.Slot) {
	epoch := t.Load(certificate.Anchor).Value.Epoch.GetEpoch()
	for age := len(certificate.Levels) - 1; age >= 0; age-- {
		slot, depth := certificate.Anchor-model.Slot(age), min(certificate.Levels[age], uint8(t.Topology.Cluster.Depth))
		// Only the newest slots can get an earlier boundary from a verdict that arrives out of order.
		if depth == 0 || age > roster.MaxActionDelay/4 && depth < t.depths[uint64(slot)%windowSlots] {
			continue
		}
		if entry := t.FindDecided(slot); entry != nil {
			t.markEntry(entry, depth, epoch, excluded, actSlot)
		}
	}
}

func (t *Table) markEntry(entry *Entry, depth uint8, epoch uint32, excluded roster.Set, actSlot model.Slot) {
	if entry.Level == 0 || actSlot < entry.ActSlot {
		entry.ActSlot = actSlot
	}
	for entry.Level < depth {
		entry.Level++
		t.ctx.Emit(model.Event{Kind: model.EventKnown, Slot: entry.GetSlot(), Depth: entry.Level, Epoch: epoch, Excluded: excluded})
	}
	t.depths[uint64(entry.GetSlot())%windowSlots] = entry.Level + 1
	if record := &entry.Record; depth > record.KnownDepth {
		record.KnownDepth, record.Excluded = depth, roster.Set(record.Excluded).Union(excluded)
		t.markDirty(entry)
	}
}

// RecordApplied stores the Unix time at which a slot first became the output.
func (t *Table) RecordApplied(entry *Entry, appliedAt time.Duration) {
	if entry.Record.AppliedAt == 0 {
		entry.Record.AppliedAt = appliedAt
		t.markDirty(entry)
	}
}

// RecordTotal stores a slot's counts, unless the known ones leave out no more controllers.
func (t *Table) RecordTotal(total *wire.Total) {
	next := t.GetDecidedRoster(total.Slot + 1)
	if next == nil || !t.IsInWindow(total.Slot) {
		return
	}
	entry, uncounted := t.Load(total.Slot), next.Unlisted.Toggle(total.Toggles)
	if record := &entry.Record; record.Counts.Datagrams == 0 || len(uncounted) < len(record.Uncounted) {
		if record.Counts, record.Uncounted = total.Counts, uncounted; entry.IsDecided {
			t.markDirty(entry)
		}
		record.Counts.Complete = len(uncounted) == 0
		t.reportCounts(record)
	}
}

// reportCounts emits the counts of record. A total that was summed before any controller had the decision takes its rounds from the decision.
func (t *Table) reportCounts(record *model.SlotRecord) {
	record.Counts.Rounds = cmp.Or(record.Counts.Rounds, record.Round)
	t.ctx.Emit(model.Event{Kind: model.EventCounts, Slot: record.Slot, Counts: record.Counts, Excluded: record.Uncounted})
}
