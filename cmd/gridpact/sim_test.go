package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSimAndCampaignExitStatus(t *testing.T) {
	directory := t.TempDir()
	writeScenario := func(name, extraKeys string) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, []byte("controllers: 7\nmax_faults: 2\nslots: 100\n"+extraKeys), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	valid, results := writeScenario("valid.yaml", ""), filepath.Join(directory, "results")
	unrecovered := writeScenario("unrecovered.yaml", "simulator: {recovery_slots: 2}\nfaults: [{at_slot: 0, action: kill, target: {ids: [1]}}]")
	for _, test := range []struct {
		arguments      []string
		expectedStatus int
		expectedText   string
	}{
		{[]string{"sim", valid, "--out", results, "--slots", "8", "--trace-slot", "2"}, 0, "decided slot="},
		{[]string{"sim", unrecovered, "--out", results, "--seed", "9"}, exitFailure, "seed=9"},
		{[]string{"sim", valid}, exitUsage, `"out"`},
		{[]string{"sim", valid, "--out", results, "--slots", "0"}, exitUsage, "slots=0"},
		{[]string{"sim", valid, "--out", valid}, exitUsage, "--out"},
		{[]string{"sim", writeScenario("invalid.yaml", "depth: 9"), "--out", results}, exitUsage, "invalid.yaml: depth=9"},
		{[]string{"campaign", "--workers", "0"}, exitUsage, "--workers=0"},
		{[]string{"campaign", "--slots", "1", "--max-controllers", "5", "--out", results}, 0, "1 runs from seed 1"},
	} {
		var text strings.Builder
		root := newRootCommand()
		root.SetArgs(test.arguments)
		root.SetOut(&text)
		root.SetErr(&text)
		if status := executeCommand(t.Context(), root); status != test.expectedStatus || !strings.Contains(text.String(), test.expectedText) {
			t.Errorf("%v: status=%d output=%.500q, expected status %d and %q", test.arguments, status, text.String(), test.expectedStatus, test.expectedText)
		}
	}
}
