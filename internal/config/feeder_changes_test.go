package config

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// newInheritanceConfig returns a cluster whose site 2 is removed. The indexes of siteNames are the sites and the points.
func newInheritanceConfig(siteNames ...[]string) *Config {
	c := &Config{Cluster: model.Cluster{Zones: make([]int, 3), Removed: []model.NodeID{2}}}
	var feeders []namedFeeder
	for site, names := range siteNames {
		for point, name := range names {
			if name != "" {
				feeders = append(feeders, namedFeeder{Feeder: model.Feeder{Site: model.NodeID(site), Point: uint8(point)}, name: name})
			}
		}
	}
	c.setFeeders(feeders)
	return c
}

// N932: changes that cannot move a removed site's feeder inhibited a member.
func TestOnlyANewFeederCanBeThatOfARemovedSite(t *testing.T) {
	previous := newInheritanceConfig([]string{"Own"}, nil, []string{"Moved"})
	for name, test := range map[string]struct {
		names    []string
		expected bool
	}{
		"unchanged":                 {[]string{"Own"}, false},
		"renamed":                   {[]string{"Own 11 kV"}, false},
		"renumbered":                {[]string{"", "Own"}, false},
		"deleted":                   {nil, false},
		"added":                     {[]string{"Own", "New"}, true},
		"added with the known name": {[]string{"Own 11 kV", "Own"}, true},
		"replaced at another point": {[]string{"", "New"}, true},
		"moved":                     {[]string{"Own", "Moved"}, true},
		"moved to the known point":  {[]string{"moved"}, true},
	} {
		next := newInheritanceConfig(test.names)
		testutil.RequireEqual(t, name, MayInheritFeeders(0, previous, next), test.expected)
		testutil.RequireEqual(t, "site without feeders", MayInheritFeeders(1, previous, next), true)
	}
}
