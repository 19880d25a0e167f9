package config

import (
	"errors"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/reconfig/catalog"
	"github.com/mistral-grid/gridpact/internal/sitekey"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// decodeStoredConfig returns runningFile with command_sites=[0, 1], as a controller reads it from its record.
func decodeStoredConfig(t *testing.T) *Config {
	content := Encode(parseRunningFile(t, "max_faults: 0", "max_faults: 0\ncommand_sites: [1, 0]"))
	stored, err := catalog.ParseRecord(catalog.NewItem(model.Configuration{Epoch: 1, ConfigurationContent: content}).Record)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "command sites of the engine", stored.Cluster.CommandSites, []model.NodeID{0, 1})
	decoded, err := Decode(stored)
	testutil.RequireNoError(t, err)
	return decoded
}

func TestSiteOutsideCommandSitesChangesOnlyItsOwnKey(t *testing.T) {
	const site, commandSite = 4, 1
	current := decodeStoredConfig(t)
	for name, test := range map[string]struct {
		edit        func(*Config)
		isPermitted bool
	}{
		"only its key":           {func(*Config) {}, true},
		"another key":            {func(c *Config) { c.Controllers[3].PublicKey = sitekey.PublicKey{8} }, false},
		"order of the committee": {func(c *Config) { c.Cluster.Committee = []model.NodeID{3, 1, 0} }, false},
		"load of a removed site": {func(c *Config) { c.Cluster.Policy.SheddableKilowatts[2] = 9 }, false},
	} {
		file, err := FormatClusterFile(current)
		testutil.RequireNoError(t, err)
		edited, err := ParseEdited(file)
		testutil.RequireNoError(t, err)
		edited.Controllers[site].PublicKey = sitekey.PublicKey{9}
		next, err := BuildSuccessor(current, edited)
		testutil.RequireNoError(t, err)
		test.edit(next)
		testutil.RequireEqual(t, name+": is refused", errors.Is(current.CheckChangeSite(site, next), model.ErrRefused), !test.isPermitted)
		testutil.RequireNoError(t, current.CheckChangeSite(commandSite, next))
	}
}

func TestRemovedEntryNeedsAnIDThatTheClusterHasUsed(t *testing.T) {
	entry := "sheddable_kw: 50}\n  - {id: 99, name: Typo, address: \"10.0.0.9:7000\", zone: West, removed: true}"
	requirePrefix(t, describeSuccessor(t, parseRunningFile(t, "sheddable_kw: 50}", entry)), "a removed entry has id=99")
}
