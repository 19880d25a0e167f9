package main

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func initializeCluster(t *testing.T, flags string, substrings ...string) *config.Config {
	t.Helper()
	directory := t.TempDir()
	runCommand(t, "init --dir "+directory+" "+flags, 0, substrings...)
	loaded, err := config.Load(filepath.Join(directory, config.ClusterFileName))
	testutil.RequireNoError(t, err)
	return loaded
}

// writeTieredInventory lists 40 sites in 4 zones. Every second one has a 64 kbit/s channel.
func writeTieredInventory(t *testing.T) string {
	content := "name,address,zone,link,rate_kbit_s,budget_per_slot,sheddable_kw\n"
	for id := range 40 {
		content += fmt.Sprintf("site %d,10.0.0.%d,zone %d,%s,100\n", id, id+1, id/10, []string{"channel,64,16", ",,"}[id%2])
	}
	path := filepath.Join(t.TempDir(), "inventory.csv")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestInitWritesEveryFlag(t *testing.T) {
	loaded := initializeCluster(t, "--controllers 010 --max-faults 1 --rate-kbit-s 2,048 --delay-ms 7.5 --jitter-ms 1 --loss-percent 0 --budget-per-slot 32 --overhead-bytes 56 "+
		"--trunk-kbit-s 9000 --sheddable-kw 1,500 --proposal-cap-kw 700 --confirmation-count 2 --min-hold 1m --restore-step-kw 50 --restore-interval 5s "+
		"--restore-only-on-release --shadow", "Highest setpoint: 15000 kW")
	expected := model.NewCluster(10, 1, 1)
	expected.MaxSetpointKilowatts, expected.TrunkKbitPerSecond, expected.Committee = 15_000, 9000, []model.NodeID{0, 1, 2, 3, 4}
	expected.Link = model.Link{RateKbitPerSecond: 2048, Delay: 7500 * time.Microsecond, Jitter: time.Millisecond, BudgetPerSlot: 32, OverheadBytes: 56}
	expected.Policy = model.Policy{
		ConfirmationCount: 2, MinHold: time.Minute, RestoreStepKilowatts: 50, RestoreInterval: 5 * time.Second, RestoresOnlyOnRelease: true, IsShadow: true,
		SheddableKilowatts: slices.Repeat([]uint32{1500}, 10), ProposalCaps: slices.Repeat([]uint32{700}, 10),
	}
	if !reflect.DeepEqual(loaded.Cluster, expected) {
		t.Errorf("cluster=%+v, expected %+v", loaded.Cluster, expected)
	}
}

func TestInitChoosesTheCommitteeByLinkAndZone(t *testing.T) {
	loaded := initializeCluster(t, "--max-faults 2 --max-setpoint-kw 999 --inventory "+writeTieredInventory(t), "warning: 4 of 4 zones have more than max_faults=2", "999 kW")
	testutil.RequireEqual(t, "committee", fmt.Sprint(loaded.Cluster.Committee), "[1 11 21 31 3 13 23]")
}

func TestInitRefusesWithoutWriting(t *testing.T) {
	for flags, expected := range map[string]string{
		"--max-faults 9 --inventory " + writeTieredInventory(t):   "needs 21 acceptors",
		"--controllers 1000 --max-faults 30 --budget-per-slot 32": "budget_per_slot of at least 48 to coordinate",
		"--controllers 7 --max-faults 2 --rate-kbit-s 32":         "rate_kbit_s of at least 64",
		"--controllers 7 --max-faults 2 --delay-ms 101":           "delay_ms=101",
		"--controllers 7 --max-faults 2 --restore-step-kw 5":      "expected both or neither",
		"--controllers 7 --max-faults 2 --proposal-cap-kw 0":      "no load could ever be shed",
		"--controllers 7 --max-faults 2 --max-setpoint-kw 5.000":  "cannot mean both thousands and decimals",
		"--max-faults 1 --inventory /dev/zero":                    "size exceeds the limit",
	} {
		directory := filepath.Join(t.TempDir(), "new")
		runCommand(t, strings.Join([]string{"init --dir", directory, flags}, " "), exitUsage, expected)
		if _, err := os.Stat(directory); !os.IsNotExist(err) {
			t.Errorf("flags=%s: stat error=%v, expected no directory", flags, err)
		}
	}
}

func TestInitWritesTheGroupsOfAnInventory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sites.csv")
	rows := "name,address,zone,groups\nAston,10.0.0.1,North,A;B\nBexley,10.0.0.2,South,B\nCorby,10.0.0.3,East,\n"
	testutil.RequireNoError(t, os.WriteFile(path, []byte(rows), 0o600))
	loaded := initializeCluster(t, "--max-faults 1 --sheddable-kw 500 --inventory "+path)
	testutil.RequireEqual(t, "groups", loaded.Cluster.Policy.Groups, []model.Group{
		{ID: 1, Name: "A", Sites: []model.NodeID{0}}, {ID: 2, Name: "B", Sites: []model.NodeID{0, 1}},
	})
}
