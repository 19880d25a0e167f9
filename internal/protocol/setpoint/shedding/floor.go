package shedding

import (
	"cmp"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// The floor is the load that the holds keep shed. It rises to a value that k sites offer, and stays while the bounds
// of as many sites reach it. If k is raised meanwhile, each rise keeps the count that confirmed it.

// EarlierFloors has at index count-1 the floor in kW that count sites had confirmed before a rise under a higher
// confirmation count replaced it, or 0. The floor falls back to it once that rise has ended.
type EarlierFloors [model.MaxConfirmationCount - 1]uint32

// updateFloor lowers the floor to what the bounds allow, and raises it to what k standing offers ask for.
func (s *State) updateFloor(cluster *model.Cluster, offer *Offer) {
	confirmationCount, allBounds := cluster.GetConfirmationCount(), s.getAllBounds()
	s.floorCount = min(cmp.Or(s.floorCount, confirmationCount), confirmationCount)
	if !s.IsSuspended() {
		s.deferral = deferral{armedFloor: s.floor}
	}
	deferredHolds := s.getDeferredHolds()
	s.lowerFloor(func(count int) uint32 {
		deferredLimit := max(s.deferral.armedFloor, deferredHolds.GetRankedKilowatts(count, cluster.GetSize()))
		return min(allBounds.GetRankedKilowatts(count, cluster.GetSize()), deferredLimit)
	})
	s.deferral.armedFloor = min(s.deferral.armedFloor, s.floor)
	s.raiseFloor(cluster, offer.holds)
	s.raiseFloor(cluster, offer.overdue)
}

// raiseFloor raises the floor to the k-th of holds, which their sites have offered for one slot.
func (s *State) raiseFloor(cluster *model.Cluster, holds ranking) {
	count := cluster.GetConfirmationCount()
	s.pushFloor(holds.getConfirmed(count), count)
}

// pushFloor raises the floor to kilowatts, which count sites have confirmed.
func (s *State) pushFloor(kilowatts uint32, count int) {
	if kilowatts <= s.floor {
		return
	}
	if 0 < s.floorCount && s.floorCount < count {
		s.earlierFloors[s.floorCount-1] = s.floor
	}
	clear(s.earlierFloors[count-1:])
	s.floor, s.floorCount = kilowatts, count
}

// lowerFloor limits the floor and each earlier floor to the result of getLimit for its confirmation count.
func (s *State) lowerFloor(getLimit func(count int) uint32) {
	floor, floorCount, earlierFloors := s.floor, s.floorCount, s.earlierFloors
	// A floor that has fallen to 0 has a floorCount of 0.
	if s.clearFloor(); floor == 0 {
		return
	}
	for index, kilowatts := range earlierFloors[:floorCount-1] {
		if kilowatts > 0 {
			s.pushFloor(min(kilowatts, floor, getLimit(index+1)), index+1)
		}
	}
	s.pushFloor(min(floor, getLimit(floorCount)), floorCount)
}

func (s *State) clearFloor() { s.floor, s.floorCount, s.earlierFloors = 0, 0, EarlierFloors{} }
