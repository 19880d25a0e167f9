package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// Base is the newest earlier slot whose value has an output state. The zero value is "none ever".
type Base struct {
	Slot  model.Slot
	Value model.Value
}

// Decide returns the setpoint of slot, which is absent for a refused slot, and the output state,
// which is always present. It is deterministic. base.Slot must be less than slot.
//
// Only a decided setpoint, an order or a release changes the demand. So a refused slot keeps the
// output even if the last hold ends in it: the offers of other proposers may merely be lost.
func Decide(cluster *model.Cluster, slot model.Slot, base Base, offer *Offer) (model.Proposal, model.OutputState) {
	s := decodeState(base.Slot, &base.Value, nil)
	for _, n := range offer.notices {
		s.holds.applyNotice(n)
	}
	s.removeExpired(slot)
	isCommanded := false
	for _, c := range offer.commands {
		if s.applyCommand(cluster, slot, c) && (c.kind == model.CommandRelease || c.kind == model.CommandOrder) {
			isCommanded = true
			s.authorize()
		}
	}

	confirmationCount := getConfirmationCount(cluster)
	var storage [model.MaxConfirmationCount]candidate
	var setpoint model.Proposal
	var confirming []candidate
	if admissible := s.appendAdmissible(storage[:0], cluster, offer); len(admissible) >= confirmationCount {
		confirming = admissible[:confirmationCount]
		setpoint = confirming[confirmationCount-1].getProposal()
	}
	if setpoint.Present || isCommanded {
		floor := s.holds.getFloor(confirming, confirmationCount)
		s.demand = max(floor, s.order.kilowatts)
		for _, c := range confirming {
			if c.kind != kindOneSlot {
				s.holds.add(c, floor)
			}
		}
	}
	// The base can stem from a configuration with a higher maximum.
	s.demand = min(s.demand, cluster.MaxSetpointKilowatts)
	s.output = s.advanceOutput(&cluster.Policy, slot, s.output, s.demand)

	s.removeExpired(slot + 1)
	s.holds.mergeLevels(slot, confirmationCount)
	return setpoint, s.encode(slot, setpoint)
}
