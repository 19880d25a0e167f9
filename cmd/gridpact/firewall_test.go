package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

// writeEdgeInventory lists 6 core sites with coreBudget, and 60 edge sites.
func writeEdgeInventory(t *testing.T, coreBudget int) string {
	content := "name,address,zone,edge,rate_kbit_s,budget_per_slot\n"
	for id := range 6 {
		content += fmt.Sprintf("core %d,10.0.0.%d,zone %d,no,10000,%d\n", id, id+1, id%3, coreBudget)
	}
	for id := range 60 {
		content += fmt.Sprintf("edge %d,,zone %d,yes,,\n", id, id%3)
	}
	path := filepath.Join(t.TempDir(), "inventory.csv")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func initializeEdgeCluster(t *testing.T) (configPath string) {
	directory := t.TempDir()
	runCommand(
		t,
		"init --max-faults 1 --dir "+directory+" --inventory "+writeEdgeInventory(t, 512),
		0,
		"Edge sites: 60. Cells: 3.",
	)
	return filepath.Join(directory, "cluster.yaml")
}

func TestFirewallAdmitsOnlyTheCoreAndTheEdgeNetworks(t *testing.T) {
	command := "firewall --config " + initializeEdgeCluster(t)
	runCommand(t, command, 0, "edge sites in 0.0.0.0/0", "10.0.0.6      12000     core 5", "at least 30 s")
	rules := runCommand(
		t,
		command+" --nftables --edge-network 100.64.1.7/24 --edge-network 100.64.0.0/10,10.0.0.4/30",
		0,
	)
	testutil.RequireEqual(t, "sources", strings.Contains(strings.Join(strings.Fields(rules), " "),
		"elements = { 100.64.0.0/10, 10.0.0.4/30, 10.0.0.1, 10.0.0.2, 10.0.0.3 }"), true)
	runCommand(t, command+" --edge-network 100.64.0.0", exitUsage, "expected an address and a prefix length")
	runCommand(t, command+" --edge-network fd00::/8", exitUsage, "expected the IP version")
}

func TestHubThatCannotCarryItsEdgeSitesIsRefused(t *testing.T) {
	runCommand(
		t,
		"init --max-faults 1 --dir "+t.TempDir()+" --inventory "+writeEdgeInventory(t, 128),
		exitUsage,
		"but its link carries 128",
	)
	path := initializeEdgeCluster(t)
	runCommand(t, "plan --slots 48 --config "+path, 0, "core 0", "200 of 512", "is within reach")
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(content), ": 512", ": 128")), 0o600))
	runCommand(t, "plan --json --config "+path, 0, `"hub_overloaded"`, `"storm":null`)
}
