package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// CommandObserver finds the commands of all controllers in the decided states. The zero value has seen none.
type CommandObserver struct {
	// pending holds the partial releases that wait for their census.
	pending []model.AppliedCommand
}

// ListApplied returns the commands that observed shows to have taken effect. Several states can show the same one.
// A partial release takes effect in the slot that completes it, as in its CommandResult, and not at all if it fails.
func (o *CommandObserver) ListApplied(observed *State) (applied []model.AppliedCommand) {
	switch command := observed.GetAppliedCommand(); {
	case command == nil || slices.Contains(o.pending, *command):
	case command.Kind == model.CommandReleaseAbsent:
		o.pending = append(o.pending, *command)
	default:
		applied = append(applied, *command)
	}
	o.pending = slices.DeleteFunc(o.pending, func(command model.AppliedCommand) bool {
		if observed.releaseSlot >= command.AppliedSlot {
			command.AppliedSlot = observed.releaseSlot
			applied = append(applied, command)
			return true
		}
		return observed.slot >= command.AppliedSlot && observed.pendingSlot == 0
	})
	if observed.lastTest.isTest() {
		applied = append(applied, *observed.lastTest.convertToApplied(observed.testSlot))
	}
	return applied
}
