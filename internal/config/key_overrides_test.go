package config_test

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/sitekey"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newKeyedConfig has one controller for each byte of keys: '-' is a removed one, and '0' one without a key.
func newKeyedConfig(keys string) *config.Config {
	result := &config.Config{Controllers: make([]config.Controller, len(keys))}
	result.Cluster.Zones = make([]int, len(keys))
	for id, key := range []byte(keys) {
		if key == '-' {
			result.Cluster.Removed = append(result.Cluster.Removed, model.NodeID(id))
		} else if key != '0' {
			result.Controllers[id].PublicKey = sitekey.PublicKey{key}
		}
	}
	return result
}

func TestKeysOfALaterClusterFileOverrideOnlyTheKeysThatTheyReplaced(t *testing.T) {
	for name, test := range map[string]struct{ earlier, stored, pending, file, inForce, expected string }{
		"replaced keys":              {"abc", "abc", "abc", "ABc", "abc", "ABc"},
		"removed site":               {"abc", "abc", "abc", "ab-", "abc", "ab-"},
		"backup without keys":        {"000", "000", "000", "AB-", "000", "AB-"},
		"file without keys":          {"abc", "abc", "abc", "000", "abc", "abc"},
		"backup within a change":     {"abc", "abc", "xbc", "Abc", "xbc", "Abc"},
		"replacement after a start":  {"abc", "abc", "abc", "ABc", "xbc", "xBc"},
		"replacement before a start": {"ABc", "xBc", "xBc", "ABc", "xBc", "xBc"},
	} {
		committed := []*config.Config{newKeyedConfig(test.earlier), newKeyedConfig(test.stored)}
		overrides := newKeyedConfig(test.file).FindKeyOverrides(committed, newKeyedConfig(test.pending))
		actual := overrides.BuildKeyDirectory(newKeyedConfig(test.inForce))
		testutil.RequireEqual(t, name, actual, newKeyedConfig(test.expected).BuildKeyDirectory())
	}
}
