package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestFeederErrorsNameTheKey(t *testing.T) {
	const inhibit = "faults: [{at_slot: 1, action: inhibit, target: {all: true}"
	for extraKeys, expected := range map[string]string{
		"feeders: {max_per_site: 251}":               "feeders.max_per_site=251",
		"feeders: {max_kw: 1000}":                    "feeders.min_kw=2000, expected 1 to 1000",
		"feeders: {failed_percent: 101}":             "feeders.failed_percent=101",
		"feeders: {sites: {ids: [20]}}":              "feeders.sites: target.ids=20",
		"feeders: {rotation_period_ms: 1000}":        "rotation_period_ms=1000",
		"feeders: {path: absent.csv}":                "feeders.path: open absent.csv",
		"feeders: {path: absent.csv, min_kw: 1}":     "feeders.path excludes",
		inhibit + "}]":                               "action=inhibit requires the key feeders",
		"feeders: {}\n" + inhibit + ", point: 250}]": "faults[0].point=250",
	} {
		if _, err := Parse([]byte(minimalScenario+extraKeys), "test.yaml"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error=%v, expected %q", extraKeys, err, expected)
		}
	}
	if parseScenario(t, "feeders: {}").ValidateForRealRun() == nil {
		t.Error("a real run accepts feeders, expected an error")
	}
}

func TestFeederTableIsReadRelativeToTheScenario(t *testing.T) {
	directory := t.TempDir()
	content := "site,feeder,nominal_kw,priority\ncontroller-7,Hospital,900,exempt\ncontroller-2,F1,8000,3\n"
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "table.csv"), []byte(content), 0o600))
	keys := minimalScenario + "feeders: {path: table.csv, rotation_period_ms: 60000}"
	parsed, err := Parse([]byte(keys), filepath.Join(directory, "test.yaml"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "table", parsed.GetCluster().Policy.Feeders,
		model.FeederTable{{Site: 2, Priority: 3, NominalKilowatts: 8000}, {Site: 7, NominalKilowatts: 900}})
}

func TestChangesKeepTheFeedersOfTheMembers(t *testing.T) {
	files := parseScenario(t, `feeders: {sites: {ids: [9, 3, 4]}, rotation_period_ms: 60000}
changes:
  - {at_slot: 1, add: 2, policy: {min_hold_s: 1}}
  - {at_slot: 2, shuffle_priorities: true}
  - {at_slot: 3, remove: {ids: [4]}}
  - {at_slot: 4, shuffle_priorities: true}`).ListClusterFiles()
	testutil.RequireEqual(t, "table after a policy change", files[1].Policy.Feeders, files[0].Policy.Feeders)
	testutil.RequireEqual(t, "rotation period", files[1].Policy.RotationPeriod, time.Minute)
	if slices.Equal(files[2].Policy.Feeders, files[1].Policy.Feeders) {
		t.Error("shuffle_priorities left the table unchanged")
	}
	testutil.RequireEqual(t, "table after the removal", files[3].Policy.Feeders, files[2].Policy.Feeders)
	var sites []model.NodeID
	for _, feeder := range files[4].Policy.Feeders {
		sites = append(sites, feeder.Site)
	}
	testutil.RequireEqual(t, "sites in the next table", slices.Compact(sites), []model.NodeID{3, 9})
}
