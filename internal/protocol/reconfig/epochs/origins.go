package epochs

import (
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/replacement"
)

// This file enforces Cluster.CommandSites. The coordinators authenticate the origin of a change, and each controller
// checks the configuration against that origin before it stores it.

// IsAuthenticDraft reports false if draft requests a change in the name of another controller than sender.
func IsAuthenticDraft(sender model.NodeID, draft *wire.Draft) bool {
	return draft.BaseEpoch.Stage != model.StageStable || draft.NextEpoch.Stage == model.StageStable || draft.NextEpoch.Origin == sender
}

// isForbidden reports whether item is being prepared for an origin that may not make that change.
// A later stage proves that more than max_faults controllers have accepted it.
func (t *Tracker) isForbidden(item *catalog.Item) bool {
	state, current := t.newest, t.Catalog.GetCurrent()
	switch {
	case item.IsCommitted || state.Stage != model.StagePreparing || state.Hash != item.Hash || state.GetEpoch() != current.Epoch:
		return false
	case item.Origin != state.Origin:
		return true
	case item.IsReplacement():
		return !replacement.IsPermitted(current.Configuration, item.Configuration)
	default:
		return !current.Cluster.IsCommandSite(item.Origin) && (t.IsOwnKeyChange == nil || !t.IsOwnKeyChange(current.Configuration, item.Configuration))
	}
}

// isRefused reports whether state prepares a change that the controller has refused.
func (t *Tracker) isRefused(state model.EpochState) bool {
	return state.Stage == model.StagePreparing && state == t.refused
}
