package knowledge

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/roster"
)

// LeaseRules ties leases to certificates, so that no controller that a
// certificate counts out is live while the certificate is used. A lease from
// slot j needs the rosters of j-Chain to j. For a certificate of anchor a, whose
// excluded controllers are unlisted in a:
//
//   - leases from a to a+Chain need the roster of a, so they are not granted;
//   - leases from later slots start after the certificate has expired;
//   - leases from earlier slots end before the certificate matures.
//
// Two verified clocks differ by at most 2*ClockError.
type LeaseRules struct {
	Duration   time.Duration
	Chain      model.Slot
	ClockError time.Duration
}

// RosterSource returns the roster decided in slot, or nil if the caller does not hold it.
type RosterSource func(slot model.Slot) *roster.Roster

// GetFirstLeaseSlot returns the first slot that may grant a lease to a
// controller that started at verifiedTime, by its verified clock. By then, every
// certificate that holds an acknowledgement from before the start has expired.
// An acceptor votes at most ClockError before a slot starts on its own clock.
func (r LeaseRules) GetFirstLeaseSlot(verifiedTime time.Duration) model.Slot {
	return model.GetSlot(verifiedTime+3*r.ClockError) + r.Chain + 1
}

// GetLeaseEnd returns when the lease of id from slot ends. The lease starts no earlier than the slot.
func (r LeaseRules) GetLeaseEnd(id model.NodeID, slot model.Slot, getRoster RosterSource) (time.Duration, bool) {
	for earlier := slot - r.Chain; earlier <= slot; earlier++ {
		if members := getRoster(earlier); members == nil || !members.Lists(id) {
			return 0, false
		}
	}
	return slot.GetStart() + r.Duration, true
}

// GetMaturity returns the time from which a certificate may be used: when the
// last lease that an earlier slot can have granted to an excluded controller has ended.
func (r LeaseRules) GetMaturity(anchor model.Slot, excluded roster.Set, getRoster RosterSource) time.Duration {
	for slot := anchor - 1; len(excluded) > 0; slot-- {
		leaseEnd := slot.GetStart() + r.Duration + 2*r.ClockError
		if leaseEnd <= anchor.GetStart() {
			break
		}
		if members := getRoster(slot); members == nil || !members.Unlisted.Includes(excluded) {
			return leaseEnd
		}
	}
	return anchor.GetStart()
}

// GetExpiry returns the time from which a certificate must not be used.
func (r LeaseRules) GetExpiry(anchor model.Slot) time.Duration {
	return (anchor + r.Chain + 1).GetStart() - 2*r.ClockError
}
