package shedding

import (
	"math/bits"
	"math/rand/v2"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// While most sites have a standing request, those below the setpoint stop repeating it. A sample of the sites,
// the spares, repeats it in any case, so that the slot has a setpoint even if the highest offers are lost.
const (
	// spareMargin is by how many the spares that offer must exceed the confirmation count.
	spareMargin = 2
	// spareOversampling makes enough spares offer once about a quarter of the sites have a standing request.
	spareOversampling = 4
	// spareMaskBits keeps Offer.spareMask within a varint of 2 bytes.
	spareMaskBits = 14
	// spareRotationSlots is how long the spares stay the same. Rotation evens out the metered bytes.
	spareRotationSlots = 1024
)

// getSpareBit returns the bit of site in Offer.spareMask, or 0 unless site is a spare. Each of several equal ranges
// of IDs has one spare, unless that ID is removed, which spreads them over the zones. A cluster in which most sites would be spares has none.
func getSpareBit(cluster *model.Cluster, slot model.Slot, site model.NodeID) uint16 {
	rangeSize := uint64(cluster.CountMembers() / (spareOversampling * (cluster.GetConfirmationCount() + spareMargin)))
	if rangeSize < 2 {
		return 0
	}
	rangeIndex := uint64(site) / rangeSize
	offset := rand.NewPCG(rangeIndex, uint64(slot/spareRotationSlots)).Uint64() % rangeSize
	return uint16(packBit(uint64(site)%rangeSize == offset, 1<<(rangeIndex%spareMaskBits)))
}

// HasSpare reports whether the offer includes that of a spare.
func (o *Offer) HasSpare() bool { return o.spareMask != 0 }

func (o *Offer) hasEnoughSpares(cluster *model.Cluster) bool {
	return bits.OnesCount16(o.spareMask) >= cluster.GetConfirmationCount()+spareMargin
}

// Suppresses reports whether a site other than a spare may stop repeating request: the
// setpoint is standing and outranks it, and enough spares have offered to replace that setpoint.
func (s *State) Suppresses(request Request) bool {
	return s.hasSpares && request.IsStanding && s.setpoint.Exceeds(request.GetProposal())
}
