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
	// deadline is a monotonic time.
	deadline time.Duration
	result   chan error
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
	n.unconfirmedWrites = slices.DeleteFunc(n.unconfirmedWrites, func(write unconfirmedWrite) bool {
		switch {
		case write.id <= confirmedID:
			write.result <- nil
		case now.Monotonic >= write.deadline || n.isStopped:
			err := fmt.Errorf("%w: the write is not stored", backend.ErrOutcomeUnknown)
			n.auditLog.RecordUnconfirmedWrite(now.Wall, write.request, err)
			write.result <- err
		default:
			return false
		}
		return true
	})
}
