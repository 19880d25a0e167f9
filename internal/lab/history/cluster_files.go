package history

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"sync/atomic"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

// ListClusterFiles returns Cluster and then Changes.
func (h *Header) ListClusterFiles() []*model.Cluster {
	files := []*model.Cluster{&h.Cluster}
	for index := range h.Changes {
		files = append(files, &h.Changes[index])
	}
	return files
}

// GetLargestCluster returns the first cluster file that has an entry for every controller of the run.
func (h *Header) GetLargestCluster() *model.Cluster {
	largest := &h.Cluster
	for index := range h.Changes {
		if h.Changes[index].GetSize() > largest.GetSize() {
			largest = &h.Changes[index]
		}
	}
	return largest
}

// CountControllers includes the controllers that changes add or remove.
func (h *Header) CountControllers() int { return h.GetLargestCluster().GetSize() }

// GetMaxDepth returns the highest depth of any cluster file.
func (h *Header) GetMaxDepth() (depth int) {
	if h.HasUnplannedChanges {
		return model.MaxDepth
	}
	for _, file := range h.ListClusterFiles() {
		depth = max(depth, file.Depth)
	}
	return depth
}

// ComputeClusterDigest returns the number by which records name a cluster file. It is the same for all
// spellings of one configuration, such as another numbering of the zones, or a default that is written out.
// It omits the substitutes, which belong to no file.
func ComputeClusterDigest(cluster *model.Cluster) uint32 {
	var content []byte
	appendNumbers := func(numbers ...int64) {
		for _, number := range numbers {
			content = binary.AppendVarint(content, number)
		}
	}
	convertToThousandths := func(value float64) int64 { return int64(math.Round(1000 * value)) }
	policy := &cluster.Policy
	appendNumbers(int64(cluster.MaxFaults), int64(cluster.Depth), int64(cluster.MaxExcluded), int64(cluster.MaxSetpointKilowatts), cluster.RetentionSlots,
		convertToThousandths(cluster.TrunkKbitPerSecond), int64(cluster.GetConfirmationCount()), int64(policy.MinHold), int64(policy.RestoreStepKilowatts),
		int64(policy.RestoreInterval), convertFlag(policy.RestoresOnlyOnRelease), convertFlag(policy.IsShadow))
	// Histories before format 6 have digests without these settings.
	if policy.IsOrderAdditive || policy.AbsentHoldTimeout != 0 {
		appendNumbers(convertFlag(policy.IsOrderAdditive), int64(policy.AbsentHoldTimeout))
	}
	if cluster.PauseAllowance != 0 {
		appendNumbers(int64(cluster.PauseAllowance))
	}
	if cluster.ActionWait != 0 {
		appendNumbers(-int64(cluster.ActionWait))
	}
	if len(policy.Feeders) > 0 {
		appendNumbers(int64(policy.RotationPeriod), int64(policy.GetBreakerTimeout()))
	}
	for _, feeder := range policy.Feeders {
		appendNumbers(int64(feeder.Site), int64(feeder.Point), int64(feeder.Priority), int64(feeder.NominalKilowatts))
	}
	if cluster.AcceptorTimeout != 0 {
		appendNumbers(-1, int64(cluster.AcceptorTimeout))
	}
	declared := *cluster
	declared.DropSubstitutions()
	for _, id := range slices.Sorted(slices.Values(membership.GetCommittee(&declared))) {
		appendNumbers(int64(id))
	}
	// A zone is identified by the distance to its previous member.
	previousByZone := map[int]int64{}
	for _, id := range cluster.ListMembers() {
		link, zone := cluster.GetLink(id), cluster.Zones[id]
		appendNumbers(int64(id), int64(id)-previousByZone[zone], int64(cluster.GetProposalCap(id)), convertToThousandths(link.RateKbitPerSecond),
			int64(link.Delay), int64(link.Jitter), convertToThousandths(link.LossPercent), int64(link.BudgetPerSlot), int64(link.OverheadBytes))
		if link.IsMetered {
			appendNumbers(-1)
		}
		if link.IsEdge {
			appendNumbers(-2)
		}
		if link.CPUFactor != 0 {
			appendNumbers(-3, convertToThousandths(link.CPUFactor))
		}
		previousByZone[zone] = int64(id) + 1
	}
	return crc32.ChecksumIEEE(content)
}

type configurationDigest struct {
	hash   model.ConfigurationHash
	digest uint32
}

// lastDigest caches the last result of getClusterDigest, which every controller of a simulation calls in turn.
var lastDigest atomic.Pointer[configurationDigest]

func getClusterDigest(configuration *model.Configuration) uint32 {
	cached := lastDigest.Load()
	if cached == nil || cached.hash != configuration.Hash || cached.hash == 0 {
		cached = &configurationDigest{configuration.Hash, ComputeClusterDigest(&configuration.Cluster)}
		lastDigest.Store(cached)
	}
	return cached.digest
}
