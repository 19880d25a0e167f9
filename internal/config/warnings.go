package config

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/membership"
)

// foldLabel maps names that differ only in case, accents, spaces, hyphens or similar marks to one key.
// A mark between two digits is kept, because zone 1.1 is not zone 11.
func foldLabel(label string) string {
	var folded []rune
	followsSeparator := false
	for _, character := range cases.Fold().String(norm.NFKD.String(label)) {
		switch {
		case character >= '\u0300' && character <= '\u036f' || unicode.Is(unicode.Cf, character):
		case unicode.IsSpace(character) || unicode.Is(unicode.Pd, character) || strings.ContainsRune("_.'’", character):
			followsSeparator = true
		default:
			if followsSeparator && len(folded) > 0 && unicode.IsDigit(folded[len(folded)-1]) && unicode.IsDigit(character) {
				folded = append(folded, ' ')
			}
			folded, followsSeparator = append(folded, character), false
		}
	}
	return string(folded)
}

// ListZoneWarnings describes zones of a valid configuration that are probably not what the operator intends.
func (c *Config) ListZoneWarnings() (warnings []string) {
	names, indexes := indexZones(c.Controllers)
	sizes, namesByKey := make([]int, len(names)), map[string]string{}
	for _, id := range c.Cluster.ListMembers() {
		sizes[indexes[id]]++
	}
	oversizedCount := 0
	for index, name := range names {
		if sizes[index] == 0 {
			continue
		}
		if earlier, found := namesByKey[foldLabel(name)]; found {
			warnings = append(warnings, fmt.Sprintf("zones %q and %q count as two, although their names are nearly equal", earlier, name))
		}
		if namesByKey[foldLabel(name)] = name; sizes[index] > c.Cluster.MaxFaults {
			oversizedCount++
		}
	}
	if largest := slices.Max(sizes); oversizedCount > 0 {
		warnings = append(warnings, fmt.Sprintf("%d of %d zones have more than max_faults=%d controllers, and %q has %d: the loss of such a zone is beyond the guarantees",
			oversizedCount, len(names), c.Cluster.MaxFaults, names[slices.Index(sizes, largest)], largest))
	}
	if zones := membership.ListStoppingZones(&c.Cluster); len(zones) == 1 {
		warnings = append(warnings, fmt.Sprintf("zone %q has a majority of the acceptors, "+
			"so its loss stops all decisions: place the committee in at least three zones",
			c.Controllers[slices.Index(c.Cluster.Zones, zones[0])].Zone))
	}
	return warnings
}

// ListAddressWarnings describes addresses of a valid configuration on which a controller starts only with extra flags or privileges.
func (c *Config) ListAddressWarnings() (warnings []string) {
	const firstUnprivilegedPort = 1024
	if id := slices.IndexFunc(c.Controllers, func(controller Controller) bool { return controller.Address.Port() < firstUnprivilegedPort }); id >= 0 {
		warnings = append(warnings, fmt.Sprintf("controller %d has address=%s: a port below %d needs CAP_NET_BIND_SERVICE", id, c.Controllers[id].Address, firstUnprivilegedPort))
	}
	idsByPort := map[uint16]model.NodeID{}
	for _, id := range c.Cluster.ListMembers() {
		controller := c.Controllers[id]
		if earlier, found := idsByPort[controller.Address.Port()]; found && controller.Address.Addr().IsLoopback() {
			return append(warnings, fmt.Sprintf("controllers %d and %d share a host and port %d: each needs its own --api-listen", earlier, id, controller.Address.Port()))
		}
		idsByPort[controller.Address.Port()] = id
	}
	return warnings
}
