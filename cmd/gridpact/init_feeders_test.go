package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestNodeRefusesAFeederTableBeforeItWrites(t *testing.T) {
	const refusal = "has a table of 2 feeders, but controllers of this version shed only by shares"
	directory := t.TempDir()
	path, dataDirectory := filepath.Join(directory, "feeders.csv"), filepath.Join(directory, "data")
	content := "site,feeder,nominal_kw,priority\ncontroller-0,F1,3000,1\ncontroller-1,F1,500,exempt\n"
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	runCommand(t, fmt.Sprintf("init --dir %s --controllers 3 --max-faults 1 --feeders %s", directory, path), 0,
		refusal, `sites without a feeder shed nothing: 1, such as "controller-2"`)
	runCommand(t, fmt.Sprintf("node --config %s/cluster.yaml --id 0 --data-dir %s", directory, dataDirectory), exitUsage, refusal)
	if _, err := os.Stat(dataDirectory); !os.IsNotExist(err) {
		t.Errorf("stat error=%v, expected no data directory", err)
	}
}
