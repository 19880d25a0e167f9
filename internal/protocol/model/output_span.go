package model

import "time"

// RunState says whether a controller's process ran. The values are part of the disk format.
type RunState uint8

// Run states. The zero value is "unknown".
const (
	RunStateRunning RunState = iota + 1
	// RunStateStopped follows a clean stop.
	RunStateStopped
	// RunStateCrashed follows the last evidence that a process ran which did not stop cleanly.
	RunStateCrashed
)

func (s RunState) String() string { return [...]string{"unknown", "running", "stopped", "crashed"}[s] }

// OutputSpan is an interval [From, Until) of Unix time, by the controller's clock, in which its output did not change.
type OutputSpan struct {
	From, Until time.Duration
	State       RunState
	// Slot is the applied slot at From, or 0. Unless State is RunStateRunning, Slot and Kilowatts are those of the last output.
	Slot         Slot
	Kilowatts    uint32
	Armed, Valid bool
	// Levels come from the record of Slot. AreLevelsUnknown is set if there can have been some, and that record lacks them.
	Levels           GroupLevels
	AreLevelsUnknown bool
	// IsShadow is set if equipment saw 0 kW instead of Kilowatts.
	IsShadow bool
	// IsTimeUnverified is set if From or Until comes from a clock that was never verified.
	IsTimeUnverified bool
	// LastActivity is when RunStateCrashed began, also if From is later. It is 0 in other states.
	LastActivity time.Duration
}
