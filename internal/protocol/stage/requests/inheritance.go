package requests

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/bounds"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// inheritance is what a process knows about the holds of the site's earlier processes. Each step of a bound names its
// sources, so a source's first write ends exactly that source's part.
type inheritance struct {
	// knowsAllHolds is set once no hold of an earlier process can stand, under any source name.
	knowsAllHolds bool
	// inherited covers those holds until then. It is the intersection of the site's bounds since the start, so that
	// later rounding does not raise it. inheritedCluster numbers its sources, and is nil before the first such bound.
	inherited        bounds.Bound
	inheritedCluster *model.Cluster
	// hasExcludedRaise is set if inherited omits a raise that was decided after the start. That can be an earlier process's
	// unconfirmed write, so knowsAllHolds then waits for a bound of 0, and a source's first lower write waits for a census.
	hasExcludedRaise bool
}

// updateInheritance follows each observed state.
func (r *Registry) updateInheritance() {
	cluster := r.observedCluster
	if r.knowsAllHolds || cluster == nil || !r.config.IsAfterStart(r.observed.GetSlot()) {
		return
	}
	r.recognizeOwners()
	observedBound := r.observed.GetInheritableBound(r.config.ID, &r.config.StoredBound)
	bound := observedBound
	if r.inheritedCluster != nil {
		bound = bound.Intersect(r.inherited.ConvertSources(r.inheritedCluster, cluster))
	}
	if limited := r.limitToStartBound(bound); !limited.Covers(bound) {
		bound, r.hasExcludedRaise = limited, true
	}
	r.inherited, r.inheritedCluster = bound, cluster
	// No census of an earlier anchor applies any more.
	countedAnchor, _ := r.observed.GetCountedAnchor()
	remaining, _ := r.getInheritedBound(cluster, countedAnchor+1)
	r.knowsAllHolds = remaining.Kilowatts == 0 && (!r.hasExcludedRaise || observedBound.Kilowatts == 0)
}

// limitToStartBound removes from bound what no earlier process can have confirmed, because it was decided after the start.
func (r *Registry) limitToStartBound(bound bounds.Bound) bounds.Bound {
	if bound.Kilowatts == 0 || r.config.FetchStartAnchor == nil {
		return bound
	}
	anchor := r.config.FetchStartAnchor()
	if anchor.Cluster == nil {
		return bound
	}
	state := shedding.DecodeState(anchor.Slot, anchor.Value)
	if state.HasUnknownBounds() {
		return bound
	}
	startBound := state.GetInheritableBound(r.config.ID, &r.config.StoredBound).ConvertSources(anchor.Cluster, r.observedCluster)
	// The observed bound has the expiries after any number of steps.
	if r.observed.GetClockStep().Slot > anchor.Slot {
		startBound = startBound.MoveExpiries(func(model.Slot) model.Slot { return shedding.Forever })
	}
	return bound.Intersect(startBound)
}

// getInheritedBound covers the holds of earlier processes that can stand in slot, whose configuration is cluster.
// isKnown is false if the site cannot state such a bound yet, or needs cluster for it and that is nil.
func (r *Registry) getInheritedBound(cluster *model.Cluster, slot model.Slot) (bound bounds.Bound, isKnown bool) {
	if r.knowsAllHolds || cluster == nil {
		return bounds.Bound{}, r.knowsAllHolds
	}
	unknown := cluster.GetSiteSources(r.config.ID)
	if r.inheritedCluster == nil {
		return bounds.Bound{}, unknown == 0
	}
	// Several loopback clients share the bit of the lab's source, and none of them owns it.
	for _, name := range append(slices.Clone(cluster.GetSourceNames()), model.InterfaceLab.String()) {
		if writer := r.findSource(name); writer != nil && writer.knownFrom <= slot {
			unknown &^= cluster.FindSource(name)
		}
	}
	return r.inherited.ConvertSources(r.inheritedCluster, cluster).SelectSources(unknown | model.MigratedSource).RemoveExpired(slot), true
}

// canReleaseInheritance reports whether the site inherits nothing once the census of anchor completes a partial release.
// It cannot act on a completion that an earlier process can have seen, because that process can have confirmed a hold afterwards.
func (r *Registry) canReleaseInheritance(anchor *shedding.State) bool {
	return anchor.GetPendingSlot() != 0 && (r.config.IsAfterStart(anchor.GetSlot()+1) || anchor.GetBound(r.config.ID).Kilowatts == 0)
}
