package overlay

import (
	"math"
	"slices"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/model/timeconst"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

// peakDatagramsPerMember is what the relays and the rotating roles exchange with one controller in a slot of an emergency, repairs included.
const peakDatagramsPerMember = 8

// zoneIndex is the part of a Topology that concerns the zones.
type zoneIndex struct {
	// membersByZone is nil unless the trunks are narrow.
	membersByZone map[int][]model.NodeID
	// trunkDelay is the transmission time of a typical datagram on a narrow trunk, or 0.
	trunkDelay time.Duration
}

// indexZones sets t.zoneIndex.
func (t *Topology) indexZones() {
	if t.Cluster.TrunkKbitPerSecond == 0 {
		return
	}
	index, maxZoneSize := zoneIndex{membersByZone: map[int][]model.NodeID{}}, 0
	for _, id := range t.Cluster.ListMembers() {
		zone := t.Cluster.Zones[id]
		index.membersByZone[zone] = append(index.membersByZone[zone], id)
		index.trunkDelay = max(index.trunkDelay, t.GetPath(id, roster.Slowdown{}).trunkDelay)
		maxZoneSize = max(maxZoneSize, len(index.membersByZone[zone]))
	}
	if len(index.membersByZone) > 1 && (1+maxCopies)*time.Duration(maxZoneSize)*index.trunkDelay > timeconst.MinTotalLateness/2 {
		t.zoneIndex = index
	}
}

// HasNarrowTrunks reports whether a decision and maxCopies for each member of a zone would queue on its trunk for so long
// that the queue looked like a slower link.
func (t *Topology) HasNarrowTrunks() bool { return t.membersByZone != nil }

// CrossesNarrowTrunk reports whether the datagrams between two members pass a narrow trunk.
func (t *Topology) CrossesNarrowTrunk(first, second model.NodeID) bool {
	return t.HasNarrowTrunks() && !t.Cluster.AreInSameZone(first, second)
}

// ListTrunkMembers returns the members that share a narrow trunk with id, id included, or nil without HasNarrowTrunks.
func (t *Topology) ListTrunkMembers(id model.NodeID) []model.NodeID {
	return t.membersByZone[t.Cluster.Zones[id]]
}

// datagramsPerExchange is how many typical datagrams are as long as a probe and its reply.
const datagramsPerExchange = 3

// GetTrunkProbeTime returns for how long probeCount probes between random zones occupy each narrow trunk, with their replies.
// It is 0 without HasNarrowTrunks.
func (t *Topology) GetTrunkProbeTime(probeCount int) time.Duration {
	return time.Duration(datagramsPerExchange*probeCount) * t.trunkDelay / time.Duration(max(1, len(t.membersByZone)))
}

// GetTrunkProbeInterval returns the time between the probes of the acceptor id at which the probes and replies of all
// acceptors of its zone take half of a narrow trunk. It is 0 without HasNarrowTrunks.
func (t *Topology) GetTrunkProbeInterval(id model.NodeID) (interval time.Duration) {
	for _, member := range t.ListTrunkMembers(id) {
		if t.isAcceptor[member] {
			interval += 2 * datagramsPerExchange * t.trunkDelay
		}
	}
	return interval
}

// DoGathersOverloadTrunks reports whether a narrow trunk is too slow for the reports of maxConcurrentGathers to one coordinator each.
func (t *Topology) DoGathersOverloadTrunks() bool {
	// A report holds a vote, and is as long as two typical datagrams.
	const datagramsPerReport = 2
	reportCount := maxConcurrentGathers * len(t.Committee)
	return t.HasNarrowTrunks() && time.Duration(reportCount*datagramsPerReport)*t.trunkDelay > model.SlotDuration
}

// GetTrunkPollLimit returns how many polls of one certifier take an eighth of a narrow trunk in a slot, or math.MaxInt without HasNarrowTrunks.
func (t *Topology) GetTrunkPollLimit() int {
	if !t.HasNarrowTrunks() {
		return math.MaxInt
	}
	// A poll holds the decision, and is as long as three typical datagrams.
	const datagramsPerPoll = 3
	return max(1, int(model.SlotDuration/8/(datagramsPerPoll*t.trunkDelay)))
}

// getTrunkCost returns the cost below which a link counts as no better. The roles go to the best links, and if all of those were in one
// zone, its trunk would carry the traffic of the whole cluster. So further links count as equal until no zone has more of them than its trunk can serve.
func (b *builder) getTrunkCost() time.Duration {
	if b.Cluster.TrunkKbitPerSecond == 0 {
		return 0
	}
	getCost := func(id model.NodeID) time.Duration { return b.paths[id].getCost() }
	members := sortByDuration(slices.DeleteFunc(b.Cluster.ListMembers(), b.IsEdge), getCost)
	var trunkCost time.Duration
	for rank, id := range members[:len(members)-1] {
		if nextCost := getCost(members[rank+1]); nextCost > getCost(id) && rank+1 >= min(minCoreCount, len(members)/4) {
			if !b.overloadsTrunk(members[:rank+1]) {
				break
			}
			trunkCost = nextCost
		}
	}
	return trunkCost
}

// overloadsTrunk reports whether the trunk of some zone would be overloaded if ids shared the roles.
func (b *builder) overloadsTrunk(ids []model.NodeID) bool {
	if b.Cluster.TrunkKbitPerSecond == 0 {
		return false
	}
	var trunkTime time.Duration
	members, zones := b.Cluster.ListMembers(), b.Cluster.Zones
	zoneSizes, counts := map[int]int{}, map[int]int{}
	for _, id := range members {
		trunkTime += peakDatagramsPerMember * b.paths[id].trunkDelay
		zoneSizes[zones[id]]++
	}
	for _, id := range ids {
		counts[zones[id]]++
	}
	for zone, count := range counts {
		// A zone that has less than twice its share of ids gains little from further links.
		if trunkTime*time.Duration(count) > model.SlotDuration*time.Duration(len(ids)) && count*len(members) >= 2*zoneSizes[zone]*len(ids) {
			return true
		}
	}
	return false
}

// sumCoreBudgets returns how many datagrams ids, which are in the core, can receive in a slot together.
func (b *builder) sumCoreBudgets(ids []model.NodeID) (sum int) {
	budgetsByZone := map[int]int{}
	for _, id := range ids {
		budgetsByZone[b.Cluster.Zones[id]] += b.core.Budget
	}
	for _, budget := range budgetsByZone {
		sum += min(budget, int(model.SlotDuration/max(1, b.core.trunkDelay)))
	}
	return sum
}

// swapRelaysWithinZones replaces each relay that is not fit with an idle spare behind the same narrow trunk, as far as there is one.
// All datagrams to and from the children of any other spare would cross two trunks.
func (t *Tree) swapRelaysWithinZones(occupants []model.NodeID, positions []uint16, members *roster.Roster) {
	if t.trunkZones == nil {
		return
	}
	for rank, index := range t.relays {
		relay, datagramCount := occupants[index], t.Positions[index].countSends()
		for step := 0; step < t.idleSpareCount && !t.Positions[index].IsHub && !t.IsFit(members, occupants[index]); step++ {
			spare := t.spares[(rank*3+step)%t.idleSpareCount]
			leaf, isLocal := positions[spare], t.trunkZones[spare] == t.trunkZones[relay]
			if isLocal && t.Positions[leaf].IsLeaf() && t.budgets[spare] >= datagramCount && t.IsFit(members, spare) {
				occupants[index], occupants[leaf], positions[spare], positions[relay] = spare, relay, uint16(index), leaf
			}
		}
	}
}
