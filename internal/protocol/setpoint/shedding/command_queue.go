package shedding

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/groups"
)

const (
	// MaxPendingCommands bounds the commands of one controller that wait for a decision.
	MaxPendingCommands = 8
	// maxCommandLead is how far a command's slot may be ahead, because its client has read it from another controller.
	maxCommandLead = 2
)

var errNoCensus = fmt.Errorf("%w: no certificate has shown which sites are absent, so no hold has ended", model.ErrCommandExpired)

type queuedCommand struct {
	command
	id         uint64
	isCanceled bool
	// lastOffered is the last slot for which the command was offered, or 0. No slot up to checkedThrough has applied it.
	lastOffered, checkedThrough model.Slot
	// deferredThrough is the last slot for which the command must not be offered, or 0.
	deferredThrough model.Slot
	// pendingSlot is the slot that applied a partial release which still waits for its census, or 0.
	pendingSlot model.Slot
}

// CommandResult is the outcome of a command. Error is nil if it was applied.
type CommandResult struct {
	ID    uint64
	Error error
	// Slot is the slot that applied the command, or else one that shows its failure.
	Slot model.Slot
}

// CommandQueue holds one controller's commands until they are applied or fail. The zero value is empty.
type CommandQueue struct {
	// entries is in the order of compareCommands.
	entries []queuedCommand
	// test is the pending test order, or nil.
	test    *queuedCommand
	groups  groups.Queue
	lastID  uint64
	history commandHistory
	// firstSlot is that of this process's first offer after a decision, or 0. Before a decision, its clock can be wrong
	// by any amount. An earlier process has offered for no later slot.
	firstSlot model.Slot
}

// Submit queues a command that controller origin takes during slot, and returns the ID of its result.
func (q *CommandQueue) Submit(cluster *model.Cluster, observed *State, origin model.NodeID, slot model.Slot, request model.Command) (id uint64, err error) {
	if request.Kind.IsForGroups() {
		return q.submitGroupCommand(observed.getGroupView(cluster), origin, slot, request)
	}
	next, err := convertCommand(cluster, origin, slot, request)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", model.ErrRefused, err)
	}
	if next.issued, err = q.history.orderCommand(next, request.SentAfterSlot, slot); err != nil {
		return 0, err
	}
	if next.isTest() {
		return q.submitTest(cluster, observed, slot, next)
	}
	if err := observed.checkCommand(cluster, slot+1, next); err != nil {
		return 0, markRepetition(err, next, q.history.recent...)
	}
	q.entries = slices.DeleteFunc(q.entries, func(entry queuedCommand) bool {
		return entry.pendingSlot == 0 && slot >= entry.issued+receiptLifetimeSlots
	})
	index, isTaken := slices.BinarySearchFunc(q.entries, next.issued, func(entry queuedCommand, issued model.Slot) int { return int(entry.issued - issued) })
	if isTaken {
		err := fmt.Errorf("%w: a command with slot=%d is already pending on controller %d", model.ErrCommandSuperseded, next.issued, origin)
		return 0, markRepetition(err, next, q.entries[index].command)
	}
	if len(q.entries) >= MaxPendingCommands {
		return 0, fmt.Errorf("%w: %d commands are pending on controller %d, which is the limit", model.ErrRefused, len(q.entries), origin)
	}
	q.lastID++
	q.entries = slices.Insert(q.entries, index, queuedCommand{command: next, id: q.lastID, checkedThrough: slot})
	return q.lastID, nil
}

func convertCommand(cluster *model.Cluster, origin model.NodeID, slot model.Slot, request model.Command) (command, error) {
	result := command{receipt: receipt{origin, cmp.Or(request.Slot, slot)}, kind: request.Kind}
	if result.issued > slot+maxCommandLead {
		return result, fmt.Errorf("slot=%d, expected at most the current slot, %d", result.issued, slot)
	}
	name := request.Source.Name
	result.sourceInterface, result.sourceName = request.Source.Interface, name[:min(len(name), maxSourceNameBytes)]
	switch request.Kind {
	case model.CommandRelease, model.CommandReleaseAbsent:
	case model.CommandOrder, model.CommandTest:
		if request.SlotCount < 0 || request.SlotCount > MaxStandingSlots {
			return result, fmt.Errorf("slot_count=%d, expected 0 to %d", request.SlotCount, MaxStandingSlots)
		}
		result.kilowatts, result.slotCount = request.Kilowatts, model.Slot(request.SlotCount)
	case model.CommandBlock, model.CommandUnblock:
		if int(request.Target) >= cluster.GetSize() {
			return result, fmt.Errorf("controller=%d, expected 0 to %d", request.Target, cluster.GetSize()-1)
		}
		result.target = request.Target
	default:
		return result, fmt.Errorf("unknown command kind %d", request.Kind)
	}
	return result, nil
}

// Cancel stops offering the command id. An offer that was already sent can still be applied.
// The entry stays, so that no other command of this controller gets the same receipt.
func (q *CommandQueue) Cancel(id uint64) {
	q.groups.Cancel(id)
	for index := range q.entries {
		q.entries[index].isCanceled = q.entries[index].isCanceled || q.entries[index].id == id
	}
}

// DeferCommand offers the command id for no slot up to through. Later commands wait too, because they would supersede it.
func (q *CommandQueue) DeferCommand(id uint64, through model.Slot) {
	if index := slices.IndexFunc(q.entries, func(entry queuedCommand) bool { return entry.id == id }); index >= 0 {
		q.entries[index].deferredThrough = through
	}
}

// AddOldest adds to offer, the offer for slot, the oldest command that observed does not rule out, and those for groups.
func (q *CommandQueue) AddOldest(cluster *model.Cluster, observed *State, slot model.Slot, offer *Offer) {
	if observed.slot == 0 {
		return
	}
	q.firstSlot = cmp.Or(q.firstSlot, slot)
	offer.groupCommands = q.groups.TakeCommands(observed.getGroupView(cluster), slot)
	q.addTest(cluster, observed, slot, offer)
	for index := range q.entries {
		entry := &q.entries[index]
		// A command of an earlier process can have the same receipt, so its outcome must be known first.
		isReceiptAmbiguous := entry.issued <= q.firstSlot && observed.slot < q.firstSlot
		if !entry.isCanceled && !isReceiptAmbiguous && entry.issued <= slot && observed.checkCommand(cluster, slot, entry.command) == nil {
			if slot <= entry.deferredThrough {
				return
			}
			if entry.lastOffered <= entry.checkedThrough {
				entry.checkedThrough = slot - 1
			}
			entry.lastOffered, offer.commands = slot, []command{entry.command}
			return
		}
	}
}

// CollectResults returns the outcomes that observed, the state of a slot from which all later ones derive, establishes.
// A command that a missed slot may have applied, and that a later one has superseded, is dropped without a result.
func (q *CommandQueue) CollectResults(cluster *model.Cluster, observed *State) (results []CommandResult) {
	q.history.observeState(observed)
	slot, pending := observed.slot, q.entries[:0]
	for _, entry := range q.entries {
		if entry.checkedThrough == slot-1 || observed.lastCommand.issued <= entry.issued && slot < entry.issued+receiptLifetimeSlots {
			entry.checkedThrough = max(entry.checkedThrough, slot)
		}
		isApplied := observed.lastCommand.receipt == entry.receipt && entry.lastOffered != 0
		if isApplied && entry.kind == model.CommandReleaseAbsent {
			entry.pendingSlot = observed.commandSlot
		}
		switch err := observed.checkCommand(cluster, slot+1, entry.command); {
		case entry.pendingSlot != 0 && observed.releaseSlot >= entry.pendingSlot:
			results = append(results, CommandResult{ID: entry.id, Slot: observed.releaseSlot})
		case entry.pendingSlot != 0 && observed.pendingSlot != 0:
			pending = append(pending, entry)
		case entry.pendingSlot != 0:
			results = append(results, CommandResult{entry.id, errNoCensus, slot})
		case isApplied:
			results = append(results, CommandResult{ID: entry.id, Slot: observed.commandSlot})
		case err == nil || slot < entry.lastOffered:
			pending = append(pending, entry)
		case entry.checkedThrough >= entry.lastOffered:
			results = append(results, CommandResult{entry.id, markRepetition(err, entry.command, q.history.recent...), slot})
		}
	}
	q.entries = pending
	return slices.Concat(results, q.collectTestResult(cluster, observed), q.collectGroupResults(cluster, observed))
}
