package scenario

import (
	"math/rand/v2"
)

// Stream separates the uses of a scenario's seed.
type Stream uint64

// Streams.
const (
	streamLinkOverride Stream = iota + 1
	streamProposalRanks
	streamProposals
	StreamFaultOffsets
	StreamFaultTargets
	StreamSimulator
	StreamCampaign
	streamStages
	streamEmergency
	streamChanges
	StreamCampaignChanges
	StreamCampaignPermanentKills
	StreamCampaignZoneDelay
	StreamCampaignHolds
	streamFeederTable
	streamEquipment
	StreamCampaignFeeders
	StreamCampaignEquipment
	StreamCampaignNoise
	StreamCampaignCommittee
	streamGroups
	StreamCampaignGroups
	StreamCampaignFieldConditions
)

// NewRandom returns a generator that depends only on the seed, the stream and the indexes.
func (s *Scenario) NewRandom(stream Stream, indexes ...int) *rand.Rand {
	source := rand.NewPCG(uint64(s.Seed), uint64(stream))
	for _, index := range indexes {
		source.Seed(source.Uint64(), source.Uint64()^uint64(index))
	}
	source.Seed(source.Uint64(), source.Uint64())
	return rand.New(source)
}
