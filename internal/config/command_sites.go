package config

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func (c *Config) validateCommandSites() error {
	for _, id := range c.Cluster.CommandSites {
		if !c.Cluster.IsMember(id) {
			return fmt.Errorf("command_sites has id=%d, expected only ids of members", id)
		}
	}
	return nil
}

// CheckCommandSite returns an error that wraps model.ErrRefused unless controller id accepts operator commands.
func (c *Config) CheckCommandSite(id model.NodeID) error {
	if c.Cluster.IsCommandSite(id) {
		return nil
	}
	return fmt.Errorf("%w: controller %d accepts no operator commands; use one of command_sites=%s, such as %s",
		model.ErrRefused, id, formatIDs(c.Cluster.CommandSites), c.Controllers[c.Cluster.CommandSites[0]].Name)
}

// CheckChangeSite is CheckCommandSite for the change from c to next. Every site may change its own public key.
// It compares the whole configurations, so it does not depend on what Diff lists.
func (c *Config) CheckChangeSite(id model.NodeID, next *Config) error {
	if err := c.CheckCommandSite(id); err != nil && !c.changesOnlyKey(id, next) {
		return err
	}
	return nil
}

// IsOwnKeyChange reports whether next differs from current only in the public key of next.Origin.
func IsOwnKeyChange(current, next *model.Configuration) bool {
	before, beforeError := Decode(current)
	after, afterError := DecodeWithBase(next, current, before)
	return beforeError == nil && afterError == nil && before.changesOnlyKey(next.Origin, after)
}

func (c *Config) changesOnlyKey(id model.NodeID, next *Config) bool {
	if !c.Cluster.IsMember(id) {
		return false
	}
	permitted := c.copyWithoutFeeders()
	permitted.Controllers = slices.Clone(c.Controllers)
	permitted.Controllers[id].PublicKey = next.getPublicKey(id)
	return c.HasSameFeeders(next) && reflect.DeepEqual(Encode(permitted.Normalize()), Encode(next.copyWithoutFeeders().Normalize()))
}
