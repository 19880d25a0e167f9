package shedding

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// MaxPendingCommands bounds the commands of one controller that wait for a decision.
const MaxPendingCommands = 8

type queuedCommand struct {
	command
	id     uint64
	isDone bool
}

// commandQueue offers one command at a time, in the order of submission, so that one receipt covers all of them.
type commandQueue struct {
	// entries is ascending by issued slot. A done command stays until its receipt expires.
	entries []queuedCommand
	lastID  uint64
}

// Submit queues a command from slot first on, and returns the ID under which Observe reports it.
// It is offered for CommandTimeoutSlots and applied at most once. An error wraps model.ErrRefused.
func (p *Proposer) Submit(request model.Command, first model.Slot) (id uint64, err error) {
	next, err := p.convertCommand(request)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", model.ErrRefused, err)
	}
	queue := &p.commands
	queue.removeExpired(first - CommandTimeoutSlots)
	next.receipt = receipt{p.id, first}
	pendingCount := 0
	for _, entry := range queue.entries {
		next.issued = max(next.issued, entry.issued+1)
		if !entry.isDone && first < entry.issued+CommandTimeoutSlots {
			pendingCount++
		}
	}
	if pendingCount >= MaxPendingCommands {
		return 0, fmt.Errorf("%w: %d commands are pending on controller %d, which is the limit", model.ErrRefused, pendingCount, p.id)
	}
	// A receipt from before a restart must not cover the new command.
	for p.observed.hasApplied(next.receipt) {
		next.issued++
	}
	queue.lastID++
	queue.entries = append(queue.entries, queuedCommand{command: next, id: queue.lastID})
	return queue.lastID, nil
}

func (p *Proposer) convertCommand(request model.Command) (command, error) {
	result := command{kind: request.Kind}
	switch request.Kind {
	case model.CommandRelease:
	case model.CommandOrder:
		if request.Kilowatts > p.cluster.MaxSetpointKilowatts {
			return result, fmt.Errorf("setpoint_kw=%d, expected at most %d", request.Kilowatts, p.cluster.MaxSetpointKilowatts)
		}
		if request.SlotCount < 0 || request.SlotCount > MaxStandingSlots {
			return result, fmt.Errorf("slot_count=%d, expected 0 to %d", request.SlotCount, MaxStandingSlots)
		}
		result.sourceInterface, result.kilowatts, result.slotCount = request.Source.Interface, request.Kilowatts, model.Slot(request.SlotCount)
	case model.CommandBlock, model.CommandUnblock:
		if int(request.Target) >= p.cluster.GetSize() {
			return result, fmt.Errorf("controller=%d, expected 0 to %d", request.Target, p.cluster.GetSize()-1)
		}
		if request.Kind == model.CommandBlock && !p.observed.canBlock(request.Target) {
			return result, fmt.Errorf("%d controllers are blocked, which is the limit", MaxBlockedControllers)
		}
		result.target = request.Target
	default:
		return result, fmt.Errorf("unknown command kind %d", request.Kind)
	}
	return result, nil
}

func (q *commandQueue) removeExpired(slot model.Slot) {
	q.entries = slices.DeleteFunc(q.entries, func(entry queuedCommand) bool { return entry.isExpiredIn(slot) })
}

// findNext returns the oldest command that is offered in slot and has no receipt in observed.
func (q *commandQueue) findNext(slot model.Slot, observed *state) (command, bool) {
	for _, entry := range q.entries {
		if entry.isOfferedIn(slot) && !observed.hasApplied(entry.receipt) {
			return entry.command, true
		}
	}
	return command{}, false
}

// collectDone returns the commands that observed, the state of slot, is the first to reflect.
func (q *commandQueue) collectDone(slot model.Slot, observed *state) (doneIDs []uint64) {
	for index, entry := range q.entries {
		// A later receipt proves nothing, since a command that timed out is passed over.
		if !entry.isDone && slices.Contains(observed.receipts, entry.receipt) {
			q.entries[index].isDone = true
			doneIDs = append(doneIDs, entry.id)
		}
	}
	q.removeExpired(slot)
	return doneIDs
}

// Cancel stops offering the command id.
func (p *Proposer) Cancel(id uint64) {
	p.commands.entries = slices.DeleteFunc(p.commands.entries, func(entry queuedCommand) bool { return entry.id == id })
}
