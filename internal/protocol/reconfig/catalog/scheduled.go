package catalog

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// A change of the committee is committed before it is in force. Until then it is scheduled, and replaces the pending item.

// GetScheduled returns the committed configuration that is not in force yet, or nil.
func (c *Catalog) GetScheduled() *Item {
	if c.pending != nil && c.pending.IsCommitted {
		return c.pending
	}
	return nil
}

// DeferNewest makes the newest committed item the scheduled one if it begins a term from slot on, and the catalog has its predecessor.
// AddItem brings it into force.
func (c *Catalog) DeferNewest(slot model.Slot) {
	if newest := c.GetNewestCommitted(); newest != nil && newest.BeginsTerm() && newest.StartSlot >= slot && c.FindCommitted(newest.Epoch-1) != nil {
		c.committed, c.pending = c.committed[:len(c.committed)-1], newest
	}
}

// ListTermConfigurations returns the committed configurations, the scheduled one included, or else the cluster file.
func (c *Catalog) ListTermConfigurations() (configurations []*model.Configuration) {
	for _, item := range c.committed {
		configurations = append(configurations, item.Configuration)
	}
	if scheduled := c.GetScheduled(); scheduled != nil {
		configurations = append(configurations, scheduled.Configuration)
	}
	if len(configurations) == 0 {
		return []*model.Configuration{c.file.Configuration}
	}
	return configurations
}
