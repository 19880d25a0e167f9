package roster

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// MaxEntries keeps a full roster inside one datagram.
const MaxEntries = 160

// getEntryLimit returns how many controllers can have a condition of their own. If more are slow, the network is.
func getEntryLimit(clusterSize int) int { return min(max(clusterSize/3, 1), MaxEntries) }

// GetRequest returns the condition that id must ask for, and false if the roster needs no change or has no room for it.
func (r *Roster) GetRequest(id model.NodeID, measured Condition, clusterSize int) (Condition, bool) {
	current := r.Conditions.Find(id)
	if !measured.Slowdown.Exceeds(r.Network) {
		measured.Slowdown = Slowdown{}
	} else if current.Slowdown != (Slowdown{}) && !measured.Slowdown.Exceeds(current.Slowdown) && !current.Slowdown.Exceeds(measured.Slowdown) {
		measured.Slowdown = current.Slowdown
	}
	return measured, measured != current && (current != Condition{} || len(r.Conditions) < getEntryLimit(clusterSize))
}

// Observation is what a certifier learned in one acknowledgement round.
type Observation struct {
	// Missing have not acknowledged. Failed are those among them that have timed out, or have ignored repeated polls.
	Missing, Failed Set
	Requests        Entries
	// Slower and Faster are the votes for a change of the network's slowdown.
	Slower, Faster Votes
	// Damped controllers flap, and stay unlisted although they acknowledged.
	Damped Set
}

// GetNetworkSlowdown returns the slowdown of all links that the votes call for.
func (o *Observation) GetNetworkSlowdown(current Slowdown, cluster *model.Cluster) Slowdown {
	clusterSize := cluster.GetSize()
	// Those without a vote need the current slowdown, and have no entry yet. They must not be enough to block a quorum.
	unchangedCount := clusterSize - len(o.Missing) - int(o.Faster.Count+o.Slower.Count)
	switch limit := getEntryLimit(clusterSize); {
	case int(o.Slower.Count) > limit:
		return current.Max(o.Slower.getMean())
	case unchangedCount <= min(limit/2, cluster.MaxFaults) && 2*int(o.Faster.Count) > clusterSize:
		return o.Faster.getMean()
	default:
		return current
	}
}

// Draft returns the successor of base, without an ID.
func Draft(base *Roster, cluster *model.Cluster, observation *Observation) *Roster {
	size := cluster.GetSize()
	draft := &Roster{Digest: base.Digest, Network: observation.GetNetworkSlowdown(base.Network, cluster)}
	draft.Conditions = base.Conditions.Override(observation.Requests).normalize(draft.Network)
	if len(draft.Conditions) > getEntryLimit(size) {
		draft.Conditions = draft.Conditions[:getEntryLimit(size)]
	}
	// Silence proves nothing if the timeouts were too short for the network.
	if draft.Network.Exceeds(base.Network) {
		draft.Unlisted = base.Unlisted
		return draft
	}
	for _, id := range observation.Missing {
		if !base.Lists(id) || observation.Failed.Contains(id) {
			draft.Unlisted = append(draft.Unlisted, id)
		}
	}
	damped := slices.DeleteFunc(slices.Clone(observation.Damped), base.Lists)
	if withDamped := draft.Unlisted.Union(damped); len(withDamped) <= cluster.MaxFaults {
		draft.Unlisted = withDamped
	}
	return draft
}
