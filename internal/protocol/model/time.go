// Package model defines the values that the protocol shares with its drivers:
// time, cluster parameters, decisions, votes, events and status.
package model

import "time"

// SlotDuration is the period of consensus instances.
const SlotDuration = 250 * time.Millisecond

// DecisionDeadline is the service limit from slot start to the last decision.
const DecisionDeadline = 150 * time.Millisecond

// SlotsPerAllowedMiss states the service target: 99.9% of the slots meet DecisionDeadline.
const SlotsPerAllowedMiss = 1000

// Never is the deadline of a timer that is not set.
const Never = time.Duration(1<<63 - 1)

// Slot is Unix milliseconds divided by 250.
type Slot int64

// GetSlot returns the slot that contains unixTime.
func GetSlot(unixTime time.Duration) Slot { return Slot(unixTime / SlotDuration) }

// GetStart returns the proposal cut-off of the slot, as time since the Unix epoch.
func (s Slot) GetStart() time.Duration { return time.Duration(s) * SlotDuration }

// Instant is one reading of both host clocks.
type Instant struct {
	// Wall is time since the Unix epoch. It can step in either direction.
	Wall time.Duration
	// Monotonic has an arbitrary origin, never steps, and runs during a pause.
	Monotonic time.Duration
}
