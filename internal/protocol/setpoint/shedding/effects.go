package shedding

import "fmt"

// CheckProposal returns nil if the state is as high as a proposal of kilowatts for its slot makes it, and retains no earlier setpoint.
func (s *State) CheckProposal(kilowatts uint32) error {
	switch {
	case !s.setpoint.Present && (kilowatts > 0 || s.retained > 0):
		return fmt.Errorf("slot=%d was refused: the proposal was lost, late, released, or confirmed by too few sites", s.slot)
	case s.setpoint.Kilowatts < kilowatts:
		return fmt.Errorf("slot=%d has setpoint_kw=%d: the proposal was lost, late, released, or confirmed by too few sites", s.slot, s.setpoint.Kilowatts)
	case kilowatts > 0 && s.IsBelowDemand():
		return fmt.Errorf("slot=%d keeps output_kw=%d, because the cluster is not armed", s.slot, s.policy.Output)
	default:
		return nil
	}
}

// ContainsOrder reports whether an order of kilowatts stands, and the output is at least the demand with it.
func (s *State) ContainsOrder(kilowatts uint32) bool {
	return s.order.isPresent() && s.order.Kilowatts == kilowatts && !s.IsBelowDemand()
}
