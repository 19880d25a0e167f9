package shedding

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// A census raises the floor for the holds whose offers were lost, but it applies an action delay after its anchor.
// A site that has meanwhile ended a stated hold above the floor therefore offers a retraction. State.retractionSlot is
// the last slot with one, and no census of an earlier anchor raises the floor. Later censuses state the remaining holds again.

// AddRetraction keeps the censuses of all earlier slots from raising the floor.
func (o *Offer) AddRetraction() { o.hasRetraction = true }

// CanCensusRaiseFloor reports whether a later slot can raise the floor to a hold that census, one site's for anchor, states above kilowatts.
func (s *State) CanCensusRaiseFloor(anchor model.Slot, census *Census, kilowatts uint32) bool {
	return anchor > s.countedAnchor && s.selectStandingHolds(anchor, census).getConfirmed(1) > max(kilowatts, s.floor)
}

// selectStandingHolds returns the requests of census that are not known to have ended between anchor and the slot of s.
func (s *State) selectStandingHolds(anchor model.Slot, census *Census) ranking {
	if anchor < s.retractionSlot {
		return nil
	}
	return removeFunc(census.requests, func(r Request) bool { return !r.IsStanding || r.Last < s.slot || s.IsBlocked(r.Site) })
}
