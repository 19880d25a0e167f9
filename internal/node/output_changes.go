package node

import (
	"context"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/knowledge"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// An output never waits for the disk. Instead, the journal is flagged as changing and synced when a decision with another
// output arrives, and a start after a power loss shows no output from a flagged journal. See journal/bugs/d9-power-cut-restores-output.md.

// settleBurst is how many changes in a row have the flag cleared at once. Further
// ones share a flag for historySyncInterval, which bounds the syncs of an output that keeps changing.
const settleBurst = 4

// maxApplyDelay bounds the time from the arrival of a decision to its application.
const maxApplyDelay = (knowledge.WindowSlots + 3) * model.SlotDuration

// OutputChanges tracks whether a decision that this controller holds can change its output. The simulator uses it too.
type OutputChanges struct {
	// output has the last applied slot.
	output        model.Actuation
	newestDecided model.Slot
	isChanging    bool
	// No decided slot after lastChangeSlot changes the output. From the monotonic time expiresAt, that slot is too old to be applied.
	lastChangeSlot model.Slot
	expiresAt      time.Duration
	// burstRefilledAt is the monotonic time from which all of settleBurst is available.
	burstRefilledAt time.Duration
}

// NewOutputChanges returns the tracker of a process that starts with lastOutput.
func NewOutputChanges(lastOutput model.Actuation) OutputChanges {
	return OutputChanges{output: lastOutput}
}

func (c *OutputChanges) observeEvent(now time.Duration, event *model.Event) {
	isApplied := event.Kind == model.EventApplied
	if !isApplied && (event.Kind != model.EventDecided || !event.Decision.HasOutput || event.Slot <= c.output.Slot) {
		return
	}
	c.newestDecided = max(c.newestDecided, event.Slot)
	// Another epoch can have other shares, or shadow mode.
	if event.Decision.OutputKilowatts != c.output.Kilowatts || event.Epoch != c.output.Epoch && event.Epoch > 1 {
		c.isChanging, c.lastChangeSlot, c.expiresAt = true, c.newestDecided, now+maxApplyDelay
	}
	if isApplied {
		c.output = model.Actuation{Slot: event.Slot, Kilowatts: event.Decision.OutputKilowatts, Epoch: event.Epoch}
	}
}

// trySettle clears isChanging if it can, and reports that.
func (c *OutputChanges) trySettle(now time.Duration) bool {
	if !c.isChanging || c.output.Slot < c.lastChangeSlot && now < c.expiresAt || c.burstRefilledAt-now > (settleBurst-1)*historySyncInterval {
		return false
	}
	c.isChanging, c.burstRefilledAt = false, max(c.burstRefilledAt, now)+historySyncInterval
	return true
}

// JournalEvents follows the journal's entries for events, and reports whether the caller must start store.SyncOutputs. It clears
// the flag only when a decision arrives, because a sync at the slot boundary, where the output changes, would delay the votes.
func (c *OutputChanges) JournalEvents(store *storage.Store, now model.Instant, events []model.Event) (needsSync bool) {
	wasChanging, hasDecision := c.isChanging, false
	for index := range events {
		c.observeEvent(now.Monotonic, &events[index])
		hasDecision = hasDecision || events[index].Kind == model.EventDecided
	}
	if c.isChanging && !wasChanging {
		store.BufferChanging(now.Wall, true)
		return true
	}
	return hasDecision && c.JournalSettled(store, now)
}

// JournalSettled clears the journal's flag if it can, and reports whether the caller must start store.SyncOutputs.
func (c *OutputChanges) JournalSettled(store *storage.Store, now model.Instant) (needsSync bool) {
	if needsSync = c.trySettle(now.Monotonic); needsSync {
		store.BufferChanging(now.Wall, false)
	}
	return needsSync
}

func (n *Node) runOutputSyncs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.outputSyncRequested:
			// The store keeps a failure, and runHistorySyncs reports it.
			_ = n.diskMonitor.observeOperation(n.store.SyncOutputs)
		}
	}
}
