package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/sitekey"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

const runningFile = `version: 3
cluster_id: grid
max_faults: 0
max_setpoint_kw: 500
link_classes: {LTE: {delay_ms: 30}}
committee: [0, 1, 3]
controllers:
  - {id: 0, name: St. John, address: "10.0.0.1:7000", zone: North, sheddable_kw: 10, proposal_cap_kw: 5}
  - {id: 1, name: Bexley, address: "10.0.0.2:7001", zone: North, sheddable_kw: 20}
  - {id: 2, name: Corby, address: "10.0.0.3:7000", zone: South, removed: true}
  - {id: 3, name: Derby, address: "10.0.0.4:7000", zone: South, sheddable_kw: 30}
  - {id: 4, name: Epsom, address: "10.0.0.5:7000", zone: South, sheddable_kw: 40, link: LTE}
  - {id: 5, name: Fulham, address: "10.0.0.6:7000", zone: West, sheddable_kw: 50}
`

func parseRunningFile(t *testing.T, replacements ...string) *Config {
	t.Helper()
	config, err := ParseEdited([]byte(strings.NewReplacer(replacements...).Replace(runningFile)))
	testutil.RequireNoError(t, err)
	return config
}

// describeSuccessor returns the changes that edited makes to runningFile, or the error.
func describeSuccessor(t *testing.T, edited *Config) string {
	t.Helper()
	current := parseRunningFile(t)
	next, err := BuildSuccessor(current, edited)
	if err != nil {
		return err.Error()
	}
	content, err := FormatClusterFile(next)
	testutil.RequireNoError(t, err)
	reparsed, err := ParseEdited(content)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "reparsed successor", Encode(reparsed), Encode(next))
	testutil.RequireEqual(t, "the file matches its epoch", edited.MatchesEpoch(next), true)
	testutil.RequireEqual(t, "configuration in force", current, parseRunningFile(t))
	return fmt.Sprint(Diff(current, next))
}

func requirePrefix(t *testing.T, actual, expected string) {
	t.Helper()
	if !strings.HasPrefix(actual, expected) {
		t.Errorf("result=%s, expected the prefix %s", actual, expected)
	}
}

func TestSuccessorOfAnEditedFile(t *testing.T) {
	for expected, replacements := range map[string][]string{
		"[]": {"  - {id: 2", "#", "[0, 1, 3]", "[3, 1, 0]"},
		"[controllers[5] (Fulham): removed {id: 5, name: Fulham, address: 10.0.0.6:7000, zone: West, sheddable_kw: 50}]": {"  - {id: 5", "#"},
		"[controllers[1] (Bexley): removed {id: 1, name: Bexley, address: 10.0.0.2:7001, zone: North, sheddable_kw: 20} " +
			"committee (Bexley): removed 1 committee (Fulham): added 5]": {"sheddable_kw: 20", "sheddable_kw: 20, removed: true"},
		"[max_faults: 0 -> 1 max_excluded: 0 -> 2 committee (Epsom): added 4 committee (Fulham): added 5]": {"max_faults: 0", "max_faults: 1"},
		"committee has 2 acceptors, expected 3":                             {"[0, 1, 3]", "[0, 5]"},
		`cluster_id="other", expected "grid"`:                               {"grid", "other"},
		`controller "Corby" has id=2, which was removed`:                    {", removed: true", ""},
		`controller "Fulham" has id=4, expected 5`:                          {"  - {id: 4", "#", "id: 5", "id: 4"},
		`new controller "Gosport" has id=8, expected the next unused id, 6`: {"id: 5, name: Fulham", "id: 8, name: Gosport"},
	} {
		requirePrefix(t, describeSuccessor(t, parseRunningFile(t, replacements...)), expected)
	}
}

func TestUpdatedInventoryKeepsIDsAndUnstatedValues(t *testing.T) {
	const header, others = "name,address,zone,sheddable_kw,link\n", "Epsom,10.0.0.5,SOUTH,,\nDerby,10.0.0.4,South,,\nBexley,10.0.0.2,North,,\n"
	const first, last = "St. John,10.0.0.1,North,,\n", "Fulham,10.0.0.6,West,,\n"
	for _, test := range []struct{ rows, expected string }{
		{last + others + first, "[]"},
		{last + strings.Replace(others, "SOUTH,,", "South,,lte", 1) + first, "[]"},
		{"St John,10.0.0.1,North,11,\n" + others + last, "[controllers[0].name (St John): St. John -> St John controllers[0].sheddable_kw (St John): 10 -> 11]"},
		{"Corby,10.0.0.3,South,7,\n" + first + others, "[controllers[5] (Fulham): removed {id: 5, name: Fulham, address: 10.0.0.6:7000, zone: West, sheddable_kw: 50} " +
			"controllers[6] (Corby): added {id: 6, name: Corby, address: 10.0.0.3:7000, zone: South, sheddable_kw: 7}]"},
		{first + others + "Fullham,10.0.0.6,West,,\n", `line 6: the new name "Fullham" has the address of "Fulham"`},
		{first + strings.Replace(others, "Bexley", "Riverside", 1) + last, `line 5: the new name "Riverside" has the address of "Bexley"`},
		{first + others + "Fullham,10.0.0.6:7005,West,,\n", `line 6: the new name "Fullham" has the address of "Fulham"`},
		{first + last + "Gosport,10.0.0.7,West,,\n", "it lacks 3 of the 5 sites in force"},
		{first + others + "BEXLEY,10.0.0.9,West,,\n", `line 6: name="BEXLEY" duplicates line 5`},
	} {
		path := filepath.Join(t.TempDir(), "sites.csv")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(header+test.rows), 0o600))
		if edited, _, err := LoadUpdatedInventory(path, parseRunningFile(t), InventoryOptions{}); err != nil {
			requirePrefix(t, err.Error(), path+": "+test.expected)
		} else {
			requirePrefix(t, describeSuccessor(t, edited), test.expected)
		}
	}
}

func TestOnlyTheSitesOfInitCanStartACluster(t *testing.T) {
	file := newLoopbackConfig(t, 9)
	testutil.RequireEqual(t, "joins with a file of version 2", file.IsJoining(8), false)
	file.InitialControllerCount = 8
	testutil.RequireEqual(t, "joins", []bool{file.IsJoining(7), file.IsJoining(8)}, []bool{false, true})
	file.Epoch = 1
	testutil.RequireEqual(t, "joins with a printed file", file.IsJoining(7), true)
	testutil.RequireEqual(t, "joins after a removal", parseRunningFile(t).IsJoining(0), true)
}

func TestMemberClusterOmitsRemovedControllers(t *testing.T) {
	cluster := parseRunningFile(t).BuildMemberCluster()
	testutil.RequireNoError(t, cluster.Validate())
	testutil.RequireEqual(t, "committee", cluster.Committee, []model.NodeID{0, 1, 2})
	testutil.RequireEqual(t, "loads", cluster.Policy.SheddableKilowatts, []uint32{10, 20, 30, 40, 50})
}

// A successor that cannot be decoded would stop every controller, and one whose file cannot be read would prevent all further changes.
func FuzzSuccessor(f *testing.F) {
	for _, entry := range []string{"", `{id: 6, name: Corby, address: "10.0.0.3:7000", zone: south}`, `{id: 9, name: Goole, address: "[::1]:1", zone: East, removed: true}`} {
		f.Add(strings.Replace(runningFile, "  - {id: 4", "#", 1) + strings.Repeat("  - "+entry+"\n", min(len(entry), 1)))
	}
	f.Fuzz(func(t *testing.T, content string) {
		edited, err := ParseEdited([]byte(content))
		if err == nil {
			edited, err = BuildSuccessor(parseRunningFile(t), edited)
		}
		if err != nil {
			return
		}
		inForce, err := Decode(&model.Configuration{Epoch: 2, ConfigurationContent: Encode(edited)})
		testutil.RequireNoError(t, err)
		shown, err := RenderClusterFile(inForce)
		testutil.RequireNoError(t, err)
		edited, err = ParseEdited(shown)
		testutil.RequireNoError(t, err)
		next, err := BuildSuccessor(inForce, edited)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "changes of the unedited file", fmt.Sprint(Diff(inForce, next)), "[]")
	})
}

func TestVacancyGoesToARunningSiteBeforeAnAbsentOne(t *testing.T) {
	current := parseRunningFile(t, ", link: LTE", "")
	edited := parseRunningFile(t, ", link: LTE", "", "sheddable_kw: 20", "sheddable_kw: 20, removed: true")
	for absentID, expectedID := range map[model.NodeID]model.NodeID{4: 5, 5: 4} {
		// Controller 0 is an acceptor already, and stays one.
		next, err := BuildSuccessor(current, edited, 0, absentID)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "committee", next.Cluster.Committee, []model.NodeID{0, 3, expectedID})
	}
}

func TestSuccessorRefusesAPublicKeyWithoutAPrivateKey(t *testing.T) {
	valid := sitekey.NewPrivateKey([32]byte{1}).Public
	withTopBit := valid
	withTopBit[31] |= 0x80
	for key, isValid := range map[sitekey.PublicKey]bool{valid: true, {1}: false, withTopBit: false} {
		edited := parseRunningFile(t)
		edited.Controllers[1].PublicKey = key
		if _, err := BuildSuccessor(parseRunningFile(t), edited); (err == nil) != isValid {
			t.Errorf("public_key=%s: error=%v, expected isValid=%v", key, err, isValid)
		}
	}
}
