package shedding

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	// MaxCensusAge bounds the age of a census that lowers the floor. It covers the longest action delay twice: until a
	// crashed site is unlisted, and until the census in which its replicas state it is due. An older State.censusFrom is not encoded.
	MaxCensusAge = 34
	// censusTimeoutSlots is how long a floor that has lost its confirmation is expected to fall.
	censusTimeoutSlots = 18
)

// order is an operator's floor on the output. It needs no confirmation. The zero value is "none".
type order struct {
	kilowatts       uint32
	last            model.Slot
	origin          model.NodeID
	sourceInterface model.Interface
	// hasOrigin is false for an order that replaces the holds of an earlier format, or an unreadable state.
	hasOrigin bool
}

func (o order) isPresent() bool { return o.last != 0 }

// unblock keeps the requests of a site ended whose first slot is at most through.
type unblock struct {
	site    model.NodeID
	through model.Slot
}

// earlierFloor is a floor that a rise under a higher confirmation count has replaced. The zero value is "none".
// Several such floors count as the highest, with the lowest count.
type earlierFloor struct {
	kilowatts         uint32
	confirmationCount int
}

// State is the decoded value of one slot, in absolute slots. Its size does not depend on the number of requests.
type State struct {
	slot     model.Slot
	setpoint model.Proposal
	// isStanding means that every request that confirms the setpoint is standing. hasSpares implies it; see Suppresses.
	isStanding, hasSpares bool
	output                uint32

	// floor is a value that confirmationCount sites have asked for in standing requests. It falls only by a census or a release.
	floor             uint32
	confirmationCount int
	earlierFloor      earlierFloor
	// A census may lower the floor if its anchor is at least censusFrom, but not below
	// peak, the highest standing setpoint from that slot on, whose requests it may not include.
	censusFrom model.Slot
	peak       uint32
	// unreplicated holds decided requests that their replicas may lack, in the order of CompareRequests.
	unreplicated []Request
	// inherited.go has the rules of inherited. isFloorUnconfirmed is set from inheritHolds until confirmInherited, and is not encoded.
	inherited          []Request
	isFloorUnconfirmed bool
	// waived holds the ascending sites that no read quorum could state at the last release, or when the holders exceeded their bound, and ever since. They confirm no hold.
	waived []model.NodeID
	// registration.go has the rules of holders. areHoldersExpiring is set from time to time while the floor is 0, until a site registers.
	holders            Holders
	areHoldersExpiring bool

	// retained is the last setpoint, which refused slots keep. If isPinned, it is the
	// output from before a change of the configuration, and no census ends it.
	retained uint32
	isPinned bool
	// isPinRecovered means that RecoverState has set isPinned, because the hold behind the output may be lost. A census that states that hold ends the pin.
	isPinRecovered bool
	isShadow       bool
	restoration
	withholding withholding

	order order
	// releasedThrough is the slot of the last release, or 0.
	releasedThrough model.Slot
	// blocked and unblocked are ascending by site, and disjoint.
	blocked   []model.NodeID
	unblocked []unblock
	// hasLoneHolders means that the omitted holders can have holds from an epoch with a higher confirmation count, although the floor is 0.
	hasLoneHolders bool
	// exemptSites holds the ascending sites that have been unlisted since before the unstored writes were omitted, and had none then.
	exemptSites []model.NodeID
	// rewoundSlots is by how much all rewinds together have moved the state back.
	rewoundSlots model.Slot
	// lastCommand is zero once every older command has expired.
	lastCommand receipt
	// lastCommandDelay counts the slots between that of lastCommand and the one that applied it. It is -1 if they are the same.
	lastCommandDelay model.Slot
}

// GetSlot returns the slot of the state.
func (s *State) GetSlot() model.Slot { return s.slot }

// GetReleaseSlot returns the slot of the last release, or 0.
func (s *State) GetReleaseSlot() model.Slot { return s.releasedThrough }

// GetRewoundSlots returns by how much all rewinds together have moved the state back.
func (s *State) GetRewoundSlots() model.Slot { return s.rewoundSlots }

// IsStanding reports whether standing requests confirm the setpoint. An encoded state keeps that only above 0 kW, or with spares.
func (s *State) IsStanding() bool { return s.isStanding }

// GetFloor returns the value below which the standing requests keep the output from falling.
func (s *State) GetFloor() uint32 { return s.floor }

// ListUnreplicated returns the requests that the members of their replica groups must adopt before they acknowledge the slot.
func (s *State) ListUnreplicated() []Request {
	return slices.DeleteFunc(slices.Concat(s.unreplicated, s.inherited), func(r Request) bool { return !r.HasSource() })
}

// IsPinRecovered reports whether the output is that of RecoverState, and no census has accounted for it yet.
func (s *State) IsPinRecovered() bool { return s.isPinned && s.isPinRecovered }

// IsAwaitingRelease reports whether the output falls only after a release or an order, under any policy.
func (s *State) IsAwaitingRelease() bool { return s.isAwaitingRelease }

// GetRetainedSetpoint returns the last setpoint, which refused slots keep.
func (s *State) GetRetainedSetpoint() uint32 { return s.retained }

// GetHiddenSetpoint returns the last setpoint if an order that expires hides it, and else 0.
func (s *State) GetHiddenSetpoint() uint32 {
	if !s.order.isPresent() || s.order.last == Forever {
		return 0
	}
	return min(s.retained, s.order.kilowatts)
}

// GetSetpointAfterOrder returns GetHiddenSetpoint if the floor does not cover the last setpoint, and else 0.
func (s *State) GetSetpointAfterOrder() uint32 {
	if s.retained <= s.floor {
		return 0
	}
	return s.GetHiddenSetpoint()
}

// IsWaived reports whether the floor can fall without a statement about site.
func (s *State) IsWaived(site model.NodeID) bool { return slices.Contains(s.waived, site) }

// ProtectsRequest reports whether the floor has reached request, and no census from before its first slot can lower the floor below it.
// isStated means that a certificate has the request. Until then, a census of any age can be merged with a newer one that lacks the site.
func (s *State) ProtectsRequest(request Request, actionDelay model.Slot, isStated bool) bool {
	return s.floor >= request.Kilowatts && (s.peak >= request.Kilowatts || s.censusFrom >= request.First || isStated && s.slot+2-actionDelay-evidenceLifetimeSlots >= request.First)
}

// IsUnblocked reports whether the state still ends the requests that site had at an unblock.
func (s *State) IsUnblocked(site model.NodeID) bool {
	return slices.ContainsFunc(s.unblocked, func(u unblock) bool { return u.site == site })
}

// IsBlocked reports whether an operator has blocked site.
func (s *State) IsBlocked(site model.NodeID) bool { return slices.Contains(s.blocked, site) }

// HasEnded reports whether a release or a block has ended request.
func (s *State) HasEnded(request Request) bool {
	return request.First <= s.getEndedThrough(request.Site)
}

// getEndedThrough returns the latest first slot of a request of site that a command has ended.
func (s *State) getEndedThrough(site model.NodeID) model.Slot {
	if s.IsBlocked(site) {
		return Forever
	}
	if index := slices.IndexFunc(s.unblocked, func(u unblock) bool { return u.site == site }); index >= 0 {
		return s.unblocked[index].through
	}
	return s.releasedThrough
}

// getStandingSetpoint returns the setpoint if it is standing, and else 0.
func (s *State) getStandingSetpoint() uint32 {
	return uint32(packBit(s.isStanding, uint64(s.setpoint.Kilowatts)))
}

// getDemand returns what the output would be without a restoration policy.
func (s *State) getDemand() uint32 {
	return max(s.setpoint.Kilowatts, s.floor, s.retained, s.order.kilowatts)
}

// RetainsSetpoint reports whether refused slots keep the setpoint of the state.
func (s *State) RetainsSetpoint() bool { return s.retained == s.setpoint.Kilowatts }

// HasSameEarlierFloors reports whether other has the same floors that fewer than confirmationCount sites keep.
func (s *State) HasSameEarlierFloors(other *State, confirmationCount int) bool {
	getFloor := func(state *State) earlierFloor {
		if state.floor == 0 || state.confirmationCount >= confirmationCount {
			return earlierFloor{}
		}
		return earlierFloor{state.floor, state.confirmationCount}
	}
	return s.earlierFloor == other.earlierFloor && getFloor(s) == getFloor(other)
}

// CanFloorFall reports whether the floor exceeds what the offers of the slot have confirmed.
func (s *State) CanFloorFall() bool { return s.floor > s.getStandingSetpoint() }

// IsAwaitingCensus reports whether the floor has recently lost its confirmation, so that a census is likely to lower it.
func (s *State) IsAwaitingCensus() bool {
	return s.CanFloorFall() && s.slot-s.censusFrom < censusTimeoutSlots
}

// DetachState returns the output state of value, the value of slot, for use in target, an earlier, refused slot. Every
// lifetime and age is relative, so an order lasts as long after that slot as it did after this one.
func DetachState(slot model.Slot, value model.Value, target model.Slot) model.OutputState {
	s, distance := DecodeState(slot, value), slot-target
	s.rewoundSlots = min(s.rewoundSlots+distance, maxRecordSlot)
	// No age may reach back before slot 1.
	if s.unreplicated = slices.DeleteFunc(s.unreplicated, func(r Request) bool { return r.First <= distance }); s.releasedThrough <= distance {
		s.releasedThrough = 0
	}
	s.setpoint, s.isStanding, s.hasSpares, s.censusFrom = model.Proposal{}, false, false, slot
	s.areHoldersExpiring = false
	return s.encode()
}

// RecoverState returns the state of slot if only its output is known. It keeps the commands of base, an earlier slot. Even an
// equal output can have fallen and risen since. Unless it is still that of the order, it stays until a new setpoint, a command
// or a census that states its holds, and until a census lowers the floor.
func RecoverState(base Base, slot model.Slot, kilowatts uint32) model.OutputState {
	s := DecodeState(base.Slot, base.Value)
	isStepOfOrder := s.isFallBoundedByOrder() && s.isOrderDeferred() && s.order.kilowatts <= kilowatts
	if s.advanceTo(slot); s.order.kilowatts > kilowatts {
		s.order = order{}
	}
	isOutputEqual := s.output == kilowatts
	if s.order.kilowatts < kilowatts {
		s.isPinRecovered = s.isPinRecovered || !s.isPinned || !isOutputEqual
		s.retained, s.isPinned = kilowatts, true
	} else if !isOutputEqual {
		s.retained, s.isPinned = min(s.retained, kilowatts), false
	}
	s.recoverFloor(kilowatts)
	// The last change can have been a rise or a step, and a controller has applied it.
	change := timer{start: slot, isPending: true}
	// A lower output shows a release, unless it lacks only the unapplied rise, or the steps of an order.
	s.restoration = restoration{minHold: change, step: change, isAwaitingRelease: s.isAwaitingRelease && (isStepOfOrder || s.getExcess(kilowatts) <= s.unapplied.kilowatts)}
	s.output, s.withholding = kilowatts, withholding{}
	if !base.Value.Output.Present {
		// The cause can also be an order, which no census states.
		s.isPinRecovered = false
	}
	return s.encode()
}

// recoverFloor sets the floor to kilowatts until a census lowers it. The floor of s keeps its confirmation count.
// Any excess can stem from any epoch since that of s. It has MaxConfirmationCount, which the next slot lowers to Base.ConfirmationCount.
func (s *State) recoverFloor(kilowatts uint32) {
	switch {
	case kilowatts > s.floor:
		s.replaceFloor(kilowatts, model.MaxConfirmationCount)
	case kilowatts <= s.earlierFloor.kilowatts:
		s.confirmationCount, s.earlierFloor = max(1, s.earlierFloor.confirmationCount), earlierFloor{}
	}
	s.floor = kilowatts
	s.registerHolders(Holders{omitsSites: true})
	s.discardEarlierCensuses()
}
