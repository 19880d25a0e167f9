package config

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const edgeClusterFile = `version: 5
cluster_id: test
max_faults: 1
link: {budget_per_slot: 512, rate_kbit_s: 10000}
link_classes:
  lte: {edge: true, delay_ms: 30}
committee: [0, 1, 2, 3, 4]
cells:
  - {hubs: [5, 1], edges: [7, 6]}
  - {hubs: [2, 3], edges: [8]}
controllers:
  - {id: 0, name: a, address: "10.0.0.1:12000", zone: x}
  - {id: 1, name: b, address: "10.0.0.2:12000", zone: y}
  - {id: 2, name: c, address: "10.0.0.3:12000", zone: y}
  - {id: 3, name: d, address: "10.0.0.4:12000", zone: x}
  - {id: 4, name: e, address: "10.0.0.5:12000", zone: y}
  - {id: 5, name: f, address: "10.0.0.6:12000", zone: x}
  - {id: 6, name: g, zone: x, link: lte}
  - {id: 7, name: h, address: "192.168.1.2:13000", zone: x, link: lte}
  - {id: 8, name: i, address: "192.168.1.2:13000", zone: y, link: lte}
`

const statedCells = "cells:\n  - {hubs: [5, 1], edges: [7, 6]}\n  - {hubs: [2, 3], edges: [8]}\n"

func parseEdgeFile(replacements ...string) (*Config, error) {
	return ParseEdited([]byte(strings.NewReplacer(replacements...).Replace(edgeClusterFile)))
}

func TestEdgeSitesNeedNoAddressAndListenOnAll(t *testing.T) {
	config, err := parseEdgeFile()
	testutil.RequireNoError(t, err)
	requireRoundTrip(t, config)
	for id, expected := range map[model.NodeID]string{0: "10.0.0.1:12000", 6: "0.0.0.0:12000", 7: "0.0.0.0:13000"} {
		testutil.RequireEqual(t, "listen address", config.GetListenAddress(id).String(), expected)
	}
	content, err := FormatClusterFile(config)
	testutil.RequireNoError(t, err)
	loaded, err := ParseEdited(content)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "cells", fmt.Sprint(loaded.Cluster.Cells), "[{[5 1] [6 7]} {[2 3] [8]}]")
}

func TestImpossibleEdgeFileIsRefused(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`address: "10.0.0.6:12000", `, "", "controllers[5]: address is required"},
		{"10.0.0.6", "0.0.0.0", "only a site with an edge link needs none"},
		{"edges: [8]", "edges: [8, 7]", "cells[1]: edges has id=7, which is in a cell already"},
		{"hubs: [2, 3]", "hubs: [5, 3]", "cells[1]: hubs begins with id=5"},
		{"hubs: [2, 3]", "hubs: [2, 2]", "expected distinct members"},
		{"hubs: [2, 3]", "hubs: [2, 3, 4, 0, 1]", "the number of hubs=5"},
		{"max_faults: 1", "max_faults: 2", "max_faults=2 needs 7 core sites"},
	} {
		_, err := parseEdgeFile(test.old, test.replacement)
		requireErrorText(t, err, test.expected)
	}
}

func TestChangeMovesOnlyTheEdgeSitesThatItMust(t *testing.T) {
	current, err := parseEdgeFile()
	testutil.RequireNoError(t, err)
	const lastZone, added = "zone: y, link: lte}\n", "  - {id: 9, name: j, zone: x, link: lte}\n"
	for expected, replacements := range map[string][]string{
		"":                                       {statedCells, ""},
		"j  [5, 1];":                             {statedCells, "", lastZone, lastZone + added},
		"g [5, 1] [0, 1];h [5, 1] [0, 1];":       {"name: f,", "name: f, removed: true,"},
		"i [2, 3] ;":                             {`"192.168.1.2:13000", zone: y, link: lte`, `"10.0.0.9:12000", zone: y`},
		"e  [2, 3];":                             {"name: e,", "name: e, link: lte,"},
		"i [2, 3] [4, 0];":                       {"hubs: [2, 3]", "hubs: [4]"},
		"g [5, 1] [5, 1, 4];h [5, 1] [5, 1, 4];": {"[5, 1], edges: [7, 6]", "[5, 1, 4], edges: [7]"},
	} {
		edited, err := parseEdgeFile(replacements...)
		testutil.RequireNoError(t, err)
		next, err := BuildSuccessor(current, edited)
		testutil.RequireNoError(t, err)
		var actual strings.Builder
		for _, change := range diffHubs(current, next) {
			fmt.Fprintf(&actual, "%s %s %s;", change.Site, change.Old, change.New)
		}
		testutil.RequireEqual(t, fmt.Sprint(replacements), actual.String(), expected)
		testutil.RequireEqual(
			t,
			"an edge site is an acceptor",
			slices.ContainsFunc(next.Cluster.Committee, next.Cluster.IsEdge),
			false,
		)
		testutil.RequireEqual(t, "the file matches its epoch", edited.MatchesEpoch(next), true)
	}
}

func TestInventoryUpdateKeepsEdgeSitesAndTheirHubs(t *testing.T) {
	const sites = "name,address,zone,edge\na,fd00::1,x,\nb,fd00::2,y,\nc,fd00::3,x,no\nd,fd00::4,y,\ne,fd00::5,y,\nf,,x,yes\ng,,y,x\nTotal,,,\n"
	current, _, err := LoadInventory(writeTemporaryFile(t, sites), newInventoryOptions())
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, current.Validate())
	testutil.RequireEqual(t, "address", current.Controllers[5].Address, netip.MustParseAddrPort("[::]:12000"))

	current = current.Normalize()
	withoutLinks := strings.NewReplacer(",edge", "", ",yes", "", ",no", "", ",y,x", ",y").Replace(sites)
	edited, _, err := LoadUpdatedInventory(writeTemporaryFile(t, withoutLinks), current, InventoryOptions{})
	testutil.RequireNoError(t, err)
	next, err := BuildSuccessor(current, edited)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "changes", Diff(current, next), []Change{})

	_, _, err = LoadInventory(writeTemporaryFile(t, withoutLinks), newInventoryOptions())
	requireErrorText(t, err, `line 7: address="", expected an IP address, or yes in the column edge`)
}

func FuzzCells(f *testing.F) {
	f.Add(statedCells)
	f.Add("cells: [{hubs: [], edges: [6]}, {hubs: [9, 6, 1], edges: [0, 8]}]\n")
	f.Add("cells: []\n")
	current, err := parseEdgeFile()
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, cells string) {
		edited, err := parseEdgeFile(statedCells, cells)
		if err != nil {
			return
		}
		if next, err := BuildSuccessor(current, edited); err == nil {
			requireRoundTrip(t, next)
		}
	})
}
