// Package lease decides whether a controller is live. Its rules make sure that a controller that
// a certificate counts out is not live while the certificate is used, or else holds what the certificate states.
//
// Take a certificate of anchor a, which counts out a controller that is unlisted in u, where u is a or a+1:
//
//   - a lease from a slot before u has ended by the certificate's NotBefore;
//   - a lease from a later slot needs an unbroken run of listings from some f > u, and starts
//     only after every certificate with an anchor before f has expired.
//
// A timeout certificate also counts out controllers that a and a+1 list. By the same two rules for u = a, such a controller is live
// only with a run that includes a. It holds every decision of its run, so the certificate states depth 1 of a, and nothing else.
//
// An action certificate names no controller, so it is a timeout certificate for all of them: its NotBefore covers every lease from a slot
// before a. That includes the leases of those that have acknowledged, because each can have stated the end of its lease as valid_until.
//
// Both a and u are timely, so a run need not include the skipped slots, which never are.
//
// A run starts after the controller's own start, so no certificate holds an acknowledgement of an earlier process either.
// All these times are the committee's. Each controller errs on the safe side by the uncertainty of its own
// clock frame, so a slow link needs no agreed error bound. A holder also allows for the committee's clocks moving by
// timeconst.SkewAllowance between two frames.
package lease

import (
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/core/decisions"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// GetExpiry returns the time from which a certificate of anchor must not be used.
func GetExpiry(anchor *decisions.Entry) time.Duration {
	return anchor.GetDueSlot().GetStart() + overlay.CertificateLifetime
}

// GetVerdictExpiry is GetExpiry for a certificate in the verdict of carrier, which is anchor or the slot after
// it. A longer action delay of that slot also delays the start of every run from it on.
func GetVerdictExpiry(anchor, carrier *decisions.Entry) time.Duration {
	if !carrier.IsTimely {
		return GetExpiry(anchor)
	}
	return max(GetExpiry(anchor), (carrier.GetDueSlot() + 1).GetStart())
}

// getLeaseEnd returns when the leases from a slot end: so late that the next slot can just act without their holders, if it has the same action time.
func getLeaseEnd(slots *decisions.Table, entry *decisions.Entry) time.Duration {
	return entry.GetDueTime() + model.SlotDuration - slots.Topology.GetTree(entry.GetSlot(), entry.Roster).Timing.GetLeaseMargin()
}

// GetEarlierLeaseEnd returns a time by which the leases from all slots before anchor have ended. It is not before the slot's start.
// After a fall of the action time, the lease from an older slot can outlast that from the previous one.
// actAt is the earliest instant that an action certificate of anchor may name: every frame then proves end,
// and no controller's decisions.Table.GetEarliestApplyTime is later.
func GetEarlierLeaseEnd(slots *decisions.Table, anchor *decisions.Entry) (end, actAt time.Duration) {
	end, actAt = anchor.GetSlot().GetStart(), anchor.GetDueTime()
	for later := anchor; later.GetLookbackEnd() > end; {
		earlier := slots.FindDecided(slots.GetPreviousUnskipped(later.GetSlot()))
		if earlier == nil || earlier.Roster == nil || !slots.MatchesSchedule(earlier.Roster) {
			end = later.GetLookbackEnd()
			break
		}
		if earlier.GetDueTime()+model.SlotDuration >= anchor.GetDueBoundary() {
			actAt = anchor.GetDueBoundary()
		}
		end, later = max(end, getLeaseEnd(slots, earlier)), earlier
	}
	return end, max(actAt, end+slots.Topology.GetTree(anchor.GetSlot(), anchor.Roster).Timing.Uncertainty)
}

// GetLastLeaseEnd returns a time by which the leases have ended that slots before entry granted to the
// controllers in excluded. It is not before the slot's start.
func GetLastLeaseEnd(slots *decisions.Table, entry *decisions.Entry, excluded roster.Set) time.Duration {
	end := entry.GetSlot().GetStart()
	// A certificate does not name removed controllers, whose leases can last into the first slots of an epoch.
	if entry.Value.Epoch.Stage == model.StageStarting {
		excluded = excluded.Union(slots.Topology.GetTopologyOf(entry.Roster).Cluster.Removed)
	}
	for later := entry; len(excluded) > 0 && later.GetLookbackEnd() > entry.GetSlot().GetStart(); {
		earlier := slots.FindDecided(later.GetSlot() - 1)
		if earlier == nil || earlier.Roster == nil || !slots.MatchesSchedule(earlier.Roster) {
			return max(end, later.GetLookbackEnd())
		}
		cluster := &slots.Topology.GetTopologyOf(earlier.Roster).Cluster
		if slices.ContainsFunc(excluded, func(id model.NodeID) bool { return earlier.Roster.Lists(id) && cluster.IsMember(id) }) {
			end = max(end, getLeaseEnd(slots, earlier))
		}
		later = earlier
	}
	return end
}
