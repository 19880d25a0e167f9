package overlay

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
)

const (
	// ampleRateFactor is how many times its peak load a link or a trunk with an ample rate can carry.
	ampleRateFactor = 4
	// One in slowLinkDivisor of the links may lack an ample rate. So few get no role, and their queues delay only themselves.
	slowLinkDivisor = 10
)

// HasAmpleRates reports whether the links and trunks are too fast for the cluster's own datagrams to build a lasting queue.
// timing is the schedule of members. Propagation delay does not count, because it needs no capacity.
func (t *Topology) HasAmpleRates(members *roster.Roster, timing *Timing) bool {
	if timing.HasTightBudget || !timing.Core.hasAmpleRate() || !timing.voter.hasAmpleRate() {
		return false
	}
	slowCount, trunkTimes := 0, map[int]time.Duration{}
	for _, id := range t.Cluster.ListMembers() {
		path, zone := t.GetPath(id, members.GetSlowdown(id)), t.Cluster.Zones[id]
		if !path.hasAmpleRate() {
			slowCount++
		}
		trunkTimes[zone] += peakDatagramsPerMember * path.trunkDelay
		if ampleRateFactor*trunkTimes[zone] > model.SlotDuration {
			return false
		}
	}
	return slowCount <= t.Cluster.CountMembers()/slowLinkDivisor
}

func (p Path) hasAmpleRate() bool {
	const capacity = ampleRateFactor * ampleBudget
	return model.GetCapacity(capacity, p.SerializationDelay) == capacity
}
