package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// isAuthorizedAtDemand reports whether the output has reached the demand, and advanceRestoration has kept the authorization.
func (s *State) isAuthorizedAtDemand() bool {
	return s.isAuthorized && !s.isPinned && s.output == s.getDemand()
}

// advanceRestoration advances the output. Under RestoresOnlyOnRelease, reaching the demand ends the authorization
// of a command, unless that demand can be obsolete. wasAuthorizedAtDemand is isAuthorizedAtDemand of the previous state.
func (s *State) advanceRestoration(policy *model.Policy, progress *Progress, evidence *Evidence, hasNewOrder, wasAuthorizedAtDemand bool) {
	previousOutput, wasAuthorized := s.output, s.isAuthorized
	mayBeStale := s.mayDemandBeStale(progress, evidence)
	areCensusesComplete := progress.MarkedSlot != 0 && evidence.isUsableIn(s.slot) && len(s.listBlockers(evidence)) == 0
	s.advanceOutput(policy, mayBeStale && !areCensusesComplete)
	switch {
	case !policy.RestoresOnlyOnRelease || !wasAuthorized || s.isAuthorized:
	case hasNewOrder && s.order.kilowatts <= previousOutput && s.setpoint.Kilowatts > max(s.floor, s.order.kilowatts):
		// The order ends this setpoint, so its fall is in the next slot. An order for one slot must still bound that fall.
		s.isAuthorized, s.order.last = true, max(s.order.last, s.slot+1)
	case mayBeStale && policy.RestoreStepKilowatts > 0:
		// A census will either show the demand that the last step has reached, or lower it.
		s.isAuthorized = s.output < previousOutput || wasAuthorizedAtDemand && s.output == previousOutput
	}
}
