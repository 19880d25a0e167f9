package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestInitTakesTheLoadsFromAFeederTable(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "feeders.csv")
	content := "site,feeder,nominal_kw,priority\ncontroller-0,F1,3000,1\ncontroller-1,F1,500,exempt\n"
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	command := fmt.Sprintf("init --dir %s --controllers 3 --max-faults 1 --sheddable-kw 9 --feeders %s", directory, path)
	runCommand(t, command+" --rotation-period 1s", exitUsage, "policy.rotation_period_ms=1000, expected 10000 to")
	runCommand(t, command+" --breaker-timeout -1s", exitUsage, "policy.breaker_timeout_ms=-1000, expected 250 to")
	runCommand(t, command+" --rotation-period 1h --breaker-timeout 3s", 0, "Highest setpoint: 3000 kW",
		"the feeder table replaces sheddable_kw", `sites without a feeder shed nothing: 1, such as "controller-2"`)
	loaded, err := config.LoadEdited(filepath.Join(directory, "cluster.yaml"))
	testutil.RequireNoError(t, err)
	policy := &loaded.Cluster.Policy
	testutil.RequireEqual(t, "periods", fmt.Sprint(policy.RotationPeriod, policy.GetBreakerTimeout()), "1h0m0s 3s")
	policy.SheddableKilowatts = []uint32{9, 9, 9}
	if err := loaded.Validate(); err == nil || !strings.Contains(err.Error(), "sheddable_kw is set beside feeders") {
		t.Errorf("error=%v, expected one for shares beside feeders", err)
	}
}
