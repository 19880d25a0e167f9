package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/replytimeout"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// unconfirmedWrite is a proposal or a withdrawal whose client waits. The request of a withdrawal has only a source.
type unconfirmedWrite struct {
	id      uint64
	request model.ProposalRequest
	first   model.Slot
	// deadline is a monotonic time.
	deadline time.Duration
	result   chan error
}

var errReplacedBeforeCoverage = errors.New("a later write of the source has replaced the proposal, and no decision that covers its value has arrived")

// faultFreeConfirmationTimeout covers a confirmation on ordinary links.
const faultFreeConfirmationTimeout = 800 * time.Millisecond

// modbusAuditSyncTimeout keeps a slow disk from causing an exception under the default response timeout.
const modbusAuditSyncTimeout = 300 * time.Millisecond

// getConfirmationTimeout covers the census that confirms a lower value. A client that waits for each reply can still
// renew request, whose first slot is first, before it expires.
func getConfirmationTimeout(now model.Instant, request model.ProposalRequest, first model.Slot, actionDelay int) time.Duration {
	timeout := replytimeout.GetConfirmation(actionDelay)
	if request.HoldsUntilLowered || request.Kilowatts == 0 || request.IsOneSlot() {
		return timeout
	}
	halfLifetime := (first + model.Slot(request.SlotCount+1)/2).GetStart() - now.Wall
	return min(max(halfLifetime, faultFreeConfirmationTimeout), timeout)
}

// trackWrite returns the confirmation of the write that the engine has just accepted. It requires the mutex.
// If the write has an audit entry, the confirmation also waits for its sync, because no other log names the client.
func (n *Node) trackWrite(now model.Instant, request model.ProposalRequest, first model.Slot, hasAuditEntry bool) backend.Confirmation {
	write := unconfirmedWrite{
		id: n.engine.GetWriteProgress(request.Source).NewestID, request: request, first: first, result: make(chan error, 1),
		deadline: now.Monotonic + getConfirmationTimeout(now, request, first, n.engine.GetActionDelay()),
	}
	if !n.resolveWrite(now, write) {
		n.unconfirmedWrites = append(n.unconfirmedWrites, write)
	}
	if !hasAuditEntry {
		return write.result
	}
	syncTimeout, result := min(replytimeout.AuditSync, write.deadline-now.Monotonic), make(chan error, 1)
	if request.Source.Interface == model.InterfaceModbus {
		syncTimeout = modbusAuditSyncTimeout
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), syncTimeout)
		defer cancel()
		n.auditLog.WaitForProposalSync(ctx)
		result <- <-write.result
	}()
	return result
}

// resolveWrites delivers the results that are known at now. It requires the mutex.
func (n *Node) resolveWrites(now model.Instant) {
	n.unconfirmedWrites = slices.DeleteFunc(n.unconfirmedWrites, func(write unconfirmedWrite) bool {
		return n.resolveWrite(now, write)
	})
}

func (n *Node) resolveWrite(now model.Instant, write unconfirmedWrite) (isResolved bool) {
	source := write.request.Source
	progress := n.engine.GetWriteProgress(source)
	// A master's response timeout is too short for the census that confirms a lower value.
	completedID := progress.ProtectedID
	if source.Interface == model.InterfaceHTTP {
		completedID = progress.ConfirmedID
	}
	// A proposal for one slot has no hold, so its progress covers only the hold that it replaces.
	var slotError error
	hasMissedSlot := false
	if write.request.IsOneSlot() {
		var isFinal bool
		isFinal, slotError = n.engine.CheckOneSlotProposal(write.first, write.request.Kilowatts)
		hasMissedSlot = isFinal && slotError != nil
	}
	// A later write of a lower value raises completedID without protecting the value of this one.
	isCompleted := write.id <= completedID
	if isUncovered, isReplaced := n.engine.CheckWriteCoverage(source, write.id); isCompleted && isUncovered {
		slotError, hasMissedSlot = errReplacedBeforeCoverage, isReplaced
	}
	switch {
	case isCompleted && slotError == nil:
		write.result <- nil
	case hasMissedSlot || !isCompleted && write.id <= progress.DiscardedID || now.Monotonic >= write.deadline || n.isStopped:
		err := fmt.Errorf("%w: %w", backend.ErrOutcomeUnknown, cmp.Or(slotError, errors.New(n.engine.ExplainWrite(source))))
		n.auditLog.RecordUnconfirmedWrite(n.engine.GetProtocolTime(now), write.request, err)
		write.result <- err
	default:
		return false
	}
	return true
}
