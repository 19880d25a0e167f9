package storage

import (
	"errors"
	"fmt"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/clock"
)

// ErrUnprovenRewind means that the slots which a rewind would set aside may have been decided at their true time.
var ErrUnprovenRewind = errors.New("the rewind may set aside true history")

// checkClockJump returns ErrUnprovenRewind unless the cluster ran before first, and skipped all slots from first to currentSlot. Clocks that jump
// ahead leave such a gap around the true time. A clock that is behind points before all history, or before a time at which the cluster ran.
func (d *dataDirectory) checkClockJump(first, currentSlot model.Slot) error {
	records := openHistory(d, 0)
	defer func() { _ = records.closeSegments() }() // Nothing is written to them.
	start := time.Unix(0, int64(first.GetStart())).UTC().Format(time.RFC3339)
	if oldest, found := records.GetOldestSlot(); found && oldest > first {
		return fmt.Errorf("%w: it starts at %s, before all stored slots", ErrUnprovenRewind, start)
	}
	if records.hasRoundDecision(first, max(first+model.GetSlot(clock.MaxHorizonLead), currentSlot)) {
		return fmt.Errorf("%w: it starts at %s, and the cluster was running between then and this host's present", ErrUnprovenRewind, start)
	}
	return nil
}
