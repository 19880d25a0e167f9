package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/config"
)

func TestOutdatedFileIsRefusedOnlyIfItUndoesAChange(t *testing.T) {
	epochs := []client.Epoch{
		{Number: 2, Source: "first", Changes: []config.Change{{Key: "depth", Old: "2", New: "3"}, {Key: "controllers[4]", Site: "Epsom", Old: "{id: 4, zone: North}"}}},
		{Number: 3, Source: "second", Changes: []config.Change{
			{Key: "depth", Old: "3", New: "4"}, {Key: "controllers[6]", Site: "Gosport", New: "{id: 6}"}, {Key: "committee", Old: "1"}, {Key: "committee", New: "5"},
		}},
		{Number: 4, Source: "third", Changes: []config.Change{{Key: "controllers[2].name", Site: "Riverside", Old: "St. John", New: "Riverside"}}},
		{Number: 5, Source: "fourth", Changes: []config.Change{{Key: "controllers[0].sheddable_kw", New: "10"}, {Key: "controllers[1].sheddable_kw", Old: "0", New: "10"}}},
	}
	for _, test := range []struct {
		source    string
		change    config.Change
		isRefused bool
	}{
		{"", config.Change{Key: "depth", Old: "4", New: "2"}, true},
		{"", config.Change{Key: "depth", Old: "4", New: "5"}, false},
		{"first", config.Change{Key: "depth", Old: "4", New: "3"}, true},
		{"second", config.Change{Key: "depth", Old: "4", New: "3"}, false},
		{"", config.Change{Key: "controllers[6]", Site: "Gosport", Old: "{id: 6}"}, true},
		{"", config.Change{Key: "controllers[3]", Site: "Derby", Old: "{id: 3}"}, false},
		{"", config.Change{Key: "controllers[7]", Site: "EPSOM", New: "{id: 7}"}, true},
		{"", config.Change{Key: "controllers[7]", Site: "Hove", New: "{id: 7}"}, false},
		{"", config.Change{Key: "controllers[2]", Site: "Riverside", Old: "{id: 2}"}, true},
		{"", config.Change{Key: "controllers[7]", Site: "St John", New: "{id: 7}"}, true},
		// The removed site has returned under ID 7.
		{"", config.Change{Key: "controllers[7].zone", Site: "Epsom", Old: "South", New: "North"}, true},
		{"", config.Change{Key: "controllers[7].zone", Site: "Epsom", Old: "South", New: "Nor"}, false},
		{"", config.Change{Key: "controllers[0].sheddable_kw", Old: "10", New: "0"}, true},
		{"", config.Change{Key: "controllers[1].sheddable_kw", Old: "10"}, true},
		// Two files have each appended a site under ID 6.
		{"", config.Change{Key: "controllers[6].name", Site: "Hove", Old: "Gosport", New: "Hove"}, true},
		{"", config.Change{Key: "controllers[6].zone", Site: "Gosport", Old: "North", New: "South"}, false},
		{"", config.Change{Key: "committee", New: "1"}, true},
		{"", config.Change{Key: "committee", Old: "5"}, true},
		{"", config.Change{Key: "committee", Old: "2"}, false},
	} {
		if problem := describeUndoneChanges(1, epochs, test.source, []config.Change{test.change}); (problem != "") != test.isRefused {
			t.Errorf("source=%q change=%v: problem=%q, expected a refusal: %v", test.source, test.change, problem, test.isRefused)
		}
	}
	if problem := describeUndoneChanges(1, []client.Epoch{{Number: 5}}, "first", nil); !strings.Contains(problem, "lacks epoch 4") {
		t.Errorf("problem=%q, expected one that names the missing epoch", problem)
	}
}

// N881
func TestTableOfTheSamePathEndsNoExemptionOfAMissingEpoch(t *testing.T) {
	epochs := []client.Epoch{{Number: 3, Source: "table"}}
	change := config.Change{Key: `controllers[0].feeders."Hospital"`, Old: "{point: 1, nominal_kw: 1200, priority: exempt}", New: "{point: 1, nominal_kw: 1200, priority: 1}"}
	if problem := describeUndoneChanges(1, epochs, "table", []config.Change{change}); !strings.Contains(problem, "lacks epoch 2") {
		t.Errorf("problem=%q, expected one that names the missing epoch", problem)
	}
	change.Old, change.New = change.New, change.Old
	if problem := describeUndoneChanges(1, epochs, "table", []config.Change{change}); problem != "" {
		t.Errorf("problem=%q, expected none for a new exemption", problem)
	}
}

func TestOutdatedFileIsRefusedIfItUndoesPartOfAValue(t *testing.T) {
	const feederKey = `controllers[1].feeders."Hospital"`
	formatFeeder := func(kilowatts int, priority string) string {
		return fmt.Sprintf("{point: 0, nominal_kw: %d, priority: %s}", kilowatts, priority)
	}
	shed, exempt := formatFeeder(5000, "1"), formatFeeder(5000, "exempt")
	for _, test := range []struct {
		key, replaced, current, requested string
		isRefused                         bool
	}{
		{feederKey, shed, exempt, formatFeeder(5500, "1"), true},
		{feederKey, shed, exempt, formatFeeder(5000, "2"), true},
		{feederKey, shed, exempt, "", true},
		{feederKey, shed, exempt, formatFeeder(5500, "exempt"), false},
		{feederKey, shed, formatFeeder(6000, "1"), formatFeeder(5000, "2"), true},
		{feederKey, shed, formatFeeder(6000, "1"), formatFeeder(7000, "2"), false},
		{feederKey, shed, formatFeeder(6000, "1"), "", false},
		{feederKey, shed, "", formatFeeder(5500, "2"), true},
		{feederKey, "", shed, "", true},
		{feederKey, "", shed, exempt, false},
		{"command_sites", "[0 1 2]", "[0 1]", "[0 1 2 3]", true},
		{"command_sites", "[0 1 2]", "[0 1]", "[0 1 3]", false},
		{"command_sites", "[0]", "[0 1]", "[0 3]", true},
	} {
		earlier := config.Change{Key: test.key, Old: test.replaced, New: test.current}
		later := config.Change{Key: test.key, Old: test.current, New: test.requested}
		if isReversal(earlier, later) != test.isRefused {
			t.Errorf("earlier=%v later=%v, expected a refusal: %v", earlier, later, test.isRefused)
		}
	}
}

func TestLongSourcesStayDistinct(t *testing.T) {
	directory := "/" + strings.Repeat("ü", client.MaxSourceBytes)
	if first, second := describeSource(directory+"/a"), describeSource(directory+"/b"); first == second || len(first) > client.MaxSourceBytes {
		t.Errorf("sources=%q and %q, expected distinct ones of at most %d bytes", first, second, client.MaxSourceBytes)
	}
}

// N889: a comparison of each pair of changes takes minutes for this table.
func TestCheckOfALargeTableFindsItsOneReversalInLinearTime(t *testing.T) {
	const rowCount, limit = 100_000, 30 * time.Second
	formatRow := func(kilowatts int) string { return fmt.Sprintf("{point: 1, nominal_kw: %d, priority: 1}", kilowatts) }
	var earlier, later []config.Change
	for row := range rowCount {
		key := fmt.Sprintf(`controllers[0].feeders."%06d"`, row)
		earlier = append(earlier, config.Change{Key: key, Site: "Epsom", Old: formatRow(1), New: formatRow(2)})
		later = append(later, config.Change{Key: key, Site: "Epsom", Old: formatRow(2), New: formatRow(3)})
	}
	later[rowCount-1].New = formatRow(1)
	start := time.Now()
	problem := describeUndoneChanges(1, []client.Epoch{{Number: 2, Changes: earlier}}, "table", later)
	if elapsed := time.Since(start); elapsed > limit || strings.Count(problem, "feeders.") != 1 || !strings.Contains(problem, later[rowCount-1].Key) {
		t.Errorf("problem=%.300q after %v, expected only the last row within %v", problem, elapsed, limit)
	}
}
