package acceptance_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/lab/check"
	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// Each file in testdata/known is a failing run of the fault campaign. Its first line has the ID of the open bug, and a part of the failure.
func TestKnownIssueScenariosFail(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join("testdata", "known", "*.yaml"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios, expected at least 1: %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			contents, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			headline, _, _ := strings.Cut(strings.TrimPrefix(string(contents), "# "), "\n")
			bugID, expectedFailure, _ := strings.Cut(headline, ": ")
			expectScenarioFailure(t, parseScenario(t, "%s", contents), bugID, expectedFailure)
		})
	}
}

func expectScenarioFailure(t *testing.T, source *scenario.Scenario, bugID, expectedFailure string) {
	t.Helper()
	// Any change of the protocol moves the random draws, so one seed that passes does not show that a bug is fixed.
	const seedCount = 21
	failure := findScenarioFailure(t, source, expectedFailure)
	for attempt := 1; attempt < seedCount && failure != expectedFailure; attempt++ {
		if source.Seed++; findScenarioFailure(t, source, expectedFailure) == expectedFailure {
			failure = expectedFailure
		}
	}
	testutil.ExpectFailure(t, bugID, "failure", failure, expectedFailure, "")
}

// findScenarioFailure returns expectedFailure if the run of source fails with it, and else the run's failure or "".
func findScenarioFailure(t *testing.T, source *scenario.Scenario, expectedFailure string) string {
	t.Helper()
	summary, err := sim.Run(t.Context(), source, sim.Options{})
	var failure string
	if err != nil {
		failure = err.Error()
	}
	if summary != nil && summary.ViolationCount > 0 {
		failure += fmt.Sprint(summary.Violations)
		for _, violation := range summary.Violations {
			if violation.Promise != check.PromiseRounds && violation.Promise != check.PromiseCost && !strings.Contains(violation.Evidence, expectedFailure) {
				t.Errorf("%v; expected no safety violation other than %q", violation, expectedFailure)
			}
		}
	}
	if strings.Contains(failure, expectedFailure) {
		return expectedFailure
	}
	return failure
}
