package lease

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
)

// A controller states until when its output is valid before it has learned the next slot. That is never beyond the next
// slot boundary. The two rules in this file keep a slot that acts before a boundary from preceding such a time.

// minEarlyActionLead is less than the time from any controller's acknowledgement until a certificate acts early:
// the verdict's two hops, and the round trip of its repair.
const minEarlyActionLead = 4 * timeconst.MinHop

// GetValidityLimit returns the latest time until which an output may be reported as valid at now, under the lease that
// leaseSlot has granted until leaseEnd. All times are monotonic.
func GetValidityLimit(slots *decisions.Table, leaseSlot model.Slot, leaseEnd, now time.Duration) time.Duration {
	granting := slots.FindDecided(leaseSlot)
	if granting == nil {
		return leaseEnd
	}
	return min(leaseEnd, max(leaseEnd-granting.GetAdvance(), now+minEarlyActionLead))
}

// CanActEarly reports whether the leases from all slots before anchor, less their advances, have ended when anchor is due.
// They have, unless the action time has just fallen. The result is false if one of those slots is unknown.
func CanActEarly(slots *decisions.Table, anchor *decisions.Entry) bool {
	for entry := anchor; getLookbackEnd(entry) > anchor.GetDueTime(); {
		entry = slots.FindDecided(getPreviousSlot(slots, entry.GetSlot()))
		if entry == nil || entry.Roster == nil || !slots.MatchesSchedule(entry.Roster) ||
			getLeaseEnd(slots, entry)-entry.GetAdvance() > anchor.GetDueTime() {
			return false
		}
	}
	return true
}
