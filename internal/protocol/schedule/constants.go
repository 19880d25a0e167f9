package schedule

import "time"

// The constants of recovery and link discovery. The times within a slot derive from the links; see overlay.Timing.
const (
	// StaleSlots, with the action delay, is the age of the newest decision from which the cluster counts as stalled.
	// It exceeds the two slots that a tolerated pause can touch and the one after them that fetches their decisions.
	// A backlog of slots that wait for each other is skipped at this length, before it becomes a stall.
	StaleSlots = 4
	// maxFastRound is the longest round of which two fit into a slot after the collection. Longer ones delay the next slot.
	maxFastRound = 100 * time.Millisecond

	// EvidenceSlots is how long a datagram is evidence about a link. It
	// lets a slow peer measure, acknowledge, and have its slowdown drafted and decided, in one slot each.
	EvidenceSlots = 4
	// MinTotalLateness is by how much the round trips of a run must be late in all before they count as a slower link. One round trip
	// on a cellular link reaches it. A busy host's 2 ms reach it only if ten round trips in a row have them.
	MinTotalLateness = 20 * time.Millisecond
	// MinRecoveredRoundTrips in a row within the declared delay end a slowdown. A leaf has as many in two slots.
	// A link that delays half of its datagrams passes once in 256 attempts.
	MinRecoveredRoundTrips = 4
	// conditionPeriod is the period in slots of the drafts that adopt all requests. It is even, because odd slots can lack a round.
	conditionPeriod = 16
	// maxConditionChanges within two such periods allow for their two regular drafts, and for the EvidenceSlots and two more in which one event is reported.
	maxConditionChanges = 8
	// MaxExtraDelay bounds the delay that one link can add to the schedule, so that the action delay stays within roster.MaxActionDelay.
	MaxExtraDelay = 130 * time.Millisecond
	// RateCheckPeriod is the period in slots of the bursts that a controller requests while the roster records a low rate for it.
	// They add a tenth to a leaf's traffic, and show a recovery within half a minute.
	RateCheckPeriod = 16
)
