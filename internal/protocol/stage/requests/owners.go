package requests

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// getOwner returns the client that the observed state names for the source of w, or 0.
func (r *Registry) getOwner(writer *source, w *write) shedding.ClientHash {
	if writer.name != w.sourceInterface.String() {
		return 0
	}
	return r.observed.GetOwner(r.config.ID, w.sourceInterface)
}

// hasOtherOwner reports whether another client could end the hold of w after a restart.
func (r *Registry) hasOtherOwner(writer *source, w *write) bool {
	owner := r.getOwner(writer, w)
	return owner != 0 && owner != w.client
}

// addOwner names the client of w, which has a hold in slot, unless the source can also have an inherited hold of another client.
func (r *Registry) addOwner(offer *shedding.Offer, writer *source, w *write, slot model.Slot) {
	if r.getOwner(writer, w) == w.client {
		return
	}
	client := w.client
	inherited, isKnown := r.getInheritedBound(r.observedCluster, slot)
	if !isKnown || inherited.GetSources()&writer.getSourceSet(r.observedCluster) != 0 {
		client = 0
	}
	offer.AddOwner(&r.observed, r.config.ID, w.sourceInterface, client)
}

// recognizeOwners lets the newest write of each source end the inherited hold, if the observed state names its client.
// That state must follow the start.
func (r *Registry) recognizeOwners() {
	for index := range r.sources {
		writer := &r.sources[index]
		if w := &writer.writes[len(writer.writes)-1]; w.client != 0 && w.client == r.getOwner(writer, w) {
			writer.knownFrom = min(writer.knownFrom, w.first)
		}
	}
}
