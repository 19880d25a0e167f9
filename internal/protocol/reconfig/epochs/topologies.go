package epochs

import (
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/core/step"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/overlay"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
)

// This file maps the configurations to their topologies.

// FindTopology returns the topology of a slot with state, or nil unless the controller holds its configuration and can be a member in it.
func (t *Tracker) FindTopology(state model.EpochState) *overlay.Topology {
	return t.FindTopologyOf(t.findItem(state))
}

// FindTopologyByHash is FindTopology for the pending, the current or the previous configuration.
func (t *Tracker) FindTopologyByHash(shortHash uint32) *overlay.Topology {
	for _, item := range []*catalog.Item{t.Catalog.GetPending(), t.Catalog.GetCurrent(), t.Catalog.FindCommitted(t.getCommittedEpoch() - 1)} {
		if item != nil && uint32(item.Hash) == shortHash {
			return t.FindTopologyOf(item)
		}
	}
	return nil
}

// CanRunUnder reports whether the controller is a member of item, which can be nil, implements its protocol version, and has no lost epoch.
func (t *Tracker) CanRunUnder(item *catalog.Item) bool {
	return item != nil && item.Cluster.IsMember(t.ctx.ID) && item.ProtocolVersion <= t.MaxProtocolVersion && t.GetContinuedEpoch() == 0
}

// FindTopologyOf is FindTopology for a configuration, which can be nil.
func (t *Tracker) FindTopologyOf(item *catalog.Item) *overlay.Topology {
	if !t.CanRunUnder(item) {
		return nil
	}
	if t.topologies[item.Hash] == nil {
		t.topologies[item.Hash] = t.Catalog.BuildTopology(item)
	}
	return t.topologies[item.Hash]
}

// GetStartTopology returns that of the current configuration. The components need one in which the
// controller has a position. So a removed controller gets a substitute, to which no roster is ever bound.
func (t *Tracker) GetStartTopology() *overlay.Topology {
	current := t.Catalog.GetCurrent()
	if topology := t.FindTopologyOf(current); topology != nil {
		return topology
	}
	cluster := current.Cluster
	cluster.Removed = slices.DeleteFunc(slices.Clone(cluster.Removed), func(id model.NodeID) bool { return id == t.ctx.ID })
	return overlay.NewTopology(cluster)
}

// PreparePending builds the topology of the pending configuration in a task, because the first slot of its epoch has
// no time for that. The controller is not ready for the change meanwhile.
func (t *Tracker) PreparePending() {
	next := t.Catalog.GetPending()
	if t.GetPending() == nil || t.preparing == next.Hash || !t.lacksTopology(next) {
		return
	}
	t.preparing = next.Hash
	t.startTopologyTask(next, func() {
		if t.preparing == next.Hash {
			t.preparing = 0
		}
		t.FindTopologyOf(t.Catalog.FindByHash(next.Hash))
	})
}

// AddFetchedItem implements distribution.Receiver. A missed epoch comes into force at once, so its topology comes first.
func (t *Tracker) AddFetchedItem(item *catalog.Item, finish func()) {
	addItem := func() {
		t.AddItem(item)
		finish()
	}
	if item.IsCommitted && item.Epoch > t.getCommittedEpoch() && t.lacksTopology(item) {
		t.startTopologyTask(item, addItem)
	} else {
		addItem()
	}
}

func (t *Tracker) lacksTopology(item *catalog.Item) bool {
	return t.CanRunUnder(item) && t.topologies[item.Hash] == nil
}

func (t *Tracker) startTopologyTask(item *catalog.Item, finish func()) {
	file := t.Catalog.GetFileTopology()
	members, _ := t.GetNewestRoster()
	prefetch := file.PrefetchTopology(item.Configuration, t.ctx.Slot, &file.GetTopologyOf(members).Cluster, *members)
	t.ctx.StartTask(step.TaskTopology, prefetch.Build, func() {
		prefetch.Finish()
		finish()
	})
}
