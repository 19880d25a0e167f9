package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// CommandObserver finds the commands of all controllers in the decided states. The zero value has seen none.
type CommandObserver struct {
	// pending holds the partial releases that wait for their census.
	pending []pendingRelease
}

// pendingRelease is a partial release that was last known to wait in observedSlot, as State.pendingSlot.
type pendingRelease struct {
	model.AppliedCommand
	observedSlot, pendingSlot model.Slot
}

// observeState reports whether observed proves that its last release has completed r, or else whether r can still be pending.
// In missed slots r can have failed, and another release can have followed.
func (r *pendingRelease) observeState(observed *State) (isCompleted, isPending bool) {
	switch {
	case observed.slot < r.observedSlot:
		return false, true
	case observed.releaseSlot >= r.AppliedSlot:
		return observed.completedPendingSlot == r.pendingSlot || observed.releaseSlot == r.observedSlot+1, false
	case observed.pendingSlot == 0 || observed.pendingSlot != r.pendingSlot && observed.pendingSlot != r.observedSlot+1:
		return false, false
	}
	r.observedSlot, r.pendingSlot = observed.slot, observed.pendingSlot
	return false, true
}

// ListApplied returns the commands that observed shows to have taken effect. Several states can show the same one.
// A partial release takes effect in the slot that completes it, as in its CommandResult, and not at all if it fails.
func (o *CommandObserver) ListApplied(observed *State) (applied []model.AppliedCommand) {
	switch command := observed.GetAppliedCommand(); {
	case command == nil || slices.ContainsFunc(o.pending, func(release pendingRelease) bool { return release.AppliedCommand == *command }):
	case command.Kind == model.CommandReleaseAbsent:
		o.pending = append(o.pending, pendingRelease{*command, command.AppliedSlot, command.AppliedSlot})
	default:
		applied = append(applied, *command)
	}
	remaining := o.pending[:0]
	for _, release := range o.pending {
		if isCompleted, isPending := release.observeState(observed); isCompleted {
			release.AppliedSlot = observed.releaseSlot
			applied = append(applied, release.AppliedCommand)
		} else if isPending {
			remaining = append(remaining, release)
		}
	}
	o.pending = remaining
	if observed.lastTest.isTest() {
		applied = append(applied, *observed.lastTest.convertToApplied(observed.testSlot))
	}
	return applied
}
