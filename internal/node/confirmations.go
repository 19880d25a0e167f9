package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend"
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

// faultFreeConfirmationTimeout covers a confirmation on ordinary links.
const faultFreeConfirmationTimeout = 800 * time.Millisecond

// getConfirmationTimeout lets a client that waits for each reply send its next value soon, and renew request, whose first slot is first, before it expires.
func getConfirmationTimeout(now model.Instant, request model.ProposalRequest, first model.Slot, hasWriteQuorum bool) time.Duration {
	switch {
	case !hasWriteQuorum:
		return min(first.GetStart()-now.Wall, backend.WriteTimeout)
	case request.HoldsUntilLowered || request.Kilowatts == 0:
		return backend.WriteTimeout
	default:
		return min(max((first+model.Slot(request.SlotCount+1)/2).GetStart()-now.Wall, faultFreeConfirmationTimeout), backend.WriteTimeout)
	}
}

// trackWrite returns the confirmation of the write that the engine has just accepted. It requires the mutex.
func (n *Node) trackWrite(now model.Instant, request model.ProposalRequest, first model.Slot) backend.Confirmation {
	timeout := getConfirmationTimeout(now, request, first, n.engine.CanStoreWrites(n.diskMonitor.canSyncRequests()))
	write := unconfirmedWrite{n.engine.GetUnconfirmedWrite(request.Source), request, first, now.Monotonic + timeout, make(chan error, 1)}
	if write.id == 0 {
		return backend.NewConfirmation(nil)
	}
	n.unconfirmedWrites = append(n.unconfirmedWrites, write)
	return write.result
}

// resolveWrites delivers the results that events and the time establish. It requires the mutex.
func (n *Node) resolveWrites(now model.Instant, events []model.Event) {
	if len(n.unconfirmedWrites) == 0 {
		return
	}
	var confirmedID uint64
	for index := range events {
		if events[index].Kind == model.EventWritesConfirmed {
			confirmedID = events[index].CommandID
		}
	}
	// The write's own sync or replication can be the first that fails.
	lacksWriteQuorum := !n.engine.CanStoreWrites(n.diskMonitor.canSyncRequests())
	n.unconfirmedWrites = slices.DeleteFunc(n.unconfirmedWrites, func(write unconfirmedWrite) bool {
		switch {
		case write.id <= confirmedID:
			write.result <- nil
		case now.Monotonic >= write.deadline || lacksWriteQuorum && now.Wall >= write.first.GetStart() || n.isStopped:
			err := fmt.Errorf("%w: %s", backend.ErrOutcomeUnknown, n.engine.ExplainUnconfirmedWrite())
			n.auditLog.RecordUnconfirmedWrite(now.Wall, write.request, err)
			write.result <- err
		default:
			return false
		}
		return true
	})
}
