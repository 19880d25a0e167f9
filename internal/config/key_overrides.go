package config

import (
	"fmt"
	"maps"
	"slices"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/sitekey"
)

// KeyOverrides holds, by controller, the stored public keys that a cluster file of a later epoch has replaced or
// revoked. After a restore of all data directories, no peer can supply that epoch. It is immutable.
type KeyOverrides map[model.NodeID]keyOverride

type keyOverride struct {
	storedKeys []sitekey.PublicKey
	// fileKey is zero if the cluster file has removed the controller.
	fileKey sitekey.PublicKey
}

// FindKeyOverrides compares the cluster file c with the stored configurations, all of which have lower epochs:
// the committed ones in ascending order, of which there is at least one, and the pending one or nil.
func (c *Config) FindKeyOverrides(committed []*Config, pending *Config) KeyOverrides {
	overrides, current := KeyOverrides{}, committed[len(committed)-1]
	for _, id := range current.Cluster.ListMembers() {
		override := keyOverride{storedKeys: []sitekey.PublicKey{current.getPublicKey(id)}}
		if !slices.Contains(c.Cluster.Removed, id) {
			// Epoch numbers are reused after a restore, so a key that was once in force can precede the current one.
			override.fileKey = c.getPublicKey(id)
			hasFileKey := func(epoch *Config) bool { return epoch.getPublicKey(id) == override.fileKey }
			if override.fileKey.IsZero() || slices.ContainsFunc(committed, hasFileKey) {
				continue
			}
		}
		if pending != nil && pending.getPublicKey(id) != override.fileKey {
			override.storedKeys = append(override.storedKeys, pending.getPublicKey(id))
		}
		overrides[id] = override
	}
	return overrides
}

func (c *Config) getPublicKey(id model.NodeID) sitekey.PublicKey {
	if int(id) >= len(c.Controllers) {
		return sitekey.PublicKey{}
	}
	return c.Controllers[id].PublicKey
}

// SelectApplicable returns the overrides of the members of epoch that still have an overridden key.
func (o KeyOverrides) SelectApplicable(epoch *Config) KeyOverrides {
	applicable := maps.Clone(o)
	maps.DeleteFunc(applicable, func(id model.NodeID, override keyOverride) bool {
		return !epoch.Cluster.IsMember(id) || !slices.Contains(override.storedKeys, epoch.getPublicKey(id))
	})
	return applicable
}

// GetKey returns the public key of member id in epoch, or the one that overrides it.
func (o KeyOverrides) GetKey(epoch *Config, id model.NodeID) sitekey.PublicKey {
	if override, isApplicable := o.SelectApplicable(epoch)[id]; isApplicable {
		return override.fileKey
	}
	return epoch.getPublicKey(id)
}

// BuildKeyDirectory is epoch.BuildKeyDirectory without any overridden key.
func (o KeyOverrides) BuildKeyDirectory(epoch *Config) sitekey.Directory {
	directory, applicable := epoch.BuildKeyDirectory(), o.SelectApplicable(epoch)
	if len(o) == 0 {
		return directory
	}
	for id, override := range o {
		// An epoch keeps the keys of its removed controllers, which the engine ignores only once it is in force.
		_, isApplicable := applicable[id]
		if isApplicable || slices.Contains(epoch.Cluster.Removed, id) {
			directory.Keys[id] = override.fileKey
		}
	}
	directory.IsComplete = !slices.ContainsFunc(epoch.ListMembersWithoutKey(), func(id model.NodeID) bool {
		_, isOverridden := applicable[id]
		return !isOverridden
	})
	return directory
}

// ReplaceKeys puts the cluster file's keys into the successor next. It refuses a third key, which a
// later start could not order against that of the cluster file.
func (o KeyOverrides) ReplaceKeys(next *Config) error {
	next.Controllers = slices.Clone(next.Controllers)
	for _, id := range slices.Sorted(maps.Keys(o)) {
		override, key := o[id], next.getPublicKey(id)
		if override.fileKey.IsZero() || !next.Cluster.IsMember(id) {
			continue
		}
		if key != override.fileKey && !slices.Contains(override.storedKeys, key) {
			return fmt.Errorf("controller %d has public_key=%s, expected %s from this site's cluster file: "+
				"apply the unedited output of `gridpact config show` first", id, key, override.fileKey)
		}
		next.Controllers[id].PublicKey = override.fileKey
	}
	return nil
}
