package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// IsWithheld reports whether a controller with the output shown must not apply s, although its slot is marked and due.
// evidence is that of the controller's newest due certificate. Only a suspended state is withheld: if it would restore
// load or arm the controller below the demand, or if it would shed load for a request that can have ended or without a
// restarted site. An output that another site already shows is exempt from the latter, because withholding it would prolong a split.
func (s *State) IsWithheld(cluster *model.Cluster, shown *model.Actuation, evidence *Evidence) bool {
	// A suspension keeps the output of the slot before it. So s stems from old disks, beyond the assumptions.
	if s.IsSuspended() && shown.Slot >= s.policy.SuspendedSince && s.policy.Output < shown.Kilowatts {
		return true
	}
	if !s.IsSuspended() || s.policy.Output <= shown.Kilowatts {
		return s.IsBelowDemand()
	}
	return evidence.Anchor != s.slot || !evidence.Census.isOutputShown &&
		(evidence.Census.isRiseWithheld || s.IsUnverified() || s.riseCheck.first != 0 || s.predictOutput(cluster, *evidence) < s.policy.Output)
}

// predictOutput returns the output of the next slot, if that has the setpoint of s and the certificate of s as its evidence.
func (s *State) predictOutput(cluster *model.Cluster, evidence Evidence) uint32 {
	next, hasCensus := *s, evidence.Census.IsPresent()
	next.slot, evidence.MarkedSlot, evidence.HasLaterSetpoint = s.slot+1, s.slot, false
	if hasCensus {
		next.applyCensus(cluster, evidence.Anchor, &evidence.Census, evidence.Excluded)
		next.clearBounds(next.completePartialRelease(&evidence))
	}
	next.updateFloor(cluster, &Offer{})
	next.updateRetained(&evidence, hasCensus, false)
	next.advancePolicy(cluster, &evidence, 0)
	return next.policy.Output
}
