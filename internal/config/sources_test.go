package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func declareSources(site, names string) []string {
	return []string{"name: " + site + ",", "name: " + site + ", sources: [" + names + "],"}
}

func TestChangesOfSourcesAndOrderModeSurviveAClusterFile(t *testing.T) {
	replacements := append(declareSources("Bexley", "scada, modbus"), declareSources("Derby", "")...)
	replacements = append(replacements, "committee:", "policy: {order_mode: add, absent_hold_timeout_ms: 60000}\ncommittee:")
	current := parseRunningFile(t)
	next, err := BuildSuccessor(current, parseRunningFile(t, append(replacements, "  - {id: 5", "#")...))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "changes", Diff(current, next)[:4], []Change{
		{Key: "policy.order_mode", Old: "max", New: "add"},
		{Key: "policy.absent_hold_timeout_ms", Old: "0", New: "60000"},
		{Key: "controllers[1].sources", Site: "Bexley", New: "[modbus scada]"},
		{Key: "controllers[3].sources", Site: "Derby", New: "[]"},
	})
	content, err := FormatClusterFile(next)
	testutil.RequireNoError(t, err)
	reread, err := ParseEdited(content)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "policy", reread.Cluster.Policy, next.Cluster.Policy)
	testutil.RequireEqual(t, "sources of another site", ListSiteSources(&next.Cluster, 0), defaultSources)
}

func TestDeclaringTheDefaultSourcesChangesNothing(t *testing.T) {
	declared := parseRunningFile(t, declareSources("Bexley", "iec104, http, modbus, http")...)
	testutil.RequireEqual(t, "content", Encode(declared), Encode(parseRunningFile(t)))
}

func TestInvalidSourcesAndOrderModeNameTheirCause(t *testing.T) {
	for expected, replacements := range map[string][]string{
		`name="a b"`:               declareSources("Bexley", "a b"),
		`name="lab"`:               declareSources("Bexley", "lab"),
		"17 distinct source names": declareSources("Bexley", "a, b, c, d, e, f, g, h, i, j, k, l, m, o"),
		`order_mode="sum"`:         {"committee:", "policy: {order_mode: sum}\ncommittee:"},
		"absent_hold_timeout_ms":   {"committee:", "policy: {absent_hold_timeout_ms: -1}\ncommittee:"},
	} {
		_, err := ParseEdited([]byte(strings.NewReplacer(replacements...).Replace(runningFile)))
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error=%v, expected one that contains %s", err, expected)
		}
	}
}

func TestInventoryKeepsSourcesAndGivesANewSiteTheDefaults(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sites.csv")
	rows := "name,address,zone\nSt. John,10.0.0.1,North\nBexley,10.0.0.2,North\nDerby,10.0.0.4,South\nHull,10.0.0.9,West\n"
	testutil.RequireNoError(t, os.WriteFile(path, []byte(rows), 0o600))
	edited, _, err := LoadUpdatedInventory(path, parseRunningFile(t, declareSources("Bexley", "scada")...), InventoryOptions{})
	testutil.RequireNoError(t, err)
	for id, expected := range map[model.NodeID][]string{0: defaultSources, 1: {"scada"}, 6: defaultSources} {
		testutil.RequireEqual(t, fmt.Sprint("sources of controller ", id), ListSiteSources(&edited.Cluster, id), expected)
	}
}
