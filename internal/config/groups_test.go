package config

import (
	"fmt"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const groupFile = `version: 5
cluster_id: grid
max_faults: 0
committee: [0, 1, 2]
groups:
  North: {id: 7}
  North/Pocket: {id: 2, raise_sites: [3, 0], max_kw: 8}
  "1": {id: 1}
controllers:
  - {id: 0, name: Aston, address: "10.0.0.1:7000", zone: North, sheddable_kw: 10, groups: [North/Pocket, "1"]}
  - {id: 1, name: Bexley, address: "10.0.0.2:7000", zone: North, sheddable_kw: 20, groups: [North]}
  - {id: 2, name: Corby, address: "10.0.0.3:7000", zone: South, sheddable_kw: 30}
  - {id: 3, name: Derby, address: "10.0.0.4:7000", zone: South, sheddable_kw: 40, groups: ["1"]}
`

func parseGroupFile(replacements ...string) (*Config, error) {
	return ParseEdited([]byte(strings.NewReplacer(replacements...).Replace(groupFile)))
}

// formatGroupInventory returns the sites of groupFile, one for each of cells.
func formatGroupInventory(cells ...string) string {
	text := "name,address,zone,sheddable_kw,Load groups\n"
	for id, cell := range cells {
		text += fmt.Sprintf("%s,10.0.0.%d:7000,North,10,\"%s\"\n", []string{"Aston", "Bexley", "Corby", "Derby"}[id], id+1, cell)
	}
	return text
}

func requireGroupRoundTrip(t testing.TB, config *Config) {
	t.Helper()
	content, err := FormatClusterFile(config)
	testutil.RequireNoError(t, err)
	reparsed, err := ParseEdited(content)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "reparsed groups", reparsed.Cluster.Policy.Groups, config.Cluster.Policy.Groups)
}

func TestSiteOfANestedGroupBelongsToItsParent(t *testing.T) {
	config, err := parseGroupFile()
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "groups", config.Cluster.Policy.Groups, []model.Group{
		{ID: 1, Name: "1", Sites: []model.NodeID{0, 3}},
		{ID: 2, Name: "North/Pocket", Sites: []model.NodeID{0}, RaiseSites: []model.NodeID{0, 3}, MaxRaiseKilowatts: 8},
		{ID: 7, Name: "North", Sites: []model.NodeID{0, 1}},
	})
	requireGroupRoundTrip(t, config)
	requireRoundTrip(t, config)
}

func TestInvalidGroupsAreRefused(t *testing.T) {
	for expected, replacements := range map[string][]string{
		`controllers[1].groups has "Nort"`:             {"groups: [North]", "groups: [Nort]"},
		`expected a group with the name "North"`:       {"  North: {id: 7}\n", "", "groups: [North]", "groups: []"},
		"id=2, expected more than 2":                   {"id: 7", "id: 2"},
		"id=251, expected 1 to 250":                    {"id: 7", "id: 251"},
		"raise_sites has id=9":                         {"[3, 0]", "[9]"},
		"max_kw=0":                                     {"max_kw: 8", "max_kw: 0"},
		"only in case":                                 {`"1": {id: 1}`, `"1": {id: 1}` + "\n  NORTH: {id: 9}"},
		"stands for the whole cluster":                 {`"1"`, "Grid"},
		"groups needs sheddable_kw":                    {"sheddable_kw", "proposal_cap_kw"},
		"sum of sheddable_kw=300000010, expected 0 to": {"sheddable_kw: 40", "sheddable_kw: 300000000"},
	} {
		_, err := parseGroupFile(replacements...)
		requireErrorText(t, err, expected)
	}
}

func TestGroupKeepsItsIDInAChange(t *testing.T) {
	current, _ := parseGroupFile()
	renumbered, _ := parseGroupFile("id: 7", "id: 8")
	_, err := BuildSuccessor(current, renumbered)
	requireErrorText(t, err, "groups.North: id=8, expected 7")
	moved, _ := parseGroupFile("groups: [North]", `groups: ["1"]`, "max_kw: 8", "max_kw: 9")
	next, err := BuildSuccessor(current, moved)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "changes", Diff(current, next), []Change{
		{Key: "groups.North/Pocket.max_kw", Old: "8", New: "9"}, {Key: "controllers[1].groups", Site: "Bexley", Old: "[North]", New: "[1]"},
	})
	testutil.RequireEqual(t, "the edited file matches the epoch in force", moved.MatchesEpoch(current), false)
}

func TestInventoryDeclaresGroupsByTheirFirstSpelling(t *testing.T) {
	path := writeTemporaryFile(t, formatGroupInventory("North / Pocket; Block  A;", "north/POCKET/Mill", "", "block a;NORTH"))
	config, _, err := LoadInventory(path, newInventoryOptions())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "groups", config.Cluster.Policy.Groups, []model.Group{
		{ID: 1, Name: "North", Sites: []model.NodeID{0, 1, 3}}, {ID: 2, Name: "North/Pocket", Sites: []model.NodeID{0, 1}},
		{ID: 3, Name: "Block A", Sites: []model.NodeID{0, 3}}, {ID: 4, Name: "North/Pocket/Mill", Sites: []model.NodeID{1}},
	})
	var names []string
	for id := range model.MaxGroupID + 1 {
		names = append(names, fmt.Sprint(id))
	}
	for cell, expected := range map[string]string{
		"A,B": `separates groups by ";"`, "North//Pocket": "none is empty", strings.Join(names, ";"): "one too many",
	} {
		_, _, err := LoadInventory(writeTemporaryFile(t, formatGroupInventory("", cell, "")), newInventoryOptions())
		requireErrorText(t, err, expected)
		requireErrorText(t, err, "line 3")
	}
}

func TestUpdatedInventoryKeepsTheIDsAndRelaysOfGroups(t *testing.T) {
	current, _ := parseGroupFile()
	update := func(cells ...string) []model.Group {
		edited, _, err := LoadUpdatedInventory(writeTemporaryFile(t, formatGroupInventory(cells...)), current, newInventoryOptions())
		testutil.RequireNoError(t, err)
		next, err := BuildSuccessor(current, edited)
		testutil.RequireNoError(t, err)
		return next.Cluster.Policy.Groups
	}
	testutil.RequireEqual(t, "groups after an inventory without any", update("", "", "", ""), current.Cluster.Policy.Groups)
	testutil.RequireEqual(t, "groups without Derby", update("South", "", "north/pocket"), []model.Group{
		{ID: 2, Name: "North/Pocket", Sites: []model.NodeID{2}, RaiseSites: []model.NodeID{0}, MaxRaiseKilowatts: 8},
		{ID: 3, Name: "South", Sites: []model.NodeID{0}}, {ID: 7, Name: "North", Sites: []model.NodeID{2}},
	})
}

func FuzzGroupCell(f *testing.F) {
	f.Add("North / Pocket; A;;no: [x]", "north/ſ/#1;null;~")
	f.Fuzz(func(t *testing.T, first, second string) {
		path := writeTemporaryFile(t, formatGroupInventory(first, second, "A"))
		if config, _, err := LoadInventory(path, newInventoryOptions()); err == nil && config.Validate() == nil {
			requireGroupRoundTrip(t, config.Normalize())
		}
	})
}
