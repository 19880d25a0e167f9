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

// Evidence is what a certifier knows about a controller that has not acknowledged.
type Evidence uint8

const (
	// EvidenceNone means that its answer is not due yet, or that a dead relay may have cut it off.
	EvidenceNone Evidence = iota
	// EvidenceSilent means that it was asked, and its answer is overdue.
	EvidenceSilent
	// EvidenceSilentEarly means that it fell silent so early that a tolerated pause ends before it can be counted out.
	EvidenceSilentEarly
)

// Observation is what a certifier learned in one acknowledgement round.
type Observation struct {
	Missing     Set
	GetEvidence func(model.NodeID) Evidence
	Requests    Entries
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
	// Silence proves nothing if the timeouts were too short for the network, or if the certifier is itself cut off.
	if draft.Network.Exceeds(base.Network) || 2*len(observation.Missing) >= size {
		draft.Unlisted, draft.Suspect = base.Unlisted, base.Suspect
		return draft
	}
	for _, id := range observation.Missing {
		switch evidence := observation.GetEvidence(id); {
		case !base.Lists(id) || evidence == EvidenceSilentEarly || evidence == EvidenceSilent && base.Suspect.Contains(id):
			draft.Unlisted = append(draft.Unlisted, id)
		case evidence == EvidenceSilent || base.Suspect.Contains(id):
			draft.Suspect = append(draft.Suspect, id)
		}
	}
	damped := slices.DeleteFunc(slices.Clone(observation.Damped), base.Lists)
	if withDamped := draft.Unlisted.Union(damped); len(withDamped) <= cluster.MaxFaults {
		draft.Unlisted = withDamped
	}
	return draft
}
