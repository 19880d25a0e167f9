package config

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/csvtable"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const identifiedHeader = "site,feeder,nominal_kw,priority,point,id\n"

// applyFeederText resolves the IDs twice, as the command and then the controller do.
func applyFeederText(t *testing.T, current *Config, content string) *Config {
	edited, err := loadFeederText(t, current, content)
	testutil.RequireNoError(t, err)
	next, err := BuildSuccessor(current, edited)
	testutil.RequireNoError(t, err)
	requireFeederRoundTrip(t, next)
	file, err := FormatSuccessor(next)
	testutil.RequireNoError(t, err)
	received, err := ParseEdited(file)
	testutil.RequireNoError(t, err)
	received, err = BuildSuccessor(current, received)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "table at the controller", received.listFeeders(), next.listFeeders())
	return next
}

func getLabelsByName(config *Config) map[string]string {
	labels := map[string]string{}
	for index, name := range config.FeederNames {
		labels[name] = config.GetFeederLabel(index)
	}
	return labels
}

func TestFeederKeepsItsID(t *testing.T) {
	for name, test := range map[string]struct {
		rows     string
		expected map[string]string
	}{
		"swapped points": {
			"controller-1,Mill Road,1,1,1\ncontroller-1,Hospital,1,1,0\n",
			map[string]string{"Mill Road": "s1p0", "Hospital": "s1p1"},
		},
		"renamed": {"controller-1,Mill Lane,1,1,0\n", map[string]string{"Mill Lane": "s1p0"}},
		"both renamed, so they can be swapped": {
			"controller-1,Mill Lane,1,1,1\ncontroller-1,Clinic,1,1,0\n",
			map[string]string{"Mill Lane": "s1p1-2", "Clinic": "s1p0-2"},
		},
		"moved, and its point reused": {
			"controller-2,Mill Road,1,1,,S1P0\ncontroller-1,Airport,1,1,0\n",
			map[string]string{"Mill Road": "s1p0", "Airport": "s1p0-2"},
		},
		"moved without its id, and its point reused": {
			"controller-2,Mill Road,1,1,0\ncontroller-1,Airport,1,1,0\n",
			map[string]string{"Mill Road": "s2p0", "Airport": "s1p0-2"},
		},
		"new point, and the old one reused": {
			"controller-1,Mill Road,1,1,7\ncontroller-1,Airport,1,1,0\n",
			map[string]string{"Mill Road": "s1p0", "Airport": "s1p0-2"},
		},
		"stated ids win over names": {
			"controller-1,Mill Road,1,1,1,s1p1\ncontroller-1,Hospital,1,1,0,s1p0\n",
			map[string]string{"Mill Road": "s1p1", "Hospital": "s1p0"},
		},
		"own id": {"controller-1,Mill Road,1,1,,F-17\n", map[string]string{"Mill Road": "F-17"}},
	} {
		next := applyFeederText(t, newFeederConfig(t), identifiedHeader+test.rows)
		testutil.RequireEqual(t, name, getLabelsByName(next), test.expected)
	}
}

func TestTableWithoutIDsKeepsThoseInForce(t *testing.T) {
	current := applyFeederText(t, newFeederConfig(t), identifiedHeader+"controller-1,Mill Road,1,1,,F17\n")
	next := applyFeederText(t, current, feederHeader+"controller-1,Mill Road,1,1\n")
	testutil.RequireEqual(t, "changes", len(Diff(current, next)), 0)
	edited, err := loadFeederText(t, current, feederHeader+"controller-1,Mill Road,1,1\n")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the file matches its epoch", edited.MatchesEpoch(next), true)
}

func TestRepeatedFeederIDIsRefused(t *testing.T) {
	const table = identifiedHeader + "controller-1,A,1,1,,F17\ncontroller-2,B,1,1,,f17\n"
	_, err := loadFeederText(t, newLoopbackConfig(t, 7), table)
	requireErrorText(t, err, `line 3: id="f17", duplicates line 2`)
	format := csvtable.Format{IgnoredColumns: []string{"ID"}}
	config, _, err := LoadFeeders(writeTemporaryFile(t, table), newLoopbackConfig(t, 7), format)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "ids", getLabelsByName(config), map[string]string{"A": "s1p0", "B": "s2p0"})
}

// Controllers compare the hash of their cluster file with that of the stored first epoch.
func TestDefaultFeederIDsAreNotStored(t *testing.T) {
	record := string(encodeRecord(newFeederConfig(t)))
	if strings.Contains(record, "ids:") || strings.Contains(record, "FeederLabels") {
		t.Errorf("record=%q, expected no feeder IDs", record)
	}
}

func TestDefaultLabelGivesItsID(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		site, point := random.IntN(model.MaxControllers), random.IntN(model.MaxFeedersPerSite)
		id := model.GetDefaultFeederID(model.NodeID(site), uint8(point))
		testutil.RequireEqual(t, "id", model.ComputeFeederID(id.FormatDefaultLabel()), id)
	}
}

func TestRenamedFeederWithItsIDKeepsItsPoint(t *testing.T) {
	next := applyFeederText(t, newFeederConfig(t), identifiedHeader+"controller-1,Clinic,1,1,,s1p1\ncontroller-1,Mill Road,1,1\n")
	testutil.RequireEqual(t, "names by point", next.FeederNames, []string{"Mill Road", "Clinic"})
	testutil.RequireEqual(t, "point of Clinic", next.Cluster.Policy.Feeders[1].Point, 1)
}
