package node

import (
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// adoptRetention passes the retention of a committed configuration to the store. That of a cluster file can be outdated.
func (n *Node) adoptRetention(current *backend.Configuration) {
	if !current.Record.IsCommitted {
		return
	}
	n.store.SetRetention(model.Slot(current.Cluster.RetentionSlots))
	// A rise brings back no slot that had expired before it. A replaced disk has not deleted those, because it never fetched them.
	if previous := current.FindEpoch(current.Record.Epoch - 1); previous != nil && previous.Cluster.RetentionSlots < current.Cluster.RetentionSlots {
		n.store.MarkExpired(current.Record.StartSlot - model.Slot(previous.Cluster.RetentionSlots))
	}
}
