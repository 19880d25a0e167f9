package roster

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// Observation is what a certifier learned in one acknowledgement round.
type Observation struct {
	// Missing have not acknowledged. Failed are those among them that have timed out, or have ignored repeated polls.
	Missing, Failed Set
	LinkReports
	// Damped controllers flap, and stay unlisted although they acknowledged.
	Damped Set
}

// Draft returns the successor of base, without an ID.
func Draft(base *Roster, cluster *model.Cluster, observation *Observation) *Roster {
	draft := &Roster{Digest: base.Digest}
	draft.Network, draft.Conditions = draftLinks(base, cluster, &observation.LinkReports)
	defer draft.admitAbsences(base, cluster, observation.Committee)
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
	draft.endTransitions()
	return draft
}
