package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// ProtectLaterHolds returns the state of base as that of a refused slot, for a base whose successors may be lost.
// Holds up to its output can have begun since without changing that, so the floor is the output until a census lowers it.
func ProtectLaterHolds(base Base) model.OutputState {
	s := DecodeState(base.Slot, base.Value)
	if s.advanceTo(base.Slot); s.floor == 0 && s.output > 0 {
		// The next slot lowers this to the configured count.
		s.confirmationCount = model.MaxConfirmationCount
	}
	s.floor, s.waived = max(s.floor, s.output), nil
	s.registerHolders(Holders{omitsSites: true})
	s.discardEarlierCensuses()
	return s.encode()
}
