package config

import (
	"fmt"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (c *Config) validateCommandSites() error {
	for _, id := range c.CommandSites {
		if !c.Cluster.IsMember(id) {
			return fmt.Errorf("command_sites has id=%d, expected only ids of members", id)
		}
	}
	return nil
}

// CheckCommandSite returns an error that wraps model.ErrRefused unless controller id accepts operator commands.
func (c *Config) CheckCommandSite(id model.NodeID) error {
	if len(c.CommandSites) == 0 || slices.Contains(c.CommandSites, id) {
		return nil
	}
	return fmt.Errorf("%w: controller %d accepts no operator commands; use one of command_sites=%s, such as %s",
		model.ErrRefused, id, formatIDs(c.CommandSites), c.Controllers[c.CommandSites[0]].Name)
}

// CheckChangeSite is CheckCommandSite for changes of c. Every site may change its own public key.
func (c *Config) CheckChangeSite(id model.NodeID, changes []Change) error {
	ownKey := fmt.Sprintf("controllers[%d].public_key", id)
	if !slices.ContainsFunc(changes, func(change Change) bool { return change.Key != ownKey }) {
		return nil
	}
	return c.CheckCommandSite(id)
}
