package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// IsWithheld reports whether a controller that shows shownKilowatts must not apply s, although its slot is marked and due.
// evidence is that of the controller's newest due certificate. Only a suspended state is withheld: if it would restore
// load or arm the controller below the demand, or if it would shed load for a request that can have ended.
// An output that another site already shows is exempt from the latter, because withholding it would prolong a split.
func (s *State) IsWithheld(cluster *model.Cluster, shownKilowatts uint32, evidence *Evidence) bool {
	if !s.IsSuspended() || s.policy.Output <= shownKilowatts {
		return s.IsBelowDemand()
	}
	return evidence.Anchor != s.slot ||
		!evidence.Census.isOutputShown && (s.IsUnverified() || s.predictOutput(cluster, *evidence) < s.policy.Output)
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
