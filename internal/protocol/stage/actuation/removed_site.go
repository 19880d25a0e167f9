package actuation

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shares"
	"github.com/mistral-grid/gridpact/internal/protocol/setpoint/shedding"
)

// A removed controller gets no decisions. While its output is positive or unknown, it asks the members for theirs, and
// adopts each that restores load at its site.

func (e *Exchange) isRemoved() bool {
	return !e.catalog.GetCurrent().Cluster.IsMember(e.actuation.ctx.ID)
}

// mayKeepLoadShed is true without an output too, because equipment then keeps the last one that it has read.
func (a *Actuation) mayKeepLoadShed() bool {
	return a.output.GetOutput() != model.Output{} || a.output.Slot == 0
}

// selectCoreSite maps peer to a core site. No hub forwards the request of a removed controller to an edge site.
func selectCoreSite(cluster *model.Cluster, peer model.NodeID) model.NodeID {
	if !cluster.IsEdge(peer) {
		return peer
	}
	coreSites := slices.DeleteFunc(cluster.ListMembers(), cluster.IsEdge)
	return coreSites[int(peer)%len(coreSites)]
}

// findConfigurationAfterRemoval is findAdoptableConfiguration for a removed controller. The members have taken over its
// share, so it adopts a configuration without that share. Under a restoration policy it keeps its last one instead.
func (e *Exchange) findConfigurationAfterRemoval(peer *wire.PeerOutput) *model.Configuration {
	a, current := e.actuation, e.catalog.GetCurrent()
	if !current.IsCommitted || peer.Configuration.Epoch < current.Epoch || !a.mayKeepLoadShed() || !a.canAdopt(peer, current.Configuration) || !a.isStillCurrent(peer) {
		return nil
	}
	shown := a.output.GetOutput()
	adopted, restoresLoad := current, peer.GetOutput().HasLowerPart(shown) && peer.Kilowatts <= shown.Kilowatts
	if last := e.catalog.FindLastMembership(a.ctx.ID); a.output.Slot == 0 {
		// The equipment's load, the last share and the last policy are unknown. Only 0 kW is no rise, and bypasses no policy.
		restoresLoad = peer.Kilowatts == 0
	} else if last != nil && a.output.Epoch <= last.Epoch {
		state := shedding.DecodeState(a.output.Slot, a.value)
		if shares.HasRestorationPolicy(&last.Cluster) || state.NeedsCommand() {
			// The level of another group can have risen meanwhile, so only the site's own share tells a fall.
			share, _ := shares.GetSiteShare(&last.Cluster, a.ctx.ID, peer.GetOutput())
			shownShare, _ := shares.GetSiteShare(&last.Cluster, a.ctx.ID, shown)
			adopted, restoresLoad = last, restoresLoad && share <= shownShare
		} else if _, hasShare := shares.GetShare(&last.Cluster, a.ctx.ID, a.output.Kilowatts); hasShare {
			restoresLoad = true
		}
	}
	if !restoresLoad {
		return nil
	}
	return adopted.Configuration
}
