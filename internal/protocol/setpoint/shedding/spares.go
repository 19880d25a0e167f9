package shedding

import (
	"cmp"
	"math/bits"
	"math/rand/v2"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A site stops repeating a standing request that the setpoint outranks. A sample of such sites, the spares, repeats it in any
// case, so that the slot has a setpoint even if the highest offers are lost.
//
// The sample adapts to the share of the sites that have a standing request. The sites are in buckets of growing size, and a merged
// offer names the lowest buckets from which a site has offered. The state keeps how many buckets it takes to include enough of
// those. The sites of these buckets are the spares. See journal/steady-bytes.md.
const (
	// The buckets that have offered must exceed the confirmation count by spareMargin to keep a sample, and by newSpareMargin
	// to select one. The difference keeps a lost offer from changing the state.
	spareMargin, newSpareMargin = 2, 4
	// spareOversampling times the confirmation count plus spareMargin is the size of the smallest sample.
	spareOversampling = 4
	// maxSpareBuckets is the width of Offer.spareMask.
	maxSpareBuckets = 63
	// spareRotationSlots is how long the buckets stay the same. Rotation evens out the metered bytes.
	spareRotationSlots = 1024
)

// getSpareRank returns a rank below memberCount. Fibonacci hashing spreads the sites of the lowest ranks evenly over the IDs, and so over the zones.
func getSpareRank(slot model.Slot, site model.NodeID, memberCount int) int {
	const goldenRatioFraction = 0x9e3779b97f4a7c15
	rank, _ := bits.Mul64(uint64(site)*goldenRatioFraction+rand.NewPCG(0, uint64(slot/spareRotationSlots)).Uint64(), uint64(memberCount))
	return int(rank)
}

// getSpareBit returns the bit of the bucket of site in Offer.spareMask. Half of the sites are in no bucket, and get 0.
func getSpareBit(cluster *model.Cluster, slot model.Slot, site model.NodeID) uint64 {
	confirmationCount, memberCount := cluster.GetConfirmationCount(), cluster.CountMembers()
	rank, minSampleSize := getSpareRank(slot, site, memberCount), spareOversampling*(confirmationCount+spareMargin)
	if max(rank+1, minSampleSize) > memberCount/2 {
		return 0
	}
	getWeight := func(bucket int) int { return 1 << (bucket / (confirmationCount + 1)) }
	minSampleWeight := 0
	for bucket := range confirmationCount + newSpareMargin {
		minSampleWeight += getWeight(bucket)
	}
	remainingWeight := rank * minSampleWeight / minSampleSize
	for bucket := range maxSpareBuckets {
		if remainingWeight -= getWeight(bucket); remainingWeight < 0 {
			return 1 << bucket
		}
	}
	return 0
}

// addSpare names the bucket of site in its own offer. An offer with a write is urgent, so it omits a bucket beyond the smallest sample.
func (o *Offer) addSpare(cluster *model.Cluster, slot model.Slot, site model.NodeID) {
	if o.spareMask = getSpareBit(cluster, slot, site); o.HasWrite() {
		o.spareMask &= 1<<(cluster.GetConfirmationCount()+newSpareMargin) - 1
	}
}

// mergeSpares keeps as many of the lowest buckets of both masks as select a sample.
func (o *Offer) mergeSpares(cluster *model.Cluster, otherMask uint64) {
	o.spareMask |= otherMask
	for bits.OnesCount64(o.spareMask) > cluster.GetConfirmationCount()+newSpareMargin {
		o.spareMask &^= 1 << (bits.Len64(o.spareMask) - 1)
	}
}

// selectSpareBuckets returns the State.spareBucketCount that follows previousCount.
func (o *Offer) selectSpareBuckets(cluster *model.Cluster, previousCount int) (bucketCount int) {
	if bits.OnesCount64(o.spareMask) >= cluster.GetConfirmationCount()+newSpareMargin {
		bucketCount = bits.Len64(o.spareMask)
	}
	canKeep := bits.OnesCount64(o.spareMask&(1<<previousCount-1)) >= cluster.GetConfirmationCount()+spareMargin
	if canKeep && (bucketCount == 0 || previousCount < bucketCount) {
		return previousCount
	}
	return bucketCount
}

// HasSpare reports whether offer includes that of a spare.
func (s *State) HasSpare(offer *Offer) bool { return offer.spareMask&(1<<s.spareBucketCount-1) != 0 }

// Suppresses reports whether a site other than a spare may omit an unchanged request in slot. The setpoint must outrank it, and enough
// spares must have offered to replace that setpoint. Any spare replaces 0 kW, so that the site that wins ties does not offer for good.
// A metered site needs no spares for 0 kW, but then offers once in each rotation, so that a sample can form.
func (s *State) Suppresses(cluster *model.Cluster, slot model.Slot, request Request) bool {
	if s.spareBucketCount > 0 {
		return request.IsStanding && request.Kilowatts == 0 || s.Outranks(cluster, request)
	}
	return request.Kilowatts == 0 && s.Outranks(cluster, request) &&
		cluster.GetLink(request.Site).IsMetered && slot%spareRotationSlots != 0
}

// Outranks reports whether the setpoint and request are standing, and request is none of those that confirm the setpoint.
func (s *State) Outranks(cluster *model.Cluster, request Request) bool {
	proposal := request.GetProposal()
	order := compareZeroProposals(cluster, s.setpoint, proposal)
	return s.isStanding && request.IsStanding && (order > 0 || order == 0 && s.setpoint.Exceeds(proposal))
}

// compareZeroProposals lets an unmetered site win a tie at 0 kW, because the winner offers in every slot of a quiet month.
// The result is positive if a wins, negative if b wins, and 0 if the usual order applies.
func compareZeroProposals(cluster *model.Cluster, a, b model.Proposal) int {
	if !a.Present || !b.Present || a.Kilowatts > 0 || b.Kilowatts > 0 || cluster.GetConfirmationCount() > 1 {
		return 0
	}
	return cmp.Compare(packBit(cluster.GetLink(b.Proposer).IsMetered, 1), packBit(cluster.GetLink(a.Proposer).IsMetered, 1))
}

func writeSpareBuckets(buffer []byte, s *State) []byte {
	return appendVarint(buffer, s.spareBucketCount)
}

func readSpareBuckets(r *fieldReader, s *State) { s.spareBucketCount = r.readCount(maxSpareBuckets) }
